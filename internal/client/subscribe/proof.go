package subscribe

// An epoch errs both ways. A blackout that also costs disks gives the last commands a new one, and
// a log of format 4 that went on from old copies may have other commands under the old one. So a position
// also names the block of its last command, by the trail: a hash of all values up to there, but for their branches.

import (
	"encoding/base64"
	"errors"
	"math/bits"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// ErrBadProof refuses a position whose proof did not come with a command.
var ErrBadProof = errors.New("the position's proof is cut short or changed: give it as it came with the last command, or leave it out")

// proofFormat is a proof's first byte. It also keeps the text from starting with a dash.
const proofFormat = 1

// ProofText returns a proof as applications store it, in base64 for URLs: format | proof. It is empty for none.
func ProofText(p stream.Proof) string {
	if p.Trail == 0 {
		return ""
	}
	return base64.RawURLEncoding.EncodeToString(p.Append(append(make([]byte, 0, 40), proofFormat)))
}

// ReadProof returns the position's proof. That is the zero one if it has none, or if the
// application has since moved the index away from it, or cleared the epoch.
func (p Position) ReadProof() (stream.Proof, error) {
	if p.Proof == "" {
		return stream.Proof{}, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(p.Proof)
	r := codec.NewReader(data)
	known := r.Skip(proofFormat)
	proof := stream.ReadProof(r)
	if err != nil || !known || r.Close() != nil {
		return stream.Proof{}, ErrBadProof
	}
	if p.Epoch == 0 || p.Index <= proof.FirstIndex || p.Index-proof.FirstIndex > proof.Count {
		return stream.Proof{}, nil
	}
	return proof, nil
}

// isMiscopied reports whether a proof, whose trail is not a block's, must yet have come from that block. From format 5
// on, another history has another epoch. Here the rest agrees too, or the trails differ in no more than a character.
func isMiscopied(p stream.Proof, block stream.Header) bool {
	const characterBits = 6
	nearly := bits.OnesCount64(p.Trail^block.Lease.Trail) <= characterBits
	p.Trail = block.Lease.Trail
	return block.Format >= stream.Format5 && (nearly || p == block.Proof())
}
