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

// CountingCodecs refuse a request of too many commands before they decode it.
func CountingCodecs() connect.HandlerOption {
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
	switch message.(type) {
	case *v1.PipelineRequest:
		if hasTooMany(data, sequencer.RetryWindow) {
			return submit.ErrTooManyCommands
		}
	case *v1.SubmitGroupRequest:
		if hasTooMany(data, sequencer.RetryWindow) {
			return submit.ErrLongGroup
		}
	}
	return c.JSON.Unmarshal(data, message)
}

// hasTooMany reports whether JSON has a list of more than so many strings, or more values in all than a request
// of so many commands can.
func hasTooMany(data []byte, most int) bool {
	const valuesPerCommand = 16 // a group of one command has every field, and a key to check
	if bytes.Count(data, []byte(",")) < most {
		return false
	}
	inString, inList, inAll := false, 0, 0
	for i := 0; i < len(data) && inList < most; i++ {
		switch {
		case data[i] == '\\':
			i++
		case data[i] == '"':
			inString = !inString
		case data[i] == ',' && !inString:
			inList, inAll = inList+1, inAll+1
		case (data[i] == '[' || data[i] == ']') && !inString:
			inList = 0
		}
	}
	return inList >= most || inAll >= valuesPerCommand*most
}
