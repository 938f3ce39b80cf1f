package paxos

import (
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
)

const (
	// maxOpenBytes bounds a core's own unapplied batches.
	maxOpenBytes = 16 << 20
	// leastOpenBatches is how many batches fit in Plan.OpenBytes, so that one does
	// not hold up the next when that is small.
	leastOpenBatches = 4
)

// origin is how far the batches of one core's current run have come.
type origin struct {
	// applied is the highest that was applied here. A batch that a higher one
	// overtook is never ordered: its clients send its commands again.
	applied uint64
	// proposed is the highest that this core has proposed under its ballot.
	proposed uint64
	// blindTo is the last slot that may order batches of which those two know nothing:
	// it came in a block, or before this core had heard of the run.
	blindTo uint64
}

// ownBatches are this core's batches after Status.Closed.
type ownBatches struct {
	madeAt []time.Duration
	bytes  int
	lastAt time.Duration
	// abandoned says that some were given up, and the caller is yet to be told.
	abandoned bool
}

// Room returns how many bytes of entries Submit may take now, when waiting
// bytes are on offer; one entry may always exceed it. If it is 0, ask again at
// retryAt or after the next event, whichever is first.
func (n *Node) Room(now time.Duration, waiting int) (bytes int, retryAt time.Duration) {
	const full = sequencer.MaxSlotBytes
	// The next block that is fetched would end any batch.
	if !n.me.Recovered || !n.Seated() || n.me.Opinion.Late || n.Transferring() || n.own.bytes >= min(max(n.plan.OpenBytes, 1), maxOpenBytes) {
		return 0, now + maxPlanEvery
	}
	phase := n.plan.BatchPhase + (n.now - n.view.Now)
	left := untilTick(n.own.lastAt, n.plan.BatchEvery, phase) - (now - n.own.lastAt)
	if left > 0 && waiting < full {
		return 0, now + min(left, maxPlanEvery)
	}
	return min(full, max(n.plan.OpenBytes/leastOpenBatches, 1)), now
}

// Submit makes a batch of entries that fit the Room, and starts to spread it.
func (n *Node) Submit(now time.Duration, entries []byte) { n.SubmitCompressed(now, entries, nil) }

// SubmitCompressed is Submit with the batch's record.Batch.Compressed.
func (n *Node) SubmitCompressed(now time.Duration, entries, compressed []byte) {
	n.setTime(now)
	n.own.madeAt, n.own.lastAt = append(n.own.madeAt, now), now
	seq := n.me.Closed + uint64(len(n.own.madeAt))
	batch := record.Batch{ID: record.BatchID{Run: n.me.Run, Seq: seq}, Entries: entries, Compressed: compressed}
	n.pool.add(now, batch)
	n.own.bytes += n.pool.pin(batch.ID).cost()
	n.push(batch, n.plan.Tree)
}

// push sends a batch to this core's children. It takes them out of the tree that goes
// along, so that no tree makes a batch go round.
func (n *Node) push(batch record.Batch, tree Tree) {
	children := tree[n.view.Self]
	for c := range tree {
		tree[c] &= n.view.Others() &^ children
	}
	n.send(children, Batch{Batch: batch, Tree: tree, SentAt: n.now})
}

// coverForRelays sends a batch to the cores that were to get it through one that has fallen silent, such
// as the last leader. Their votes would otherwise wait for a pull, which takes a round trip more.
func (n *Node) coverForRelays(b *pooled) {
	tree := b.tree
	tree[n.view.Self] = 0
	for relay := range n.me.Opinion.Deaf.All() {
		tree[n.view.Self] |= tree[relay]
	}
	if tree[n.view.Self] != 0 {
		n.push(b.Batch, tree)
	}
}

func (n *Node) receiveBatch(from record.Core, m Batch) {
	n.observe(Sample{Kind: Transit, Peer: from, Time: n.view.Now - m.SentAt, Bytes: len(m.Entries), Batch: true})
	if n.push(m.Batch, m.Tree); n.pool.holds(m.ID) {
		return
	}
	n.pool.add(n.now, m.Batch)
	n.pool.batches[m.ID].tree = m.Tree
	var trail time.Duration
	if w := n.repair.wants[m.ID]; w != nil {
		if w.tries > 0 && w.asked == from {
			n.repair.answeredAt[from] = n.now
			return // a pull says nothing of how pushes trail
		}
		trail = n.now - w.missedAt
	}
	n.observe(Sample{Kind: Trail, Peer: from, Time: trail, Bytes: len(m.Entries)})
}

func (n *Node) originOf(id record.BatchID) (record.Core, bool) {
	for c := range n.view.All.All() {
		if n.view.Peers[c].Run == id.Run {
			return c, true
		}
	}
	return 0, false
}

// settled returns the number up to which a core's batches need no ordering.
func (n *Node) settled(c record.Core) uint64 {
	return max(n.origins[c].applied, n.view.Peers[c].Closed)
}

// nextInLine returns a core's first batch that no slot orders, as far as this leader has proposed, if it can tell.
func (n *Node) nextInLine(c record.Core) (seq uint64, known bool) {
	return max(n.origins[c].proposed, n.settled(c)) + 1, n.view.Peers[c].Applied >= n.origins[c].blindTo
}

func (n *Node) batchOf(c record.Core, seq uint64) record.BatchID {
	return record.BatchID{Run: n.view.Peers[c].Run, Seq: seq}
}

func (n *Node) trackOrigins() {
	for c := range n.view.All.All() {
		have := max(n.me.Have[c], n.settled(c))
		for n.pool.holds(n.batchOf(c, have+1)) {
			have++
		}
		n.me.Have[c] = have
	}
}

func (n *Node) holdsUnordered() bool {
	live := n.view.All &^ n.me.Opinion.Gone
	return live.Where(func(c record.Core) bool { return n.me.Have[c] > n.settled(c) }) != 0
}

func (n *Node) noteApplied(batch record.Batch) {
	c, ok := n.originOf(batch.ID)
	if !ok {
		return
	}
	n.origins[c].applied = max(n.origins[c].applied, batch.ID.Seq)
	if c == n.view.Self && batch.ID.Seq > n.me.Closed {
		n.abandonOwn(int(batch.ID.Seq - n.me.Closed - 1))
		n.observe(Sample{Kind: Commit, Time: n.now - n.own.madeAt[0], Bytes: len(batch.Entries)})
		n.closeOwn()
	}
}

// abandonOwn gives up this core's oldest open batches.
func (n *Node) abandonOwn(count int) {
	for range count {
		n.closeOwn()
		n.own.abandoned = true
	}
}

// tellAbandoned waits while blocks are all that is applied. They may well answer
// the clients, which would miss that if they were told to start over.
func (n *Node) tellAbandoned(appliedSlots bool) {
	if appliedSlots || !n.Transferring() {
		n.out.Abandoned, n.own.abandoned = n.own.abandoned, false
	}
}

func (n *Node) closeOwn() {
	n.me.Closed++
	n.own.madeAt = n.own.madeAt[1:]
	n.own.bytes -= n.pool.unpin(n.now, n.batchOf(n.view.Self, n.me.Closed)).cost()
}
