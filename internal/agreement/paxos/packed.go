package paxos

import (
	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/pack"
)

// Saving compares the sizes of the latest few hundred batches.
type Saving struct{ plain, sent float64 }

// Add takes the next batch.
func (s *Saving) Add(b record.Batch) {
	const kept = 0.995
	s.plain = kept*s.plain + float64(len(b.Entries))
	s.sent = kept*s.sent + float64(len(asSent(b.Entries, b.Packed)))
}

// OnWire returns what is left of so many plain bytes.
func (s *Saving) OnWire(bytes float64) float64 { return bytes * ((s.sent + 1) / (s.plain + 1)) }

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
