package paxos

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/consensus/record"
)

const (
	// A core takes note of no slot, and votes for no more payload, than this far
	// past the last one that it applied, or passed.
	maxAheadSlots = 4096
	maxAheadBytes = 96 << 20
	// Applied slots stay in memory, for peers that lag, up to these bounds.
	maxKeepSlots     = 1024
	defaultKeepBytes = 64 << 20
)

// slotLog holds the slots after Status.Dropped.
type slotLog struct {
	slots map[uint64]*slot
	top   uint64 // no slot is higher
	// covered is the last slot whose accept is no longer in force in the log.
	covered uint64
	// voting is the vote that is stored, though perhaps not yet synced.
	voting   Prefix
	votingIn uint64
	// The payload of the accepted slots after and up to Status.Applied.
	aheadBytes, keptBytes int
	keepBytes             int
	// knownAt is a time by which every applied value had been proposed.
	knownAt time.Duration
}

type slot struct {
	// proposal is the one of the highest ballot heard of, until it is chosen.
	proposal record.Accept
	chosen   bool
	// knownAt is when this core first heard of the proposal's value.
	knownAt time.Duration
	// accepted is in the log, and pins its batches, which make up bytes. It has
	// no ballot if there is none.
	accepted record.Accept
	bytes    int
	// reseats says that accepted may change the list of cores.
	reseats bool
	// syncedAt is what disk.synced will be once accepted is on disk.
	syncedAt int
}

// between yields the slots from first to last that are in memory, in order. A gap may lie among them, of any length.
func (l *slotLog) between(first, last uint64) iter.Seq2[uint64, *slot] {
	return func(yield func(uint64, *slot) bool) {
		last := min(last, l.top)
		if last < first || last-first <= 2*uint64(len(l.slots)) {
			for at := first; at <= last; at++ {
				if s := l.slots[at]; s != nil && !yield(at, s) {
					return
				}
			}
			return
		}
		for _, at := range slices.Sorted(maps.Keys(l.slots)) {
			if first <= at && at <= last && !yield(at, l.slots[at]) {
				return
			}
		}
	}
}

func (n *Node) restoreSlots(cfg Config) {
	n.log = slotLog{slots: map[uint64]*slot{}, covered: n.me.Applied, keepBytes: cmp.Or(cfg.KeepBytes, defaultKeepBytes), knownAt: n.now}
	n.setGap(cfg.State.Gap)
	n.gap.syncedTo, n.gap.fileBytes = n.me.Passed, cmp.Or(cfg.ParkBytes, defaultParkBytes)
	for _, batch := range cfg.State.Batches {
		n.pool.add(n.now, batch)
	}
	for _, a := range cfg.State.Accepts {
		for _, id := range a.Value.Batches {
			n.pool.batches[id].accepts++
		}
		n.hold(n.note(a), a)
	}
}

// learn takes note of proposals and decisions, from whomever.
func (n *Node) learn(values ...record.Accept) {
	for _, a := range values {
		if n.inReach(a.Slot) {
			n.note(a)
		}
	}
}

// inReach reports whether a slot is one of the next to apply, or to vote for.
func (n *Node) inReach(at uint64) bool {
	follows := func(last uint64) bool { return last < at && at <= last+maxAheadSlots }
	return follows(n.me.Applied) || follows(n.me.floor())
}

func (n *Node) note(a record.Accept) *slot {
	s := n.log.slots[a.Slot]
	if s == nil {
		s = &slot{knownAt: n.now}
		n.log.slots[a.Slot], n.log.top = s, max(n.log.top, a.Slot)
	}
	if !s.chosen && a.Ballot.Compare(s.proposal.Ballot) > 0 {
		known := s.proposal.Value
		if known.Branch = a.Value.Branch; !a.Value.Equal(known) { // in another branch it has the same trail
			s.knownAt = n.now
		}
		s.proposal = a
		s.chosen = a.Ballot == decided || a.Ballot == n.me.Chosen.Ballot && a.Slot <= n.me.Chosen.To
	}
	return s
}

// accept stores a value, whose batches are all in the pool, unless the slot
// holds one of as high a ballot.
func (n *Node) accept(s *slot, a record.Accept) {
	if a.Ballot.Compare(s.accepted.Ballot) <= 0 {
		return
	}
	assert.That(a.Slot > n.me.Applied, "no applied slot gets another value")
	for _, id := range a.Value.Batches {
		b := n.pool.batches[id]
		if b.accepts++; b.accepts == 1 {
			n.store(b.Batch, len(b.Entries))
		}
	}
	n.store(a, 0)
	s.syncedAt = n.disk.synced + len(n.disk.unsynced)
	n.release(s.accepted.Value.Batches)
	n.hold(s, a)
}

// release ends an accept's claim on each batch, and tells the log of those that
// it needs no more.
func (n *Node) release(ids []record.BatchID) {
	var free record.Release
	for _, id := range ids {
		b := n.pool.batches[id]
		assert.That(b.accepts > 0, "a batch is released once for each accept")
		if b.accepts--; b.accepts == 0 {
			free.IDs = append(free.IDs, id)
		}
	}
	if len(free.IDs) > 0 {
		n.store(free, 0)
	}
}

// cover ends the accepts up to a slot, once a block or a checkpoint holds it.
func (n *Node) cover(last uint64) {
	assert.That(last >= n.log.covered, "no accept comes back into force")
	var ids []record.BatchID
	for _, s := range n.log.between(n.log.covered+1, last) {
		ids = append(ids, s.accepted.Value.Batches...)
	}
	if n.me.Passed <= last {
		n.setGap(record.Gap{})
	}
	n.log.covered = last
	n.release(ids)
}

func (n *Node) hold(s *slot, a record.Accept) {
	for _, id := range s.accepted.Value.Batches {
		n.pool.unpin(n.now, id)
	}
	n.log.aheadBytes -= s.bytes
	s.accepted, s.bytes, s.reseats = a, 0, n.holdsChange(a.Value)
	for _, id := range a.Value.Batches {
		s.bytes += n.pool.pin(id).cost()
	}
	n.log.aheadBytes += s.bytes
}

// votable reports whether the slot's value is one to vote for under the ballot.
func (n *Node) votable(s *slot) bool {
	return s != nil && (s.chosen || s.proposal.Ballot == n.me.Ballot && !n.orphaned())
}

// votedTo returns the last slot that needs no further vote under the ballot.
func (n *Node) votedTo() uint64 {
	if n.log.voting.Ballot != n.me.Ballot {
		return n.me.floor()
	}
	return max(n.log.voting.To, n.me.floor())
}

func (n *Node) vote() {
	if !n.me.Recovered || n.forgetful() != 0 {
		return
	}
	n.passGap()
	if n.me.Gapped() {
		n.votePastGap()
		return
	}
	to := n.votedTo()
	for !n.backlogged() && (to == n.me.Applied || n.log.aheadBytes < maxAheadBytes && !n.log.slots[to].reseats) {
		s := n.log.slots[to+1]
		if !n.votable(s) || !n.pool.holdsAll(s.proposal.Value) {
			break
		}
		n.accept(s, s.proposal)
		to++
	}
	n.castVote(to, n.members.applied.Generation)
}

// castVote tells of a vote once all that it rests on is on disk.
func (n *Node) castVote(to, generation uint64) {
	if vote := (Prefix{Ballot: n.me.Ballot, To: to}); vote != n.log.voting || generation != n.log.votingIn {
		assert.That(vote.Ballot.Compare(n.log.voting.Ballot) >= 0, "no vote goes back to a lower ballot")
		n.log.voting, n.log.votingIn = vote, generation
		n.afterSync(func() {
			assert.That(n.disk.voter.Promised.Compare(vote.Ballot) >= 0, "a promise is on disk before its vote")
			n.me.Vote, n.me.VotedIn, n.gossip.due = vote, generation, true
			n.tally(vote.Ballot)
		})
	}
}

// tally counts the votes under one ballot.
func (n *Node) tally(ballot record.Ballot) {
	votes, witnessed := make([]uint64, 0, record.MaxCores), make([]uint64, 0, record.MaxCores)
	for c := range n.members.counted.members().All() {
		if p := &n.view.Peers[c]; p.Recovered && p.Vote.Ballot == ballot && p.VotedIn == n.members.applied.Generation && n.current(&p.Status) {
			if votes = append(votes, p.Vote.To); n.members.counted.witnesses.Has(c) {
				witnessed = append(witnessed, p.Vote.To)
			}
		}
	}
	if quorum := n.members.counted.majority(); len(votes) >= quorum && len(witnessed) > 0 {
		slices.Sort(votes)
		n.markChosen(Prefix{Ballot: ballot, To: min(votes[len(votes)-quorum], slices.Max(witnessed))})
	}
}

func (n *Node) markChosen(p Prefix) {
	if n.awaitsBranch() && p.Ballot.Compare(n.me.Ballot) < 0 {
		return // see moveToBranch
	}
	known, from := n.me.Chosen, n.me.Applied
	if cmp.Or(p.Ballot.Compare(known.Ballot), cmp.Compare(p.To, known.To)) <= 0 {
		return
	}
	if p.Ballot == known.Ballot {
		from = max(from, known.To)
	}
	n.me.Chosen = p
	for _, s := range n.log.between(from+1, p.To) {
		if s.proposal.Ballot == p.Ballot {
			s.chosen = true
		}
	}
}

func (n *Node) applicable(s *slot) bool {
	return s != nil && s.chosen && n.pool.holdsAll(s.proposal.Value)
}

func (n *Node) apply() {
	for !n.backlogged() {
		s := n.log.slots[n.me.Applied+1]
		if !n.applicable(s) || n.forgetful() != 0 {
			break
		}
		var batches []record.Batch
		for _, id := range s.proposal.Value.BatchesAfter(n.seq.LeaseClock().Trail) {
			batches = append(batches, n.pool.batches[id].Batch)
		}
		if n.seq.EndsBefore(batches) {
			n.seal()
			continue
		}
		// From here on promises call the slot applied, and a restart must not
		// find an older value in it.
		n.accept(s, s.proposal)
		n.me.Applied, n.log.knownAt = n.me.Applied+1, max(n.log.knownAt, s.knownAt)
		n.log.aheadBytes, n.log.keptBytes = n.log.aheadBytes-s.bytes, n.log.keptBytes+s.bytes
		for _, batch := range batches {
			n.out.Outcomes = n.seq.Apply(batch, n.out.Outcomes)
			n.noteApplied(batch)
			n.view.Saving.Add(batch)
		}
		if n.seq.Err() != nil {
			n.out.Err = n.seq.Err()
			return
		}
		n.seq.Advance(s.proposal.Value)
		n.followBranch(s.proposal.Value.Branch)
		if s.proposal.Value.Seal || n.seq.Full(n.me.Applied) {
			n.seal()
		}
	}
}

// seal ends the open block with the last applied slot.
func (n *Node) seal() {
	cut, stored := n.seq.Seal(n.me.Applied)
	n.out.Blocks = append(n.out.Blocks, cut)
	n.storeBlock(stored)
	n.dropOldSlots()
}

func (n *Node) storeBlock(block record.Block) {
	n.store(block, len(block.Body))
	n.cover(block.Header.LastSlot)
	n.followList()
	n.holdCheckpoint()
}

// dropOldSlots frees what is past the bounds. It runs right after a block, when
// no applied slot is still in force in the log.
func (n *Node) dropOldSlots() {
	var freed []*pooled
	for n.log.keptBytes > n.log.keepBytes || n.me.Applied-n.me.Dropped > maxKeepSlots {
		n.me.Dropped++
		assert.That(n.me.Dropped <= n.log.covered, "only slots that a block holds are dropped")
		freed = n.dropSlot(n.me.Dropped, freed)
	}
	n.discard(freed)
}

// skipTo drops every slot up to last, which a block or a checkpoint covers.
func (n *Node) skipTo(last uint64) {
	var freed []*pooled
	for at := range n.log.between(n.me.Dropped+1, last) {
		freed = n.dropSlot(at, freed)
	}
	n.me.Applied, n.me.Dropped, n.log.knownAt = last, last, n.now
	n.discard(freed)
	// Blocks do not say which batches they came from.
	n.abandonOwn(len(n.own.madeAt))
	for c := range n.origins {
		n.origins[c].blindTo = max(n.origins[c].blindTo, last)
	}
}

func (n *Node) dropSlot(at uint64, freed []*pooled) []*pooled {
	s := n.log.slots[at]
	if s == nil {
		return freed
	}
	delete(n.log.slots, at)
	if at <= n.me.Applied {
		n.log.keptBytes -= s.bytes
	} else {
		n.log.aheadBytes -= s.bytes
	}
	assert.That(n.log.keptBytes >= 0 && n.log.aheadBytes >= 0, "a slot's bytes are counted once")
	for _, id := range s.accepted.Value.Batches {
		freed = append(freed, n.pool.unpin(n.now, id))
	}
	return freed
}
