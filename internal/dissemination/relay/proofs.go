package relay

// A reader that has every command names the last in its proof. In a quiet stream that block has long left
// the node's memory, and a depot that reaches no core may never get it again. So the proofs outlast their blocks.

import "tidewater.example/tidewater/internal/stream"

// proofs has those of the latest blocks with commands in the node's history. Their number is prime, so
// that blocks of one size use all places. The relay's mutex guards it.
type proofs [1021]stream.Proof

func (p *proofs) placeOf(proof stream.Proof) *stream.Proof {
	return &p[proof.FirstIndex%uint64(len(p))]
}

func (p *proofs) note(proof stream.Proof) {
	if place := p.placeOf(proof); proof.Count > 0 && proof.FirstIndex >= place.FirstIndex {
		*place = proof
	}
}

// Recalls implements subscribe.Recaller.
func (c *cursor) Recalls(proof stream.Proof) bool {
	r := c.relay
	r.lock()
	defer r.unlock()
	return *r.proofs.placeOf(proof) == proof
}
