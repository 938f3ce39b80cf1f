package paxos

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// maxUnsyncedBytes is the backlog at which a core stops voting and applying.
	maxUnsyncedBytes = 256 << 20
	// maxFetchedBytes is that at which it takes no more blocks from another core. They come faster than a disk
	// takes them, above all when compressed, and the log syncs each 16 MiB anyway.
	maxFetchedBytes = 64 << 20
	// recordCostBytes is the memory charged for a record, apart from its payload.
	recordCostBytes = 256
	// spareDiskBytes are never taken by catching up. A start and a trim need them.
	spareDiskBytes = 1 << 20
)

// disk tracks the records on their way to the log.
type disk struct {
	unsynced      []write
	unsyncedBytes int
	// synced counts the records before those. movedAt is when it last rose, or a record came to an idle disk.
	synced  int
	movedAt time.Duration
	// voter is the last Voter synced; whole is the latest Whole, synced or not.
	voter record.Voter
	whole bool
	// The slots that keepProven has applied are on disk up to syncedTo, and will be up to syncingTo.
	syncingTo, syncedTo uint64
	// checkpoints are held until a quorum has their blocks.
	checkpoints []record.Checkpoint
	// releasedTo is the block of the last that this run has handed out.
	releasedTo uint64
	// roomBytes is what catching up may store until the next SetFree.
	roomBytes int64
	// lacks is nil, or as given to AwaitSnapshots.
	lacks func(metadata.Snapshot) bool
}

type write struct {
	at    time.Duration
	bytes int
	block bool
	then  func() // runs once this record is synced
}

func (n *Node) backlogged() bool { return n.disk.unsyncedBytes >= maxUnsyncedBytes }

// hung returns Status.Hung.
func (n *Node) hung() bool {
	return len(n.disk.unsynced) > 0 && n.view.Now-n.disk.movedAt > stream.DeliveryDeadline
}

// SetFree reports the bytes left on the disk. Catching up takes half of them at a time, and so
// waits for a trim where it would fill the disk. A core with a full disk could not start to make one.
func (n *Node) SetFree(bytes int64) {
	n.disk.roomBytes = (bytes - spareDiskBytes - int64(n.disk.unsyncedBytes)) / 2
}

// LacksRoom reports whether catching up waits for space.
func (n *Node) LacksRoom() bool { return n.disk.roomBytes <= 0 }

// mayPull reports whether the disk takes more of the batches that the core has missed.
func (n *Node) mayPull() bool { return !n.backlogged() && !n.LacksRoom() }

// mayCatchUp is the same for blocks.
func (n *Node) mayCatchUp() bool { return n.mayPull() && n.disk.unsyncedBytes < maxFetchedBytes }

func (n *Node) store(r record.Record, payloadBytes int) {
	n.out.Records = append(n.out.Records, r)
	_, block := r.(record.Block)
	if block {
		n.me.UnsyncedBlocks++
	}
	if n.disk.unsyncedBytes == 0 {
		n.disk.movedAt = n.view.Now
	}
	n.disk.unsynced = append(n.disk.unsynced, write{at: n.now, bytes: payloadBytes + recordCostBytes, block: block})
	n.disk.unsyncedBytes += payloadBytes + recordCostBytes
	n.disk.roomBytes -= int64(payloadBytes)
}

// afterSync runs f once every record stored so far is on disk.
func (n *Node) afterSync(f func()) {
	if len(n.disk.unsynced) == 0 {
		f()
		return
	}
	last := &n.disk.unsynced[len(n.disk.unsynced)-1]
	if earlier := last.then; earlier != nil {
		last.then = func() { earlier(); f() }
	} else {
		last.then = f
	}
}

// Synced reports that the next count records, in the order of Effects.Records,
// are on disk.
func (n *Node) Synced(now time.Duration, count int) {
	n.setTime(now)
	if count == 0 {
		return
	}
	done := n.disk.unsynced[:count]
	n.disk.unsynced, n.disk.synced = n.disk.unsynced[count:], n.disk.synced+count
	n.disk.movedAt = n.view.Now
	// The caller may hold back records that nothing waits for, so those are not timed.
	if i := slices.IndexFunc(done, func(w write) bool { return w.then != nil }); i >= 0 {
		n.observe(Sample{Kind: Sync, Time: now - done[i].at})
	}
	for _, w := range done {
		if n.disk.unsyncedBytes -= w.bytes; w.block {
			n.me.UnsyncedBlocks--
		}
		if w.then != nil {
			w.then()
		}
	}
	clear(done)
}

// storeVoter stores the ballot and the incarnations, and then lets promises
// report them.
func (n *Node) storeVoter() {
	voter := record.Voter{
		Promised: n.me.Ballot, Incarnations: n.me.Incarnations, Spares: n.me.Spares,
		Whole: n.disk.whole, Branch: n.me.Branch,
	}
	n.store(voter, 0)
	n.afterSync(func() {
		n.disk.voter = voter
		n.gossip.due, n.gossip.promiseDue = true, true
	})
}
