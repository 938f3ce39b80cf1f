package stream

import (
	"bytes"

	"tidewater.example/tidewater/internal/base/codec"
)

// What is signed starts with its kind, so that no block can pass for a tick.
const (
	blockDomain = "tidewater block 2\x00"
	tickDomain  = "tidewater tick 2\x00"
)

// maxAdditionsBytes bounds those of a block.
const maxAdditionsBytes = 127

// MaxHeadBytes is the size of the longest result of Signed.AppendHead.
const MaxHeadBytes = 3*10 + maxEarlierBytes + maxHeaderBytes + 2 + 1 + maxAdditionsBytes + sealBytes

// Signed is a block as it travels between nodes.
//
//	epoch | header | layout | additions | seal | body, to the end
//
// The Ed25519 signature covers blockDomain, all that is before the seal, and the body's BLAKE3-256 hash.
type Signed struct {
	Block
	// Epoch is the history that the signing core was in. After a restore the
	// older blocks are signed again, under the new epoch.
	Epoch Epoch
	Layout
	Additions Additions
	Seal
	// Keys travels only in a block's first piece, and in its outline.
	Keys KeyList
	// omitted is the hash of an outline's body.
	omitted *Hash
}

// Sign signs a block that is to be read whole. Cut signs one that is to be relayed.
func Sign(signer *Signer, epoch Epoch, block Block) *Signed {
	whole, _ := Cut(signer, epoch, block, Layout{Parts: block.Grain.PartsOf(len(block.Body))})
	return whole
}

// Clone returns a copy that outlasts the loan of s. Only a body is ever lent.
func (s *Signed) Clone() *Signed {
	if s == nil {
		return nil
	}
	own := *s
	own.Body = bytes.Clone(s.Body)
	return &own
}

// Verify reports whether the holder of key signed exactly this block.
func (s *Signed) Verify(key *Key) bool {
	if s.IsOutline() && !s.hasTrueKeyList() {
		return false
	}
	return key.verify(s.statement(s.hashOfBody()), &s.Signature)
}

func (s *Signed) statement(body Hash) []byte {
	b := append(make([]byte, 0, len(blockDomain)+MaxHeadBytes), blockDomain...)
	return append(s.appendPlace(b), body[:]...)
}

func (s *Signed) appendPlace(b []byte) []byte {
	epoch, header := s.Epoch, s.Header
	return codec.AppendBytes(s.append(header.Append(epoch.Append(b))), s.Additions)
}

// AppendHead appends all of the encoding but the body, which a sender can then
// write from where it is.
func (s *Signed) AppendHead(b []byte) []byte {
	return s.appendSeal(s.appendPlace(b))
}

// ReadSigned reads a head and takes the rest of the input as the body, without
// copying it. It does not verify.
func ReadSigned(r *codec.Reader) *Signed {
	s := readHead(r)
	if s.Body = r.Rest(); len(s.Body) > MaxBodyBytes {
		r.Fail()
	}
	return &s
}

func readHead(r *codec.Reader) Signed {
	return Signed{
		Epoch: ReadEpoch(r), Block: Block{Header: ReadHeader(r)}, Layout: readLayout(r),
		Additions: Additions(r.Take(r.Int(maxAdditionsBytes))), Seal: readSeal(r),
	}
}
