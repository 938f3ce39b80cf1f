package codec

// This file lets nodes of different versions read each other. A message is a kind and
// a run of fields with its size first. A later version may add kinds, and fields at
// the end of a run whose zero means what their absence did.

import (
	"encoding/binary"
	"errors"
	"slices"
)

// ErrUnknownKind is what a decoder returns for a later version's message. Its caller skips that.
var ErrUnknownKind = errors.New("a kind of message that this version does not know")

// AppendFields appends the size of what fill appends, and then that.
func AppendFields(b []byte, fill func([]byte) []byte) []byte {
	at := len(b)
	b = fill(append(b, 0))
	var size [binary.MaxVarintLen64]byte
	return slices.Replace(b, at, at+1, AppendUint(size[:0], len(b)-at-1)...)
}

// Fields confines r to what AppendFields wrote while read runs. The fields that read
// leaves are skipped, and those that it reads beyond the last are zero, false or empty.
func (r *Reader) Fields(read func()) {
	fields := r.Bytes()
	after, nested := r.rest, r.inFields
	r.rest, r.inFields = fields, true
	read()
	if r.inFields = nested; !r.failed {
		r.rest = after
	}
}

// absent reports whether the next field is one that its writer did not know.
func (r *Reader) absent() bool { return r.inFields && len(r.rest) == 0 }
