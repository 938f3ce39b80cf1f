package stream

// An outline stands for a signed block, to a reader of some keys. It leaves out the bytes of other commands,
// and proves that it leaves out no more.
//
//	the head of Signed | the KeyList as bytes | if that lacks the keys, the body's hash; or else an excerpt

import (
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
)

const usualHeadBytes = 256

// IsOutline reports whether the block's body is left out, or has the data of only some commands.
func (s *Signed) IsOutline() bool { return s.omitted != nil }

// Outline returns that of the block whose first piece p is, for a reader whose keys it lacks.
// It shares no memory with the piece.
func (p *Piece) Outline() *Signed {
	hash := p.plainHash
	if hash == (Hash{}) {
		hash = p.bodyHash()
	}
	outline := p.Signed
	outline.Body, outline.omitted = nil, &hash
	return &outline
}

// hashOfBody is for a whole block or an outline.
func (s *Signed) hashOfBody() Hash {
	if s.IsOutline() {
		return *s.omitted
	}
	return HashBody(s.Body)
}

// AppendOutline appends the outline of a block that lacks a reader's keys.
func (s *Signed) AppendOutline(b []byte) []byte {
	hash := s.hashOfBody()
	b = slices.Grow(b, usualHeadBytes+len(s.Keys)+len(hash))
	return append(codec.AppendBytes(s.AppendHead(b), s.Keys), hash[:]...)
}

// ReadOutline reads what AppendOutline or AppendExcerpt wrote for the prefixes. It does not verify.
func ReadOutline(r *codec.Reader, prefixes Selection) *Signed {
	s := readHead(r)
	s.Keys, s.omitted = KeyList(r.Take(r.Int(MaxKeyListBytes))), new(Hash)
	if s.Lacks(prefixes) {
		copy(s.omitted[:], r.Take(len(s.omitted)))
	} else {
		s.readExcerpt(r, prefixes)
	}
	return &s
}

// ReadBareOutline reads what AppendOutline wrote for a block with any keys. It does not verify.
// The result tells of no command, so it must not stand for the block to a reader of commands.
func ReadBareOutline(r *codec.Reader) *Signed {
	s := readHead(r)
	s.Keys, s.omitted = KeyList(r.Take(r.Int(MaxKeyListBytes))), new(Hash)
	copy(s.omitted[:], r.Take(len(s.omitted)))
	return &s
}
