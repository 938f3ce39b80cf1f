package intake

import (
	"bytes"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/network/rpc"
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

func (c jsonCodec) Unmarshal(data []byte, message any) error {
	if _, is := message.(*v1.PipelineRequest); is && hasLongerList(data, sequencer.RetryWindow) {
		return submit.ErrTooManyCommands
	}
	return c.JSON.Unmarshal(data, message)
}

// hasLongerList reports whether JSON has a list of more than so many strings.
func hasLongerList(data []byte, most int) bool {
	if bytes.Count(data, []byte(",")) < most {
		return false
	}
	inString, commas := false, 0
	for i := 0; i < len(data) && commas < most; i++ {
		switch {
		case data[i] == '\\':
			i++
		case data[i] == '"':
			inString = !inString
		case data[i] == ',' && !inString:
			commas++
		case (data[i] == '[' || data[i] == ']') && !inString:
			commas = 0
		}
	}
	return commas >= most
}
