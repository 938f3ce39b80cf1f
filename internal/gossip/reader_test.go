package gossip_test

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
)

func TestReadersStartAtAnyIndex(t *testing.T) {
	r := newRig(t, 3)
	r.publish(600) // more than anybody keeps in memory
	late := r.add()
	starts := []uint64{1, 47, 3001, 5995, 6001, 6035}
	for id, index := range starts {
		late.open(gossip.Reader(id), index)
	}
	r.run(time.Second)
	r.publish(10)
	r.run(10 * time.Second)
	for id, index := range starts {
		late.expect(gossip.Reader(id), (index-1)/blockCommands+1, 610)
	}
}

func TestAReaderFindsItsPlaceInAnIdleStream(t *testing.T) {
	r := newRig(t, 2)
	r.publish(8)
	late := r.add()
	late.open(1, 35)
	r.run(3 * time.Second)
	late.expect(1, 4, 8)
}

func TestAWrongHintCannotMisplaceAReader(t *testing.T) {
	const trimmed, past = 2, 601
	for _, hint := range []uint64{trimmed, 20, 300, 599, past, gossip.FirstRunNumber} {
		t.Run(fmt.Sprint(hint), func(t *testing.T) {
			r := newRig(t, 2, withHistory(600))
			r.trim(10)
			n := r.nodes[1]
			n.open(1, 1001)
			n.hear(r.nodes[2], &gossip.Found{Index: 1001, Number: hint})
			r.run(10 * time.Second)
			n.expect(1, 101, 600)
		})
	}
}

func TestANeighborThatKeepsSendingWrongHintsDoesNotHoldAReaderUp(t *testing.T) {
	r := newRig(t, 1, withHistory(600))
	n := r.nodes[1]
	liar := r.addPuppet(n)
	n.open(1, 1001)
	for range 5000 {
		liar.send(&gossip.Found{Index: 1001, Number: 300})
		r.run(time.Millisecond)
	}
	n.expect(1, 101, 600)
}

func TestATrimmedIndexIsAnErrorThatNamesTheOldest(t *testing.T) {
	r := newRig(t, 2, withHistory(59))
	r.trim(50)
	r.publish(1)
	n := r.nodes[1]
	for id, index := range []uint64{1, 490, 491} {
		n.open(gossip.Reader(id), index)
	}
	r.run(4 * time.Second)
	for id := range gossip.Reader(2) {
		got := n.readers[id]
		if trimmed, ok := errors.AsType[*gossip.TrimmedError](got.err); !ok || trimmed.Oldest != 491 || len(got.numbers) > 0 {
			t.Errorf("reader %d got %v and %v", id, got.numbers, got.err)
		}
	}
	n.expect(2, 50, 60)
}

func TestAReaderThatTheTrimOvertakesIsToldSo(t *testing.T) {
	r := newRig(t, 2, withHistory(2000))
	reader := r.nodes[1].open(1, 1)
	reader.pace = blockGap
	r.run(time.Second)
	r.trim(1500)
	r.timeUntil(func() bool { return reader.err != nil })
	if trimmed, ok := errors.AsType[*gossip.TrimmedError](reader.err); !ok || trimmed.Oldest != firstIndexOf(1500) {
		t.Errorf("the reader got %v", reader.err)
	}
}

func TestAReaderThatTakesNothingCostsNoMemoryAndHoldsUpNobody(t *testing.T) {
	r := newRig(t, 6)
	for _, n := range r.receivers() {
		n.open(0, 1).stalled = true
	}
	reader := r.nodes[6].open(1, 1)
	r.publish(1600) // the rig checks the memory
	if r.nodes[6].expect(1, 1, 1600); reader.longestGap > 500*time.Millisecond {
		t.Errorf("the reader waited %v for a block", reader.longestGap)
	}
	for _, n := range r.receivers() {
		if !n.report().Connected {
			t.Errorf("%s is not fed", n.name)
		}
		n.readers[0].stalled = false
		n.Wake(0)
	}
	r.run(10 * time.Second)
	for _, n := range r.receivers() {
		n.expect(0, 1, 1600)
	}
}

func TestReadersDoNotSlowEachOther(t *testing.T) {
	const blocks = 1000
	// took returns how long a reader takes for all the history, beside others at as many places.
	took := func(others uint64, pace time.Duration) time.Duration {
		r := newRig(t, 1, withHistory(20*blocks))
		n := r.nodes[1]
		for i := range others {
			n.open(gossip.Reader(1+i), firstIndexOf(1+i*(19*blocks/others))).pace = pace
		}
		r.run(3 * time.Second)
		reader := n.open(0, 1)
		return r.timeUntil(func() bool { return reader.reached(blocks) })
	}
	alone := took(0, 0)
	for _, others := range []uint64{16, 100} {
		for _, pace := range []time.Duration{time.Hour, time.Second / 2} {
			if beside := took(others, pace); beside > 2*alone+time.Second/2 {
				t.Errorf("it took %v alone, and %v beside %d readers that take %v for a block", alone, beside, others, pace)
			}
		}
	}
}

func TestReadersAtManyPlacesAllGoOnAndLeaveTheLiveOneAlone(t *testing.T) {
	for _, places := range []uint64{8, 50} {
		t.Run(fmt.Sprint(places), func(t *testing.T) {
			const apart, seconds = 2000, 10
			r := newRig(t, 2, withHistory(places*apart))
			n := r.nodes[1]
			live := n.open(0, firstIndexOf(r.archive.Last+1))
			for i := range places {
				n.open(gossip.Reader(1+i), firstIndexOf(1+i*apart)).pace = 10 * blockGap
			}
			r.publish(100 * seconds)
			if n.expect(0, places*apart+1, r.archive.Last); live.longestGap > 200*time.Millisecond {
				t.Errorf("the live reader waited %v for a block", live.longestGap)
			}
			for i := range places {
				got := uint64(len(n.readers[gossip.Reader(1+i)].numbers))
				if n.expect(gossip.Reader(1+i), 1+i*apart, i*apart+got); got < 10*seconds*3/4 {
					t.Errorf("reader %d got %d blocks of the %d that it could take", 1+i, got, 10*seconds)
				}
			}
			if c := n.Counters(); c.DuplicateBytes > c.BytesIn/10 {
				t.Errorf("%+v", c)
			}
		})
	}
}

func TestASlowReaderFallsBehindAQuickOneAndMissesNothing(t *testing.T) {
	r := newRig(t, 2)
	n := r.nodes[1]
	quick, slow := n.open(1, 1), n.open(2, 1)
	slow.pace = 3 * blockGap
	r.publish(1500)
	if n.expect(1, 1, 1500); quick.longestGap > 200*time.Millisecond {
		t.Errorf("the quick reader waited %v for a block", quick.longestGap)
	}
	r.run(33 * time.Second)
	n.expect(2, 1, 1500)
}

func TestReadersThatMeetShareOneCopy(t *testing.T) {
	r := newRig(t, 1, withHistory(1000))
	n := r.nodes[1]
	n.open(1, firstIndexOf(1001))
	n.open(2, 1)
	n.open(3, firstIndexOf(500))
	r.publish(500)
	before := n.Counters().BytesIn
	r.publish(100)
	if got := n.Counters().BytesIn - before; got != 100*blockBytes {
		t.Errorf("it took in %d bytes for 100 blocks of %d", got, blockBytes)
	}
	if i := slices.IndexFunc(r.source.Peers, func(p *gossip.Peer) bool { return p.Address == n.name }); r.source.Peers[i].Children != gossip.Lanes {
		t.Errorf("it has %d subscriptions", r.source.Peers[i].Children)
	}
	n.expect(1, 1001, 1600)
	n.expect(2, 1, 1600)
	n.expect(3, 500, 1600)
}

func TestANodeKeepsItsParentsThroughASuddenLoad(t *testing.T) {
	r := newRig(t, 1)
	n := r.nodes[1]
	reader := n.open(1, 1)
	r.run(time.Second)
	reader.stalled = true
	r.publishEvery(250, 4*time.Millisecond) // a second at 50 MB/s
	if got := n.Counters().BytesIn; got != 250*blockBytes {
		t.Errorf("with its reader one second behind, it took in %d blocks of 250", got/blockBytes)
	}
}

func TestATickAfterALongAbsenceCostsNoMemoryForEachMissedBlock(t *testing.T) {
	r := newRig(t, 1)
	n := r.nodes[1]
	r.publish(50)
	r.archive.Last += 1_000_000
	r.source.SetArchive(r.archive)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	r.run(4 * time.Second)
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 16<<20 {
		t.Errorf("it took %d MiB", (after.TotalAlloc-before.TotalAlloc)>>20)
	}
	// With no reader, it has no use for what it missed.
	bytes := n.Counters().BytesIn
	if r.publish(10); n.Counters().BytesIn != bytes+10*blockBytes {
		t.Errorf("it took in %d blocks while the stream went on by 10", (n.Counters().BytesIn-bytes)/blockBytes)
	}
}

// missAll has a receiver miss a long run of blocks, after which the stream rests.
// Its reader is closed before it has made that up.
func missAll(t *testing.T) (*rig, *rigNode) {
	r := newRig(t, 1)
	n := r.nodes[1]
	n.open(1, 1)
	r.publish(10)
	link, _ := n.neighbor(r.source)
	n.gone = true
	r.source.Closed(r.Now(), link.Conn)
	r.publish(600)
	n.gone = false
	n.Closed(r.Now(), link.Conn)
	n.CloseReader(1)
	return r, n
}

func TestAReaderThatComesBackAfterAPauseIsFedInAnIdleStream(t *testing.T) {
	for _, index := range []uint64{101, 5000} {
		r, n := missAll(t)
		n.open(2, index)
		r.run(5 * time.Second)
		n.expect(2, (index-1)/blockCommands+1, 610)
	}
}

func TestAReceiverThatMissedAFullyTrimmedStreamSaysSoAndGoesOn(t *testing.T) {
	r, n := missAll(t)
	r.source.Forget(func(gossip.Piece) bool { return true })
	r.trim(611)
	n.open(2, 101)
	r.run(5 * time.Second)
	if trimmed, ok := errors.AsType[*gossip.TrimmedError](n.readers[2].err); !ok || trimmed.Oldest != 6101 {
		t.Errorf("the reader got %v", n.readers[2].err)
	}
	n.open(2, 6101)
	r.publish(5)
	r.run(time.Second)
	n.expect(2, 611, 615)
}

func TestTwoMegabytesOfTinyBlocksCrossALongLinkInThreeSeconds(t *testing.T) {
	const bytes = 200
	r := newRig(t, 1, withHistory(2e6/bytes), withBodies(func(uint64) int { return bytes }), func(r *rig) { r.delay = 100 * time.Millisecond })
	reader := r.nodes[1].open(1, 1)
	if took := r.timeUntil(func() bool { return reader.reached(r.archive.Last) }); took > 3*time.Second {
		t.Errorf("they took %v", took)
	}
	r.nodes[1].expect(1, 1, r.archive.Last)
}

func TestSlowReadersOfHistoryHoldUpNoNeighbor(t *testing.T) {
	r := newRig(t, 5, withHistory(1000))
	for _, n := range r.receivers()[1:] {
		n.open(1, 1).pace = 2 * time.Second
	}
	r.run(3 * time.Second)
	reader := r.nodes[1].open(1, 1)
	took := r.timeUntil(func() bool { return reader.reached(1000) })
	if took > 5*time.Second {
		t.Errorf("it took %v", took)
	}
}
