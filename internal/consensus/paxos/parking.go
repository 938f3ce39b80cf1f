package paxos

// How decided slots past a gap leave memory, and how the gap closes. gap.go says why that is safe.
//
// Blocks and slots from other cores fill the gap. The parked slots are then read back, and applied like any others.
//
// The gap's last slots may be only accepts on the cores that are left, if the leader which knew them decided is lost.
// No election could decide them again, since it must first apply what was passed. But each end of a gap is a record.Mark,
// with the trail of the decided values. So a run of accepts that leads to a mark's trail is the decided one, whoever tells it.
// A quorum's promises have that run: it is the accepts of the highest ballots, up to the nearest mark that any of them tells.
//
// Parked slots are given up only if this disk is of a history that the cluster has left: a later branch begins within
// the gap, or all cores are there after a blackout and none has the gap's next slot. That takes a majority of old disks.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// One file takes about so many bytes of batches, or so many slots.
	defaultParkBytes = 4 << 20
	maxParkSlots     = maxAheadSlots / 4
	// rereadAfter is the pause after a file could not be used. The cursor may well bring its slots first.
	rereadAfter = stream.DeliveryDeadline / 8
)

// Unpark asks the caller to read a parked slot and its neighbors from the log, and to call Node.Unparked.
type Unpark struct{ Branch, Slot uint64 }

type parking struct {
	fileBytes int
	// The slots after Status.Passed and up to ripeTo are accepted and decided. Their batches make up ripeBytes.
	ripeTo    uint64
	ripeBytes int
	// syncedTo is the last parked slot that is on disk.
	syncedTo uint64
	// reading is true from an Effects.Unpark until Unparked. No read begins before readAt.
	reading bool
	readAt  time.Duration
	// unreadable is the last slot whose file could not be used.
	unreadable uint64
}

// ripen moves ripeTo on, and reports whether that fills a file.
func (n *Node) ripen() (full bool) {
	g := &n.gap
	for n.me.Gapped() {
		if g.ripeBytes >= g.fileBytes || g.ripeTo-n.me.Passed >= maxParkSlots {
			return true
		}
		s := n.log.slots[g.ripeTo+1]
		if s == nil || !s.chosen || s.accepted.Ballot.Round == 0 || !s.accepted.Value.Equal(s.proposal.Value) {
			break
		}
		g.ripeTo, g.ripeBytes = g.ripeTo+1, g.ripeBytes+s.bytes
	}
	return false
}

// park moves the ripe slots to a file.
func (n *Node) park() {
	g := &n.gap
	first, last, bytes := n.me.Passed+1, g.ripeTo, g.ripeBytes
	if !n.me.Gapped() || last < first {
		return
	}
	parked := record.Parked{After: g.End()}
	var ids []record.BatchID
	for _, s := range n.log.between(first, last) {
		parked.Values, ids = append(parked.Values, s.accepted.Value), append(ids, s.accepted.Value.Batches...)
		g.told = g.told && !s.reseats
	}
	for _, id := range ids {
		parked.Batches = append(parked.Batches, n.pool.batches[id].Batch)
	}
	n.setGap(g.After(n.me.Applied).Parking(parked))
	n.store(record.Park{Gap: g.Gap, Parked: parked}, bytes)
	n.afterSync(func() { g.syncedTo = last })
	n.endAccepts(first, last)
}

// endAccepts drops some slots that are not applied, once a record has ended their accepts.
func (n *Node) endAccepts(first, last uint64) {
	var ids []record.BatchID
	var freed []*pooled
	for at, s := range n.log.between(first, last) {
		ids = append(ids, s.accepted.Value.Batches...)
		freed = n.dropSlot(at, freed)
	}
	n.release(ids)
	n.discard(freed)
}

// unpark asks for the next slot to apply, if that is parked.
func (n *Node) unpark() {
	g, next := &n.gap, n.me.Applied+1
	if !g.Parks(next) || next > g.syncedTo || g.reading || n.applicable(n.log.slots[next]) || !n.mayCatchUp() || !n.inLatestBranch() {
		return
	}
	if n.due(g.readAt, 0) {
		n.out.Unpark, g.reading = Unpark{Branch: g.Branch, Slot: next}, true
	}
}

// parksNext reports whether a file of this core can be expected to bring the next slot to apply.
func (n *Node) parksNext() bool {
	next := n.me.Applied + 1
	return n.gap.Parks(next) && n.gap.unreadable != next && n.inLatestBranch()
}

// Unparked takes what an Effects.Unpark has asked for. That is zero if it could not be read.
func (n *Node) Unparked(now time.Duration, parked record.Parked) {
	n.setTime(now)
	g := &n.gap
	g.reading = false
	values, ok := parked.Following(record.Mark{Slot: n.me.Applied, Trail: n.seq.LeaseClock().Trail})
	if !ok && parked.Last() < n.me.Applied+1 && len(parked.Values) > 0 {
		return // Blocks have come first.
	}
	if !ok || !g.Parks(n.me.Applied+1) {
		g.readAt, g.unreadable = now+rereadAfter, n.me.Applied+1
		return
	}
	for _, batch := range parked.Batches {
		n.pool.add(now, batch)
	}
	n.learnNext(values)
}

// learnNext takes the decided values of the slots after the applied ones.
func (n *Node) learnNext(values []record.Value) {
	for i, value := range values {
		n.learn(record.Accept{Slot: n.me.Applied + 1 + uint64(i), Ballot: decided, Value: value})
	}
}

// inLatestBranch reports whether no core is known to be in a later branch. Only blocks show where such a one begins.
func (n *Node) inLatestBranch() bool {
	own := n.seq.Last().Branch.Number
	return n.view.Others().Where(func(c record.Core) bool { return n.view.Peers[c].InBranch.Number > own }) == 0
}

// settleGap takes the accepts up to the nearest mark as decided, if they lead to its trail.
func (n *Node) settleGap() {
	if s := n.log.slots[n.me.Applied+1]; s != nil && s.chosen {
		return
	}
	answered := n.answered()
	mark, ok := n.nearestMark(answered)
	if !ok || mark.Slot > n.me.Applied+maxAheadSlots || !n.inLatestBranch() {
		return
	}
	var values []record.Value
	trail := n.seq.LeaseClock().Trail
	for at := n.me.Applied + 1; at <= mark.Slot; at++ {
		a := n.highestHeardOf(at, answered)
		if a.Ballot.Round == 0 || a.Value.Branch > n.seq.Last().Branch.Number { // A trail leaves out branches.
			return
		}
		values, trail = append(values, a.Value), a.Value.Trail(trail)
		if trail == 0 { // No later trail depends on this value.
			return
		}
	}
	if trail == mark.Trail {
		n.learnNext(values)
	}
}

// nearestMark returns the first after the applied slots: of this core's gap, of those in some promises, or of a log with a hole.
func (n *Node) nearestMark(promises Set) (nearest record.Mark, found bool) {
	for c := range promises.All() {
		mark, ok := n.markPastHole(n.promises[c].Status)
		if ok && (!found || mark.Slot < nearest.Slot) {
			nearest, found = mark, true
		}
	}
	for c := range (promises | Only(n.view.Self)).All() {
		g := n.gap.Gap
		if c != n.view.Self {
			g = n.promises[c].Promise.Gap
		}
		mark, ok := g.MarkAfter(n.me.Applied)
		if ok && g.Branch == n.seq.Last().Branch.Number && (!found || mark.Slot < nearest.Slot) {
			nearest, found = mark, true
		}
	}
	return nearest, found
}

// markPastHole returns the end of a promise's log, if that has lost this core's next block. It may have been the only
// copy, and no checkpoint follows it before a quorum has it. But the votes still have its values, and the trail proves them.
//
// A trail leaves out branches. So all that the sender has applied must be in blocks, and those of this core's branch.
// A machine that has since been replaced or restarted proves nothing: a leader may rename its slots without that run's word.
func (n *Node) markPastHole(s *Status) (record.Mark, bool) {
	last := n.seq.Last()
	_, holed := s.Holes.At(last.Number + 1)
	sameBranch := s.Dropped == s.Applied && s.InBranch == last.Branch
	stillRuns := n.current(s) && n.view.Peers[s.From].Run == s.Run
	return record.Mark{Slot: s.Applied, Trail: s.Promise.Trail}, holed && sameBranch && stillRuns && s.Applied > n.me.Applied
}

// highestHeardOf returns a slot's decision, or else its proposal of the highest ballot, here or in some promises.
func (n *Node) highestHeardOf(at uint64, promises Set) (highest record.Accept) {
	if s := n.log.slots[at]; s != nil {
		if s.chosen {
			return s.proposal
		}
		highest = s.proposal
	}
	for c := range promises.All() {
		accepts := n.promises[c].Promise.Accepts
		i, found := slices.BinarySearchFunc(accepts, at, func(a record.Accept, at uint64) int { return cmp.Compare(a.Slot, at) })
		if found && accepts[i].Ballot.Compare(highest.Ballot) > 0 {
			highest = accepts[i]
		}
	}
	return highest
}

// stranded reports whether all cores have answered after a blackout, and none can bring this one's gap any further.
// They answered this run, so the slots that an earlier run has passed were decided before they did.
func (n *Node) stranded() bool {
	if !n.me.Gapped() || n.me.Recovered || n.gap.recent {
		return false
	}
	r, next := n.Recovery(), n.me.Applied+1
	if r.Answered != n.othersAsked() || !r.Enough || r.RecoveredSuffice {
		return false
	}
	holders := r.Answered.Where(func(c record.Core) bool {
		return n.promises[c].Applied >= next || n.promises[c].Promise.Gap.Parks(next)
	})
	s := n.log.slots[next]
	return holders == 0 && !n.gap.Parks(next) && (s == nil || !s.chosen)
}

// followBranch takes that of a slot which has just been applied.
func (n *Node) followBranch(number uint64) {
	if n.me.Gapped() && number > n.gap.Branch {
		n.forsakeGap()
	}
}

// forsakeGap gives up all that lies past the gap. The files stay until blocks have passed their slots.
func (n *Node) forsakeGap() {
	after := max(n.gap.After(n.me.Applied).Stretches[0].From.Slot, n.me.Applied)
	if n.me.Recovered {
		n.doubt()
	}
	n.setGap(record.Gap{})
	n.gap.told, n.gap.syncedTo, n.gossip.promiseDue = false, 0, true
	n.store(record.Forsake{After: after}, 0)
	n.endAccepts(after+1, math.MaxUint64)
}
