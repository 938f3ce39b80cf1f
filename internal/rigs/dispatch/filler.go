package dispatch

import (
	"encoding/binary"
	"math/rand/v2"
)

// Text returns so many bytes of typical commands, one after the other.
func Text(bytes int) (text []byte) {
	for g := New(1, Typical); len(text) < bytes; {
		text = append(text, g.Next()...)
	}
	return text[:bytes]
}

// Noise returns bytes that do not compress, and have no line break. They are for tests that must fill a disk or a line.
func Noise(seed uint64, bytes int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	noise := make([]byte, bytes)
	_, _ = rand.NewChaCha8(key).Read(noise) // It never fails.
	for i, b := range noise {
		if b == '\n' || b == '\r' {
			noise[i] = ^b
		}
	}
	return noise
}
