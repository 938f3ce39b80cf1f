package intake

import (
	"bytes"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rpc"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/submit"
)

// countingCodecs refuse a request of too many commands before they decode it.
func countingCodecs() connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithCodec(protoCodec{}),
		connect.WithCodec(jsonCodec{"json"}), connect.WithCodec(jsonCodec{"json; charset=utf-8"}))
}

type protoCodec struct{}

func (protoCodec) Name() string { return "proto" }

func (protoCodec) Marshal(message any) ([]byte, error) { return proto.Marshal(message.(proto.Message)) }

func (protoCodec) Unmarshal(data []byte, message any) error {
	return submit.Unmarshal(data, message.(proto.Message))
}

type jsonCodec struct{ rpc.JSON }

// Unmarshal first counts the commas between values, since a request has a command and a key for each number at most.
func (c jsonCodec) Unmarshal(data []byte, message any) error {
	r, is := message.(*v1.PipelineRequest)
	if is && hasMoreCommas(data, 2*sequencer.RetryWindow+r.ProtoReflect().Descriptor().Fields().Len()) {
		return submit.ErrTooManyCommands
	}
	return c.JSON.Unmarshal(data, message)
}

// hasMoreCommas reports whether JSON has more than so many outside its strings.
func hasMoreCommas(data []byte, most int) bool {
	if bytes.Count(data, []byte(",")) <= most {
		return false
	}
	inString := false
	for i := 0; i < len(data); i++ {
		switch {
		case data[i] == '\\':
			i++
		case data[i] == '"':
			inString = !inString
		case data[i] == ',' && !inString:
			most--
		}
	}
	return most < 0
}
