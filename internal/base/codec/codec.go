// Package codec reads and writes the few primitives that every wire and disk
// format here is made of. Writing is append-style; reading is bounds-checked
// and keeps its first error, so a decoder checks once, at the end.
package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
)

// ErrMalformed is the cause of every decoding failure.
var ErrMalformed = errors.New("malformed data")

// AppendUint appends v as an unsigned varint.
func AppendUint[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64](b []byte, v T) []byte {
	return binary.AppendUvarint(b, uint64(v))
}

// AppendFixed appends v as 8 little-endian bytes.
func AppendFixed(b []byte, v uint64) []byte { return binary.LittleEndian.AppendUint64(b, v) }

// AppendBool appends one byte, 0 or 1.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendBytes appends the length of v and then v.
func AppendBytes[T ~string | ~[]byte](b []byte, v T) []byte {
	return append(AppendUint(b, len(v)), v...)
}

// Reader consumes a byte slice. After a failure every read returns zero.
// Slices that it returns alias its input.
type Reader struct {
	rest             []byte
	failed, inFields bool
}

// NewReader returns a Reader of b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.rest, r.failed = nil, true }

// Uint reads an unsigned varint.
func (r *Reader) Uint() uint64 { return r.UpTo(math.MaxUint64) }

// UpTo reads an unsigned varint that must not exceed limit.
func (r *Reader) UpTo(limit uint64) uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || v > limit {
		if !r.absent() {
			r.Fail()
		}
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Int is UpTo for a limit that fits an int, which may have 32 bits.
func (r *Reader) Int(limit int) int { return int(r.UpTo(uint64(limit))) }

// Count reads the length of a list whose items take a byte or more each, so
// that no input can claim more items than it has bytes.
func (r *Reader) Count() int { return r.Int(len(r.rest)) }

// Bool reads one byte, 0 or 1.
func (r *Reader) Bool() bool { return r.Int(1) == 1 }

// Fixed reads 8 little-endian bytes.
func (r *Reader) Fixed() uint64 {
	if r.absent() {
		return 0
	}
	b := r.Take(8)
	if b == nil {
		return 0
	}
	return binary.LittleEndian.Uint64(b)
}

// Take reads exactly n bytes.
func (r *Reader) Take(n int) []byte {
	if n > len(r.rest) {
		r.Fail()
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Skip reads these bytes if they come next, and reports whether they did.
func (r *Reader) Skip(prefix ...byte) (found bool) {
	r.rest, found = bytes.CutPrefix(r.rest, prefix)
	return found
}

// Bytes reads what AppendBytes wrote.
func (r *Reader) Bytes() []byte { return r.Take(r.Count()) }

// Rest reads all that is left.
func (r *Reader) Rest() []byte { return r.Take(len(r.rest)) }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Err reports whether any read failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Close is Err, and also rejects unread bytes.
func (r *Reader) Close() error {
	if len(r.rest) > 0 {
		r.Fail()
	}
	return r.Err()
}
