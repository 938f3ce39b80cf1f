package fleet

import (
	"slices"
	"sort"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

// The stand-in for agreement, with figures taken from the lab.
const (
	signatureBytes = 100
	// takeover is the gap in the stream when a leader fails.
	takeover = 120 * time.Millisecond
)

// order is the stream that the cores have decided.
type order struct {
	blocks    []decided
	nextIndex uint64
	// trimmed counts the blocks that the cores have given up.
	trimmed uint64
	leader  *node
	// resumesAt is when a takeover ends.
	resumesAt time.Duration
	arrivals  arrivals
	sizes     []int
	gates     gates
	origins   [approaches]int
	// pending are the commands that are in no block. The first so many are open:
	// proposed, in a block that has not ended.
	pending         []command
	open, openBytes int
	// proposing says that the next round is scheduled.
	proposing            bool
	proposedAt, sealedAt time.Duration
	pace
	// flows are the copies of the stream that agreement sends from region to region.
	flows  [][]float64
	unsent [][]unsent
	// majorityQueue is how long queues hold up a commit now.
	majorityQueue time.Duration
}

type decided struct {
	Number, FirstIndex, Count uint64
	Size                      int
	pieces                    gossip.Block
	// saved is what compression has taken off its Size.
	saved int
	// at is when the first core learns of it.
	at time.Duration
	// firstAt and lastAt are when its commands reached the leader.
	firstAt, lastAt time.Duration
	approach        *[approaches]time.Duration
}

// conformCores works out which cores are in touch with a majority, and who leads.
func (f *fleet) conformCores() {
	for _, c := range f.cores {
		reached := 0
		for _, other := range f.cores {
			if f.world.Running(c.ID) && f.world.Running(other.ID) && !f.cut(c, other) && !f.cut(other, c) {
				reached++
			}
		}
		c.live = 2*reached > len(f.cores)
		if !c.live {
			c.core = core{published: c.published, learning: c.learning}
		}
		if c.life != nil {
			c.later(takeover, func(l *life) { l.SetLive(c.clock(), c.onTime()) })
		}
	}
	if i := slices.IndexFunc(f.cores, func(c *node) bool { return c.live }); i >= 0 && (!f.leader.live || f.world.Fsync(f.leader.ID) > takeover) {
		f.leader, f.resumesAt = f.cores[i], f.Now()+takeover
	}
	f.routeAgreement()
	f.spreadDecisions()
}

// dealt returns the next block with its pieces.
func (f *fleet) dealt(block decided) decided {
	body := block.Size - signatureBytes
	layout := stream.NewLayout(f.plan.Grain.PartsOf(body), func(n int) int {
		if n > len(f.blocks) {
			return stream.MaxParts
		}
		return len(f.blocks[len(f.blocks)-n].pieces)
	})
	block.Size = 0
	for part := range layout.Parts {
		from, to := f.plan.Grain.PartRange(body, part)
		bytes := f.compressed(to - from)
		block.pieces = append(block.pieces, gossip.Piece{
			Number: block.Number, FirstIndex: block.FirstIndex, Count: block.Count,
			Part: part, Parts: layout.Parts, Skips: layout.Skips(part), Size: bytes + signatureBytes,
		})
		block.Size += bytes + signatureBytes
		block.saved += to - from - bytes
	}
	return block
}

func (n *node) archive(last uint64) {
	archive := gossip.Archive{First: 1, Last: last, FirstIndex: 1}
	if gone := min(n.fleet.trimmed, last); gone > 0 {
		block := &n.fleet.blocks[gone-1]
		archive.First, archive.FirstIndex = gone+1, block.FirstIndex+block.Count
	}
	n.life.SetArchive(archive)
}

func (n *node) locate(index uint64) uint64 {
	log := n.fleet.blocks[:n.published]
	i := sort.Search(len(log), func(i int) bool { return log[i].FirstIndex+log[i].Count > index })
	if i == len(log) {
		return 0
	}
	return log[i].Number
}

func (f *fleet) tick() {
	f.at(f.Now()+stream.DeliveryDeadline/2, f.tick)
	for _, c := range f.cores {
		if c.onTime() {
			tick := gossip.Tick{Stamp: uint64(f.Now()), Number: c.published, NextIndex: 1}
			if c.published > 0 {
				tick.NextIndex = f.blocks[c.published-1].FirstIndex + f.blocks[c.published-1].Count
			}
			c.input(c.life, func() { c.life.ReceiveTick(c.clock(), tick) })
		}
	}
}
