package paxos

// Each core tells the holes of its log in its status, and fills them from the cores that copies.go names.
//
// One cursor fetches all blocks: see transfer.go. Whenever it is not needed at the log's end, it is put on a hole.

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// maxToldHoles bounds a status. A core with more tells some in each, and the others put those together.
	maxToldHoles = 128
	// A fill has so much on its way, and is stored in runs of so much.
	fillWindowBytes, fillRunBytes = 1 << 20, 8 << 20
	// A core that sends nothing for this long is passed over. That doubles each time.
	fillPatience, mostFillDoublings = stream.DeliveryDeadline / 8, 3
)

// filling is the cursor's work on a hole.
type filling struct {
	// look is Config.Holes, and holes its latest answer. rebases counts those on their way to the log, which may add one.
	look    func() record.Holes
	holes   record.Holes
	rebases int
	roll    rollCall
	// doubts is Config.Doubts, and doubtful its answer for holes.
	doubts   func() bool
	doubtful bool

	// source, if any, is asked for the blocks from next to before until. run has those that it has sent.
	source      Set
	next, until uint64
	run         []stream.Block
	runBytes    int
	// progressAt is when a source was last looked for, or sent a block.
	progressAt time.Duration
	// storing is true from an Effects.Fill until Filled.
	storing bool
	// failures counts the sources that have timed out in a row, and failed has those of this round. Each round takes another hole.
	failures, round int
	failed          Set
}

// limitHoles leaves a status with one page of its holes. A peer may get only every nth status, so the pages follow no cycle.
func (s *Status) limitHoles() {
	all := s.Holes
	if len(all) <= maxToldHoles {
		return
	}
	pages := uint64(len(all)-1)/maxToldHoles + 1
	page := rand.NewPCG(uint64(s.Run), s.Seq).Uint64() % pages
	first := min(int(page)*maxToldHoles, len(all)-maxToldHoles)
	next := first + maxToldHoles
	s.Holes, s.HolesIn = all[first:next], record.Hole{Next: math.MaxUint64}
	if first > 0 {
		s.HolesIn.First = all[first-1].Next
	}
	if next < len(all) {
		s.HolesIn.Next = all[next].First
	}
}

// holesAfter returns all that is known of the sender's holes, given what was known before. Only their blocks count.
func (s *Status) holesAfter(known *Status) record.Holes {
	if s.HolesIn.Next == 0 || s.Run != known.Run {
		return s.Holes
	}
	return known.Holes.Replace(s.HolesIn, s.Holes)
}

// Filled reports that the caller is done with an Effects.Fill, whether it could store that or not.
func (n *Node) Filled() { n.filling.storing = false }

// fillHoles gathers the blocks that have come for a hole, and hands them out when their run ends.
func (n *Node) fillHoles() {
	f := &n.filling
	if f.source == 0 {
		n.chooseHole()
		return
	}
	for f.next < f.until {
		block, held := n.transfer.take(f.next)
		if !held {
			break
		}
		f.run, f.runBytes = append(f.run, block), f.runBytes+blockCost(block)
		f.next, f.progressAt = f.next+1, n.now
	}
	switch {
	case f.next == f.until || f.runBytes >= fillRunBytes:
		f.failures, f.failed = 0, 0
	case n.due(f.progressAt, fillPatience<<min(f.failures, mostFillDoublings)):
		f.failures, f.failed = f.failures+1, f.failed|f.source
	case !n.Transferring() && n.view.copiesOf(oneBlock(f.next)).held&f.source != 0:
		return
	}
	assert.That(!f.storing, "one fill is stored at a time")
	n.out.Fill, f.storing = f.run, len(f.run) > 0
	n.disk.roomBytes -= int64(f.runBytes)
	f.source, f.until, f.run, f.runBytes = 0, 0, nil, 0
}

func oneBlock(number uint64) record.Hole { return record.Hole{First: number, Next: number + 1} }

// chooseHole picks a hole that a core in reach offers, and has the policy pick the core.
func (n *Node) chooseHole() {
	f, v := &n.filling, &n.view
	fits := n.disk.roomBytes >= fillRunBytes // A fill that took the last of the disk would fail the next vote.
	if len(f.holes) == 0 || !fits || f.storing || n.Transferring() || !n.due(f.progressAt, n.planEvery()) {
		return
	}
	f.progressAt = n.now
	sources := func(hole record.Hole) Set { return v.copiesOf(hole).held & v.Reachable }
	offered := slices.DeleteFunc(slices.Clone(f.holes), func(hole record.Hole) bool { return sources(hole) == 0 })
	if len(offered) == 0 {
		return
	}
	if sources(offered[f.round%len(offered)])&^f.failed == 0 {
		f.round, f.failed = f.round+1, 0
	}
	hole := offered[f.round%len(offered)]
	holders := sources(hole) &^ f.failed
	source, _ := n.policy.Pull(v, Lack{Holders: holders})
	if holders.Has(source) {
		f.source = Only(source)
		f.next, f.until = v.Peers[source].offer(hole)
	}
}
