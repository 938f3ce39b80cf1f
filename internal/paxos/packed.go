package paxos

import (
	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/pack"
	"tidewater.example/tidewater/internal/stream"
)

// asSent returns the form in which a payload travels.
func asSent(plain, packed []byte) []byte {
	if packed != nil {
		return packed
	}
	return plain
}

// readPackedFlag reads whether a payload is packed, and returns an empty row if so.
func readPackedFlag(r *codec.Reader) []byte {
	if r.Bool() {
		return []byte{}
	}
	return nil
}

// readPayload takes the rest of a message, and unpacks it if the flag says so.
func readPayload(r *codec.Reader, flag []byte) (plain, packed []byte) {
	if flag == nil {
		return r.Rest(), nil
	}
	packed = r.Rest()
	plain, err := pack.Unpack(nil, packed, stream.MaxBodyBytes)
	if err != nil || len(packed) >= len(plain) {
		r.Fail()
	}
	return plain, packed
}
