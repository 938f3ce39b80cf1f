package paxos

import (
	"cmp"
	"maps"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
)

const (
	// A core is after about maxWantBytes at one time at most, in so many batches.
	maxWantBytes, minWants, maxWants = 4 << 20, 8, 2048
	// maxAheadWantBytes takes its place for new batches, in a core that votes past a gap. At first that lacks
	// all that the others have open, and commits wait a round trip more for each further portion.
	maxAheadWantBytes = 2 * maxOpenBytes
	// maxFetchSlots bounds the slots that it looks through for them, or sends in
	// one answer.
	maxFetchSlots = 512
	// tailSlots is more than an unfinished block has as a rule.
	tailSlots = 8
)

// repair fetches what a core knows of and lacks. Each Poll finds anew what is
// missing; all that is kept is since when, and how often it was asked for.
type repair struct {
	wants map[record.BatchID]*want
	// missing is this Poll's list, and round its number.
	missing []*want
	round   uint64
	// wantBytes is how far that list may grow by the kind of batch that is being looked for.
	wantBytes int
	// sources are the cores that it can ask.
	sources Set
	// next is the want for the next value to apply, and pastGap that for the next to vote for after a gap.
	next, pastGap slotWant
	// recalledAt is when it last asked for votes: see recall.go.
	recalledAt time.Duration
	// answeredAt is when each core last sent a batch that it was asked for.
	answeredAt [record.MaxCores]time.Duration
}

type slotWant struct {
	want
	slot uint64
}

type want struct {
	id      record.BatchID
	holders Set
	round   uint64
	// missedAt is when it was first missed; askedAt is that, or the last request.
	missedAt, askedAt time.Duration
	tries             int
	asked             record.Core // last
	everAsked         Set
}

func (n *Node) pullMissing() {
	if !n.mayPull() {
		return
	}
	r := &n.repair
	r.round, r.missing, r.sources = r.round+1, r.missing[:0], n.reachable()
	usualBytes := min(cmp.Or(n.plan.WantBytes, maxWantBytes), maxWantBytes)
	newBytes := usualBytes
	if n.me.Opinion.Ahead {
		newBytes = maxAheadWantBytes
	}
	r.wantBytes = newBytes
	if n.me.Gapped() && (n.me.Opinion.Ahead || !n.Transferring()) {
		n.pullSlots(&r.pastGap, n.me.Passed+1, n.votedTo())
		n.missSlotBatches(n.votedTo()+1, 0)
	}
	r.wantBytes = usualBytes
	n.recallVotes()
	switch {
	case !n.Transferring():
		n.missAfter(n.me.Applied)
	case !n.view.Deciding():
		// The stream stands still, perhaps for want of this core. What no block has
		// yet is fetched meanwhile, since that takes two round trips of its own.
		n.missAfter(max(n.progress, n.me.Applied+tailSlots) - tailSlots)
	}
	r.wantBytes = newBytes
	if n.me.Opinion.Ahead || !n.Transferring() {
		n.missOriginBatches()
	}
	if len(r.wants) > len(r.missing) {
		maps.DeleteFunc(r.wants, func(_ record.BatchID, w *want) bool { return w.round != r.round })
	}
	var asks [record.MaxCores][]record.BatchID
	for _, w := range r.missing {
		if from, ok := n.ask(w); ok {
			asks[from] = append(asks[from], w.id)
		}
	}
	for c := range n.view.Others().All() {
		if len(asks[c]) > 0 {
			n.request(Only(c), FetchBatches{IDs: asks[c]})
		}
	}
}

// missAfter goes after the slots that follow one, and their batches.
func (n *Node) missAfter(last uint64) {
	held := max(last, n.votedTo())
	if n.me.Gapped() {
		held = last
	}
	n.pullSlots(&n.repair.next, last+1, held)
	n.missSlotBatches(held+1, 0)
	n.missPromiseBatches(last)
}

// reachable returns the cores that this one hears directly, and that hear it by any way. A
// link that has just come back is taken to work both ways, since waiting to be
// told so would cost a round trip.
func (n *Node) reachable() Set {
	return (n.view.Others() &^ n.me.Opinion.Deaf).Where(func(c record.Core) bool {
		p := &n.view.Peers[c]
		return p.Run != 0 && (!p.Opinion.Deaf.Has(n.view.Self) || !p.Opinion.Gone.Has(n.view.Self) && n.nextHop(c, Only(n.view.Self)) != 0 ||
			n.now-n.gossip.links[c].backAt < returnGrace)
	})
}

// ask reports whether it is time to ask for w, and whom.
func (n *Node) ask(w *want) (record.Core, bool) {
	holders := w.holders & n.repair.sources
	if holders == 0 {
		return 0, false
	}
	lack := Lack{Holders: holders, Tries: w.tries, Asked: w.everAsked, Age: n.now - w.missedAt}
	if origin, ok := n.originOf(w.id); w.id.Seq > 0 {
		if lack.Stray = !ok; ok {
			lack.Pusher = Only(origin)
		}
	}
	var least time.Duration
	if w.tries > 0 {
		lack.Busy, least = max(n.repair.answeredAt[w.asked]-w.askedAt, 0), minPlanEvery
	}
	from, wait := n.policy.Pull(&n.view, lack)
	if !n.due(w.askedAt, max(wait, least)) || !n.view.Others().Has(from) {
		return 0, false
	}
	w.asked, w.askedAt, w.tries = from, n.now, w.tries+1
	w.everAsked |= Only(from)
	return from, true
}

func (n *Node) wantsFull() bool {
	return len(n.repair.missing) >= min(max(n.repair.wantBytes/max(n.pool.meanBytes, 1), minWants), maxWants)
}

// miss leaves out a batch that no core in reach has, since it would keep the room of those that can come.
func (n *Node) miss(id record.BatchID, holders Set) {
	r := &n.repair
	if n.pool.holds(id) || holders&r.sources == 0 {
		return
	}
	w := r.wants[id]
	if w != nil && w.round == r.round {
		w.holders |= holders
		return
	}
	if n.wantsFull() {
		return
	}
	if w == nil {
		w = &want{id: id, missedAt: n.now, askedAt: n.now}
		r.wants[id] = w
	}
	w.holders, w.round, r.missing = holders, r.round, append(r.missing, w)
}

// knowers returns the cores that have a slot in memory, with its batches: they
// have applied it, or voted for or proposed it under the current ballot.
func (n *Node) knowers(at uint64) Set {
	return n.view.Others().Where(func(c record.Core) bool {
		p := &n.view.Peers[c]
		return at > p.Dropped && (at <= p.Applied ||
			p.Vote.Ballot == n.me.Ballot && p.Passed < at && at <= p.Vote.To || p.Leading && p.Ballot == n.me.Ballot && at <= p.Proposed)
	})
}

// missSlotBatches asks the knowers, and some cores that may have the batches too.
func (n *Node) missSlotBatches(from uint64, others Set) {
	for at := from; at <= min(n.log.top, from+maxFetchSlots) && !n.wantsFull(); at++ {
		s := n.log.slots[at]
		if !n.votable(s) || n.pool.holdsAll(s.proposal.Value) {
			continue
		}
		holders := n.knowers(at) | others
		for _, id := range s.proposal.Value.Batches {
			n.miss(id, holders)
		}
	}
}

func (n *Node) missPromiseBatches(after uint64) {
	for c := range n.answered().All() {
		for _, a := range n.promises[c].Promise.Accepts {
			if a.Slot <= after || a.Slot > n.me.Applied+maxAheadSlots && n.promises[c].Gapped() {
				continue
			}
			for _, id := range a.Value.Batches {
				n.miss(id, Only(c))
			}
		}
	}
}

// missOriginBatches goes after batches that are yet to be ordered. That carries
// them to a leader that has no link with their core.
func (n *Node) missOriginBatches() {
	// The others may count the batches of a run that this core never heard of.
	for o := range (n.view.Others() &^ n.me.Opinion.Gone).All() {
		for seq := n.me.Have[o] + 1; seq <= n.me.Have[o]+maxWants/record.MaxCores && !n.wantsFull(); seq++ {
			holders := n.repair.sources.Where(func(c record.Core) bool { return n.view.Peers[c].Have[o] >= seq })
			if holders == 0 {
				break
			}
			n.miss(n.batchOf(o, seq), holders)
		}
	}
}

// pullSlots asks for the first slot whose decision or proposal another core
// has and this one lacks. It has the proposals up to held.
func (n *Node) pullSlots(w *slotWant, from, held uint64) {
	for s := n.log.slots[from]; s != nil && s.chosen; s = n.log.slots[from] {
		from++
	}
	holders := n.knowers(from).Where(func(c record.Core) bool { return n.view.Peers[c].Applied >= from })
	if holders == 0 {
		for from = max(from, held+1); n.votable(n.log.slots[from]); {
			from++
		}
		holders = n.knowers(from)
	}
	if holders == 0 || !n.inReach(from) {
		w.slot = 0
		return
	}
	if from != w.slot {
		*w = slotWant{want{missedAt: n.now, askedAt: n.now}, from}
	}
	w.holders = holders
	if c, ok := n.ask(&w.want); ok {
		n.request(Only(c), FetchSlots{From: from})
	}
}

func (n *Node) serveSlots(to record.Core, m FetchSlots) {
	var values []record.Accept
	for at := m.From; len(values) < maxFetchSlots && n.log.slots[at] != nil; at++ {
		value := n.log.slots[at].proposal
		if n.log.slots[at].chosen {
			value.Ballot = decided
		}
		values = append(values, value)
	}
	if len(values) > 0 {
		n.send(Only(to), Slots{Values: values})
	}
}

func (n *Node) serveBatches(to record.Core, m FetchBatches) {
	for _, id := range m.IDs {
		if b := n.pool.batches[id]; b != nil {
			n.out.Sends = append(n.out.Sends, Send{To: Only(to), Message: Batch{Batch: b.Batch, SentAt: n.now}, Again: true})
		}
	}
}
