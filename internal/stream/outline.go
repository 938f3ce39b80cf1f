package stream

// An outline is a signed block with the hash of its body in place of that. It stands for a block that
// a reader of some keys has no use for.
//
//	the head of Signed | the body's hash | the KeyList, to the end

import "tidewater.example/tidewater/internal/codec"

// IsOutline reports whether the block's body is left out.
func (s *Signed) IsOutline() bool { return s.omitted != nil }

// Outline returns that of the block whose first piece p is. It shares no memory with the piece.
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

// AppendOutline appends the encoding of the block's outline.
func (s *Signed) AppendOutline(b []byte) []byte {
	hash := s.hashOfBody()
	return append(append(s.AppendHead(b), hash[:]...), s.Keys...)
}

// ReadOutline reads what AppendOutline wrote. It does not verify.
func ReadOutline(r *codec.Reader) *Signed {
	s := readHead(r)
	s.omitted = new(Hash)
	copy(s.omitted[:], r.Take(len(s.omitted)))
	s.Keys = KeyList(r.Rest())
	return &s
}
