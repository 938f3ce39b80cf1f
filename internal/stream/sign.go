package stream

import (
	"crypto/ed25519"

	"tidewater.example/tidewater/internal/codec"
)

// What is signed starts with its kind, so that no block can pass for a tick.
const (
	blockDomain = "tidewater block 1\x00"
	tickDomain  = "tidewater tick 1\x00"
)

// MaxHeadBytes is the size of the longest result of Signed.AppendHead.
const MaxHeadBytes = 9*10 + ed25519.SignatureSize

// Signature is an Ed25519 signature by the cluster's stream key. Ed25519 is
// deterministic, so all cores sign a block alike.
type Signature [ed25519.SignatureSize]byte

// Append appends the encoding of e: its two fields as uvarints.
func (e Epoch) Append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(b, e.Number), e.FirstIndex)
}

// ReadEpoch reads what Epoch.Append wrote.
func ReadEpoch(r *codec.Reader) Epoch { return Epoch{Number: r.Uint(), FirstIndex: r.Uint()} }

// Signed is a block as it travels between nodes.
//
//	epoch | header | signature, 64 bytes | body, to the end
//
// The signature covers the epoch, the header and the body's BLAKE3-256 hash.
type Signed struct {
	Block
	// Epoch is the history that the signing core was in. After a restore the
	// older blocks are signed again, under the new epoch.
	Epoch     Epoch
	Signature Signature
}

// Sign signs a block of the given epoch.
func Sign(key ed25519.PrivateKey, epoch Epoch, block Block) *Signed {
	s := &Signed{Block: block, Epoch: epoch}
	s.Signature = Signature(ed25519.Sign(key, s.statement()))
	return s
}

// Verify reports whether a core signed exactly this block.
func (s *Signed) Verify(key *Key) bool { return key.verify(s.statement(), &s.Signature) }

func (s *Signed) statement() []byte {
	b := append(make([]byte, 0, len(blockDomain)+MaxHeadBytes), blockDomain...)
	return appendHash(s.appendPlace(b), s.Body)
}

func (s *Signed) appendPlace(b []byte) []byte {
	epoch, header := s.Epoch, s.Header
	return header.Append(epoch.Append(b))
}

// AppendHead appends all of the encoding but the body, which a sender can then
// write from where it is.
func (s *Signed) AppendHead(b []byte) []byte {
	return append(s.appendPlace(b), s.Signature[:]...)
}

// ReadSigned reads a head and takes the rest of the input as the body, without
// copying it. It does not verify.
func ReadSigned(r *codec.Reader) *Signed {
	s := &Signed{Epoch: ReadEpoch(r)}
	s.Header = ReadHeader(r)
	copy(s.Signature[:], r.Take(len(s.Signature)))
	if s.Body = r.Rest(); len(s.Body) > MaxBodyBytes {
		r.Fail()
	}
	return s
}
