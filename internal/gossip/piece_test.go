package gossip_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/rigs/forced"
	"tidewater.example/tidewater/internal/stream"
)

// mixedBodies makes a third of the blocks large, with any number of pieces.
func mixedBodies(number uint64) int {
	random := rand.New(rand.NewPCG(number, 1))
	if random.IntN(3) > 0 {
		return 1 + random.IntN(1000)
	}
	return 1 + random.IntN(stream.MaxBodyBytes>>random.IntN(3))
}

func finelyCut(r *rig) { r.grain = stream.FinestGrain }

func TestLargeBlocksArriveWholeFromMemoryAndFromTheLog(t *testing.T) {
	r := newRig(t, 6, withHistory(300), withBodies(mixedBodies), finelyCut)
	for _, n := range r.receivers() {
		n.open(0, firstIndexOf(301))
	}
	// Each block must come by itself, though some lanes get no piece of it.
	for range 100 {
		r.publishEvery(1, 100*time.Millisecond)
		for _, n := range r.receivers() {
			n.expect(0, 301, r.archive.Last)
		}
	}
	if r.source.loads > 0 {
		t.Errorf("the source read its log %d times for the live stream", r.source.loads)
	}
	for first := uint64(1); first < 13; first++ {
		n := r.nodes[1+first%6]
		reader := n.open(1, firstIndexOf(first*first))
		r.timeUntil(func() bool { return reader.reached(400) })
		n.expect(1, first*first, 400)
	}
}

func TestALargeBlockIsSpreadOverAllLanes(t *testing.T) {
	r := newRig(t, 0, withBodies(func(uint64) int { return stream.MaxBodyBytes }), finelyCut)
	var children [gossip.Lanes]*puppet
	for lane := range children {
		children[lane] = r.addPuppet(r.source)
		children[lane].send(&gossip.Subscribe{ID: 1, Lane: lane, From: positionOf(1), Until: 2, Credit: 1 << 30, Limit: time.Hour})
	}
	r.publishEvery(2, time.Second)
	for lane, child := range children {
		if len(child.pieces) != stream.MaxParts/gossip.Lanes {
			t.Errorf("lane %d carried %d pieces of %d", lane, len(child.pieces), stream.MaxParts)
		}
	}
}

func TestAParentStopsAtTheCredit(t *testing.T) {
	r := newRig(t, 0, withHistory(100))
	child := r.addPuppet(r.source)
	child.send(&gossip.Subscribe{ID: 1, From: positionOf(1), Until: 1000, Credit: 3 * blockBytes, Limit: time.Hour})
	if r.run(time.Second); len(child.pieces) != 3 {
		t.Errorf("credit for 3 pieces brought %d", len(child.pieces))
	}
	child.send(&gossip.Credit{ID: 1, Bytes: 5 * blockBytes})
	if r.run(time.Second); len(child.pieces) != 5 {
		t.Errorf("credit for 5 pieces brought %d", len(child.pieces))
	}
}

func TestAPieceThatAParentLeavesOutIsFetchedAgain(t *testing.T) {
	r := newRig(t, 5, withBodies(mixedBodies))
	random := rand.New(rand.NewPCG(1, 2))
	for _, n := range r.receivers() {
		n.open(1, 1)
		// A lost piece that asked for an Ack would upset the count of those, so it is swapped for a stale one.
		n.tamper = func(piece gossip.Piece) gossip.Piece {
			if random.IntN(50) == 0 && piece.Number > 8 {
				return r.block(1)[0]
			}
			return piece
		}
	}
	r.publishEvery(400, 2*blockGap)
	for _, n := range r.receivers() {
		n.tamper = nil
	}
	r.publishEvery(8, time.Second/8)
	for _, n := range r.receivers() {
		if n.expect(1, 1, 408); n.readers[1].longestGap > time.Second {
			t.Errorf("%s waited %v for a block", n.name, n.readers[1].longestGap)
		}
	}
}

func TestAParentThatIgnoresCreditCannotFillTheMemory(t *testing.T) {
	r := newRig(t, 1, withHistory(3000))
	n := r.nodes[1]
	parent := r.addPuppet(n, wholeStream(1))
	stalled := n.open(1, 1)
	stalled.stalled = true
	live := n.open(2, firstIndexOf(3001))
	for number := range r.archive.Last { // 600 MB; the rig checks the memory
		if parent.push(0, r.block(number + 1)[0]); number%10 == 0 {
			r.publish(1)
		}
	}
	parent.node.Close(parent.conn)
	stalled.stalled = false
	n.Wake(1)
	r.timeUntil(func() bool { return stalled.reached(r.archive.Last) && live.reached(r.archive.Last) })
	n.expect(1, 1, r.archive.Last)
	n.expect(2, 3001, r.archive.Last)
}

func TestForgottenPiecesAreFetchedAgain(t *testing.T) {
	r := newRig(t, 4, withBodies(mixedBodies))
	for _, n := range r.receivers() {
		n.open(1, 1).pace = 2 * blockGap
	}
	for round := range 10 {
		r.publish(20)
		for _, n := range r.nodes {
			n.Forget(func(p gossip.Piece) bool { return (int(p.Number)+p.Part)%3 == round%3 })
			n.Forget(func(p gossip.Piece) bool {
				if (int(p.Number)+p.Part)%3 == round%3 {
					t.Fatalf("%s still holds %+v", n.name, p)
				}
				return false
			})
		}
	}
	r.run(5 * time.Second)
	for _, n := range r.receivers() {
		n.expect(1, 1, 200)
	}
}

func TestABlockThatCannotBeReadIsTriedAgain(t *testing.T) {
	r := newRig(t, 1, withHistory(100))
	n := r.nodes[1]
	r.unreadable = func(number uint64) bool { return number == 50 }
	n.open(1, 1)
	r.run(5 * time.Second)
	if n.expect(1, 1, 49); r.source.loads > 300 {
		t.Errorf("the source read its log %d times", r.source.loads)
	}
	r.unreadable = func(uint64) bool { return false }
	r.run(time.Second)
	n.expect(1, 1, 100)
}

func TestRunsTravelBesideTheStream(t *testing.T) {
	const first = gossip.FirstRunNumber + 5<<15
	for _, count := range []uint64{1, 3, 4, 9, 700} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			r := newRig(t, 8)
			for _, n := range r.receivers() {
				n.open(1, 1)
			}
			r.publish(10)
			for _, n := range r.receivers() {
				n.openRun(2, first, count)
			}
			r.publish(500)
			r.run(time.Second)
			for _, n := range r.receivers() {
				n.expect(2, first, first+count-1)
				if n.expect(1, 1, 510); n.readers[1].longestGap > 500*time.Millisecond {
					t.Errorf("%s waited %v for a block of the stream", n.name, n.readers[1].longestGap)
				}
			}
		})
	}
}

func TestRunsThatOverlapEachGetTheirOwnBlocks(t *testing.T) {
	const first = gossip.FirstRunNumber
	r := newRig(t, 1)
	n := r.nodes[1]
	n.openRun(1, first, 10)
	n.openRun(2, first, 30)
	n.openRun(3, first+5, 50)
	r.run(time.Second)
	n.expect(1, first, first+9)
	n.expect(2, first, first+29)
	n.expect(3, first+5, first+54)
}

func TestAReaderOfTheStreamIsNeverGivenARun(t *testing.T) {
	r := newRig(t, 1)
	n := r.nodes[1]
	n.openRun(1, gossip.FirstRunNumber, 5)
	r.run(time.Second)
	reader := n.open(2, gossip.FirstRunNumber) // the FirstIndex of a run's block is its number
	if r.run(time.Second); len(reader.numbers) > 0 {
		t.Errorf("it got %v", reader.numbers)
	}
}

func TestANodeThatOnlyAdvertisesIsPulledFrom(t *testing.T) {
	r := newRig(t, 6, withHistory(100), withBodies(mixedBodies), func(r *rig) { r.settings.Mode = forced.AllLazy })
	for _, n := range r.receivers() {
		n.open(1, 1)
	}
	r.run(3 * time.Second)
	before := r.total()
	r.publishEvery(50, 10*blockGap)
	for _, n := range r.receivers() {
		n.expect(1, 1, 150)
	}
	if pulls := r.total().PullsSent - before.PullsSent; pulls < 6*50 {
		t.Errorf("6 receivers got 50 blocks with %d pulls", pulls)
	}
}

func TestANodeThatFloodsCostsOnlyCopies(t *testing.T) {
	r := newRig(t, 6, withHistory(100), withBodies(mixedBodies), func(r *rig) { r.settings.Mode = forced.AllEager })
	for _, n := range r.receivers() {
		n.open(1, 1)
	}
	r.publish(200)
	r.run(time.Second)
	for _, n := range r.receivers() {
		n.expect(1, 1, 300)
	}
	if sum := r.total(); sum.DuplicateBytes < sum.BytesIn/2 {
		t.Errorf("%+v", sum)
	}
}

// Each slow neighbor promises the next piece soon, and costs less than a source.
func TestSlowReadersOfARunHoldUpNoNeighbor(t *testing.T) {
	const first, count = gossip.FirstRunNumber, 150
	r := newRig(t, 5)
	for _, n := range r.receivers()[1:] {
		n.openRun(1, first, count).pace = 2 * time.Second
	}
	r.run(3 * time.Second)
	reader := r.nodes[1].openRun(1, first, count)
	took := r.timeUntil(func() bool { return reader.reached(first + count - 1) })
	if took > 15*time.Second {
		t.Errorf("the run took %v", took)
	}
}
