package stream

import (
	"crypto/ed25519"
	"encoding/binary"

	"tidewater.example/tidewater/internal/base/codec"
)

// SignerID names the key of one core's certificate. Each core signs with a key
// of its own, so that revoking a core ends its signatures and no other's.
type SignerID uint32

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// Additions are the fields that later versions have added to something signed, written as by
// codec.AppendFields. A node passes them on as they came, so the signature holds after any
// relay, whichever of them that one knows.
//
// A block has two, each as bytes: the root of the tree over its compressed parts, and the hash of its KeyList.
type Additions string

// Seal is one core's signature. Two cores' copies of a block differ in this alone.
//
//	signer, the last 4 bytes of its certificate's serial number | signature, 64 bytes
type Seal struct {
	Signer    SignerID
	Signature Signature
}

const (
	signerBytes = 4
	sealBytes   = signerBytes + ed25519.SignatureSize
)

func (s *Seal) appendSeal(b []byte) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(s.Signer)), s.Signature[:]...)
}

func readSeal(r *codec.Reader) Seal {
	var b [sealBytes]byte
	copy(b[:], r.Take(sealBytes))
	return Seal{SignerID(binary.BigEndian.Uint32(b[:])), Signature(b[signerBytes:])}
}

// Signer is what a core signs blocks and ticks with.
type Signer struct {
	ID  SignerID
	Key ed25519.PrivateKey
	// previous is set by After.
	previous *Signed
}

func (s *Signer) seal(statement []byte) Seal {
	return Seal{s.ID, Signature(ed25519.Sign(s.Key, statement))}
}
