package relay

// A reader that has every command names the last in its proof. In a quiet stream that block has long left
// the node's memory, and a depot that reaches no core may never get it again. So the proofs outlast their blocks.
//
// They also outlast their history. After a crash, the last commands may be ordered again in a new epoch. A reader
// that has stored no proof cannot show that its own are the same, but the node that has delivered them can.

import (
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

// proofs has those of the latest blocks with commands. The relay's mutex guards it.
type proofs struct {
	// own are of the node's history, and former of those that it has left.
	own, former proofTable
}

// proofTable has a prime size, so that blocks of one size use all places.
type proofTable [1021]notedProof

type notedProof struct {
	stream.Proof
	// epoch is that of the block's commands, or 0 if other commands may have had it too, as before format 5.
	epoch uint64
}

func (t *proofTable) placeOf(proof stream.Proof) *notedProof {
	return &t[proof.FirstIndex%uint64(len(t))]
}

func (p *proofs) note(block *stream.Signed) {
	proof := block.Proof()
	place := p.own.placeOf(proof)
	if proof.Count == 0 || proof.FirstIndex < place.FirstIndex || proof == place.Proof {
		return
	}
	*place = notedProof{Proof: proof}
	if block.Format >= stream.Format5 {
		place.epoch = block.EpochNumber()
	}
}

func (p *proofs) leaveHistory() {
	for i, noted := range &p.own {
		if noted.epoch != 0 {
			p.former[i] = noted
		}
	}
	p.own = proofTable{}
}

// Recalls implements subscribe.Recaller.
func (c *cursor) Recalls(proof stream.Proof) bool {
	r := c.relay
	r.lock()
	defer r.unlock()
	return r.proofs.own.placeOf(proof).Proof == proof
}

// Delivered implements subscribe.Witness.
func (c *cursor) Delivered(at subscribe.Position) stream.Proof {
	r := c.relay
	r.lock()
	defer r.unlock()
	for _, noted := range &r.proofs.former {
		if noted.epoch == at.Epoch && noted.FirstIndex < at.Index && at.Index <= noted.FirstIndex+noted.Count {
			return noted.Proof
		}
	}
	return stream.Proof{}
}
