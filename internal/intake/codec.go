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

// Unmarshal counts commas, since base64 has none. That is exact but for the few between fields.
func (c jsonCodec) Unmarshal(data []byte, message any) error {
	if r, is := message.(*v1.PipelineRequest); is && bytes.Count(data, []byte(",")) > sequencer.RetryWindow+r.ProtoReflect().Descriptor().Fields().Len() {
		return submit.ErrTooManyCommands
	}
	return c.JSON.Unmarshal(data, message)
}
