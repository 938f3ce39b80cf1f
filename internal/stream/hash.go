package stream

import (
	"slices"
	"sync"

	"lukechampine.com/blake3"
)

const (
	hashBytes = 32
	// hashPieceBytes is the most that the library hashes without starting
	// goroutines, whose wake-ups would cost more than they save.
	hashPieceBytes = 48 << 10
)

// hashers keeps a hasher's 18 KiB from being allocated for each block.
var hashers = sync.Pool{New: func() any { return blake3.New(hashBytes, nil) }}

// appendHash appends the BLAKE3-256 hash of data.
func appendHash(b, data []byte) []byte {
	h := hashers.Get().(*blake3.Hasher)
	defer hashers.Put(h)
	h.Reset()
	for piece := range slices.Chunk(data, hashPieceBytes) {
		_, _ = h.Write(piece) // it never fails
	}
	return h.Sum(b)
}
