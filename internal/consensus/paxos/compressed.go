package paxos

import (
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

// Saving compares the sizes of the latest few hundred batches.
type Saving struct{ plain, sent float64 }

// Add takes the next batch.
func (s *Saving) Add(b record.Batch) {
	const kept = 0.995
	s.plain = kept*s.plain + float64(len(b.Entries))
	s.sent = kept*s.sent + float64(len(asSent(b.Entries, b.Compressed)))
}

// OnWire returns what is left of so many plain bytes.
func (s *Saving) OnWire(bytes float64) float64 { return bytes * ((s.sent + 1) / (s.plain + 1)) }

// asSent returns the form in which a payload travels.
func asSent(plain, compressed []byte) []byte {
	if compressed != nil {
		return compressed
	}
	return plain
}

// readCompressedFlag reads whether a payload is compressed, and returns an empty row if so.
func readCompressedFlag(r *codec.Reader) []byte {
	if r.Bool() {
		return []byte{}
	}
	return nil
}

// readPayload takes the rest of a message, and decompresses it if the flag says so.
func readPayload(r *codec.Reader, flag []byte) (plain, compressed []byte) {
	if flag == nil {
		return r.Rest(), nil
	}
	compressed = r.Rest()
	plain, err := compress.Decompress(nil, compressed, stream.MaxBodyBytes)
	if err != nil || len(compressed) >= len(plain) {
		r.Fail()
	}
	return plain, compressed
}
