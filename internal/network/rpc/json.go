package rpc

import (
	"bytes"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// StrictJSON is an option that every handler takes. Connect's own codec skips a field
// that it does not know, so a misspelled one would count as left out.
func StrictJSON() connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithCodec(JSON("json")), connect.WithCodec(JSON("json; charset=utf-8")))
}

// JSON is a connect.Codec, named by its value, for Protobuf's JSON mapping.
type JSON string

// Name implements connect.Codec.
func (c JSON) Name() string { return string(c) }

// Marshal implements connect.Codec.
func (JSON) Marshal(message any) ([]byte, error) { return protojson.Marshal(message.(proto.Message)) }

// Unmarshal refuses an unknown field by its name, and skips a byte order mark.
func (JSON) Unmarshal(data []byte, message any) error {
	return protojson.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), message.(proto.Message))
}
