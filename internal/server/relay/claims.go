package relay

// The pieces of a block come down several lanes, under the seals of several cores. Only
// the first seal is checked. A later piece that makes the same claim takes that seal in
// place of its own, so a node passes on no seal that it has not checked.

import (
	"sync"

	"tidewater.example/tidewater/internal/stream"
)

// sealedClaim is a claim and a seal that is known to be good for it.
type sealedClaim struct {
	claim stream.Claim
	seal  stream.Seal
}

// sealedClaims holds those of the latest blocks that have several parts, by their numbers.
type sealedClaims struct {
	mu     sync.Mutex // guards latest
	latest [32]sealedClaim
}

func (p *sealedClaims) find(number uint64, claim *stream.Claim) (stream.Seal, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	known := &p.latest[number%uint64(len(p.latest))]
	return known.seal, known.claim == *claim
}

func (p *sealedClaims) keep(number uint64, known sealedClaim) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latest[number%uint64(len(p.latest))] = known
}

// checkPiece returns nil if a signer that has not lapsed signed the piece's block, and
// the piece then has that signer's seal.
func (r *Relay) checkPiece(piece *stream.Piece) error {
	claim := piece.Claim()
	if piece.Parts > 1 {
		if seal, ok := r.claims.find(piece.Number, &claim); ok && !r.lapsed(seal.Signer) {
			piece.Seal = seal
			return nil
		}
	}
	err := r.credentials().CheckSigned(piece.Signer, func(key *stream.Key) bool { return claim.Verify(key, &piece.Signature) })
	if err == nil && piece.Parts > 1 {
		r.claims.keep(piece.Number, sealedClaim{claim, piece.Seal})
	}
	return err
}
