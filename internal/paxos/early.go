package paxos

import (
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/sequencer"
)

// early applies the proposals of one ballot to a copy of the sequencer, ahead of
// their decision. Nothing in agreement depends on it.
type early struct {
	seq    *sequencer.Sequencer // nil until the next block ends
	ballot record.Ballot
	slot   uint64
}

// startEarly runs right after a block.
func (n *Node) startEarly() {
	if n.cutsEarly && n.early.seq == nil {
		n.early = early{seq: n.seq.Clone(), ballot: n.me.Ballot, slot: n.me.Applied}
	}
}

func (n *Node) cutEarly() {
	e := &n.early
	if e.ballot != n.me.Ballot || e.slot < n.me.Applied {
		e.seq = nil
	}
	for e.seq != nil {
		s := n.log.slots[e.slot+1]
		if !n.votable(s) || !n.pool.holdsAll(s.proposal.Value) {
			return
		}
		e.slot++
		value := s.proposal.Value
		for _, id := range value.Batches {
			n.spare = e.seq.Apply(n.pool.batches[id].Batch, n.spare[:0])
		}
		if e.seq.Advance(value); value.Seal || e.seq.Full(e.slot) {
			if cut, _ := e.seq.Seal(e.slot); !s.chosen && cut.Header.Count > 0 {
				cut.Tentative = true
				n.out.Tentative = append(n.out.Tentative, cut)
			}
		}
	}
}
