package stream

import (
	"tidewater.example/tidewater/internal/codec"
)

// What is signed starts with its kind, so that no block can pass for a tick.
const (
	blockDomain = "tidewater block 2\x00"
	tickDomain  = "tidewater tick 2\x00"
)

// MaxHeadBytes is the size of the longest result of Signed.AppendHead.
const MaxHeadBytes = 9*10 + sealBytes

// Signed is a block as it travels between nodes.
//
//	epoch | header | seal | body, to the end
//
// The signature covers the epoch, the header and the body's BLAKE3-256 hash.
type Signed struct {
	Block
	// Epoch is the history that the signing core was in. After a restore the
	// older blocks are signed again, under the new epoch.
	Epoch Epoch
	Seal
}

// Sign signs a block of the given epoch.
func Sign(signer *Signer, epoch Epoch, block Block) *Signed {
	return SignHashed(signer, epoch, block, HashBody(block.Body))
}

// SignHashed is Sign for a caller that has the body's hash already.
func SignHashed(signer *Signer, epoch Epoch, block Block, body Hash) *Signed {
	s := &Signed{Block: block, Epoch: epoch}
	s.Seal = signer.seal(s.statement(body))
	return s
}

// Verify reports whether the holder of key signed exactly this block.
func (s *Signed) Verify(key *Key) bool { return s.VerifyHashed(key, HashBody(s.Body)) }

// VerifyHashed reports whether the holder of key signed this head, for a body
// with that hash. It does not look at Body.
func (s *Signed) VerifyHashed(key *Key, body Hash) bool {
	return key.verify(s.statement(body), &s.Signature)
}

func (s *Signed) statement(body Hash) []byte {
	b := append(make([]byte, 0, len(blockDomain)+MaxHeadBytes), blockDomain...)
	return append(s.appendPlace(b), body[:]...)
}

func (s *Signed) appendPlace(b []byte) []byte {
	epoch, header := s.Epoch, s.Header
	return header.Append(epoch.Append(b))
}

// AppendHead appends all of the encoding but the body, which a sender can then
// write from where it is.
func (s *Signed) AppendHead(b []byte) []byte {
	return s.appendSeal(s.appendPlace(b))
}

// ReadSigned reads a head and takes the rest of the input as the body, without
// copying it. It does not verify.
func ReadSigned(r *codec.Reader) *Signed {
	s := &Signed{Epoch: ReadEpoch(r)}
	s.Header = ReadHeader(r)
	s.Seal = readSeal(r)
	if s.Body = r.Rest(); len(s.Body) > MaxBodyBytes {
		r.Fail()
	}
	return s
}
