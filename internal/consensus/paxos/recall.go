package paxos

// A block within a gap may have had one copy only, since the other cores that voted for its slots stopped before they
// learned the decision. If that copy is damaged, those cores have the values and no proof, and the core with the gap has the proof
// and no values. An election would bring the two together, but none comes while commits go on.
//
// So the core with the gap asks for the votes. It takes them as it takes any proposals, and settleGap applies them only if they lead to its mark.

import "tidewater.example/tidewater/internal/consensus/record"

// recallVotes asks for the slots up to the gap's next mark, and their batches, if the next block is only in holes.
func (n *Node) recallVotes() {
	v, r, next := &n.view, &n.repair, oneBlock(n.seq.Last().Number+1)
	mark, gapped := n.gap.MarkAfter(n.me.Applied)
	if !gapped || mark.Slot > n.me.Applied+maxAheadSlots || n.parksNext() {
		return
	}
	copies := v.copiesOf(next)
	damaged := v.Others().Where(func(c record.Core) bool { _, holed := v.Peers[c].Holes.At(next.First); return holed })
	if damaged == 0 || copies.held&r.sources != 0 {
		return
	}
	voters := copies.uncut & r.sources
	if n.due(r.recalledAt, rereadAfter) {
		r.recalledAt = n.now
		for at := n.me.Applied + 1; at <= mark.Slot; at += maxFetchSlots {
			for c := range voters.All() {
				n.request(Only(c), FetchSlots{From: at})
			}
		}
	}
	n.missSlotBatches(n.me.Applied+1, voters)
}
