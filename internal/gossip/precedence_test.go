package gossip_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

// largeUpTo gives the sizes of a stream that is thin after a block.
func largeUpTo(last uint64) func(uint64) int {
	return func(number uint64) int {
		if number <= last {
			return blockBytes
		}
		return 200
	}
}

// shareALine has a depot follow a thin stream while a second reader fetches a run, or old blocks. It returns an
// error if the first reader is late.
func shareALine(t *testing.T, mbit int, run bool, options ...func(*rig)) error {
	const history, seconds = 10_000, 20
	r := newRig(t, 1, append(options, withHistory(history), withBodies(largeUpTo(history)))...)
	r.source.uplink = mbit * 1e6 / 8
	depot := r.nodes[1]
	live := depot.open(1, firstIndexOf(history+1))
	r.publish(500)
	var second *rigReader
	if run {
		second = depot.openRun(2, gossip.FirstRunNumber, history)
	} else {
		second = depot.open(2, 1)
	}
	var lag time.Duration
	for range seconds * time.Second / blockGap {
		r.publish(1)
		lag = max(lag, time.Duration(int(r.archive.Last-history)-len(live.numbers))*blockGap)
	}
	share := 100 * len(second.numbers) * blockBytes / (seconds * r.source.uplink)
	t.Logf("the live reader waited up to %v, and the other got %d%% of the line", lag, share)
	if share < 50 {
		t.Error("the line is mostly idle")
	}
	if lag > stream.DeliveryDeadline {
		return fmt.Errorf("the live reader waited %v", lag)
	}
	return nil
}

func TestTheLiveStreamGoesBeforeADepotsOtherReaders(t *testing.T) {
	for _, mbit := range []int{1, 2, 3, 5, 10, 30, 100} {
		for name, run := range map[string]bool{"a snapshot": true, "old log": false} {
			t.Run(fmt.Sprint(name, " on ", mbit), func(t *testing.T) {
				if err := shareALine(t, mbit, run); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

func TestALiveStreamThatIsFarBehindStillGoesFirst(t *testing.T) {
	const uplink, seconds, pieceBytes = 1e6, 10, 2000
	r := newRig(t, 1, withBodies(func(uint64) int { return pieceBytes }))
	r.source.uplink = uplink
	live := r.nodes[1].open(1, 1)
	r.publish(100)
	run := r.nodes[1].openRun(2, gossip.FirstRunNumber, 1000)
	r.publish(200)
	r.publishEvery(seconds*uplink/pieceBytes, 0)
	if took := r.timeUntil(func() bool { return live.reached(r.archive.Last) }); took > (seconds+1)*time.Second {
		t.Errorf("a burst of %d s of the line took %v", seconds, took)
	}
	before := len(run.numbers)
	if r.run(seconds * time.Second); (len(run.numbers)-before)*blockBytes < seconds*uplink/2 {
		t.Errorf("afterwards, the run got only %d blocks", len(run.numbers)-before)
	}
}

// A quiet stream counts as 50 blocks a second.
func TestANewReaderBesideASnapshotIsLiveIfItStartsLessThanFourSecondsBack(t *testing.T) {
	for behind, bulk := range map[uint64]bool{199: false, 200: true} {
		r := newRig(t, 0)
		r.source.gone = true
		n := r.add()
		asked, ranks := 0, map[gossip.ID]bool{}
		r.addPuppet(n, wholeStream(1)).onMessage = func(message gossip.Message) {
			if rank, ok := message.(*gossip.Rank); ok {
				ranks[rank.ID] = rank.Bulk
			}
			if s, ok := message.(*gossip.Subscribe); ok {
				if asked++; ranks[s.ID] != bulk {
					t.Fatalf("%d blocks behind, it asks for %+v", behind, s)
				}
			}
		}
		n.ReceiveTick(r.Now(), gossip.Tick{Stamp: 1, Number: 1 + behind, NextIndex: firstIndexOf(2 + behind)})
		n.openRun(1, gossip.FirstRunNumber, 1)
		n.open(2, 1)
		r.timeUntil(func() bool { return asked > 0 })
	}
}

func TestANodeWhoseLiveStreamIsHeldBackSaysSoToItsOtherParents(t *testing.T) {
	s := newStage(t, 0)
	s.node.openRun(2, gossip.FirstRunNumber, 1)
	other, crowded := s.addPuppet(s.node), false
	other.onMessage = func(message gossip.Message) {
		if _, ok := message.(*gossip.Crowded); ok {
			crowded = true
		}
	}
	for _, queue := range []time.Duration{0, 300 * time.Millisecond} {
		s.slower = map[gossip.Conn]time.Duration{s.parent.conn: queue}
		s.flow(time.Second)
		s.node.ReceiveSlice(s.Now(), other.conn, gossip.Envelope{Sent: s.Now() - queue, Timed: true}, 1)
		if s.flow(blockGap); crowded != (queue > 0) {
			t.Errorf("with a queue of %v, crowded is %v", queue, crowded)
		}
	}
}

func TestBulkPausesWhileItsChildIsCrowded(t *testing.T) {
	r := newRig(t, 0, withHistory(10_000))
	r.source.uplink = 2 << 20
	child := r.addPuppet(r.source)
	child.send(&gossip.Rank{ID: 1, Bulk: true})
	child.send(&gossip.Subscribe{ID: 1, From: positionOf(1), Until: 1 << 58, Credit: 1 << 60, Limit: time.Hour})
	for _, child.crowded = range []bool{false, true, false} {
		r.run(4 * time.Second) // for what is under way
		child.pieces = nil
		r.run(2 * time.Second)
		if paused := len(child.pieces)*blockBytes < r.source.uplink; paused != child.crowded {
			t.Errorf("crowded is %v, and it got %d pieces", child.crowded, len(child.pieces))
		}
	}
}

// The first track also gives the adverts, from which its children learn that a piece is overdue.
func TestARelayThatLoadsASnapshotTellsOfItsLiveStreamFirst(t *testing.T) {
	r := newRig(t, 1)
	n := r.nodes[1]
	n.open(1, 1)
	n.openRun(2, gossip.FirstRunNumber, 1000).pace = time.Second
	r.publish(100)
	var offers []gossip.Offer
	child := r.addPuppet(n)
	child.onMessage = func(message gossip.Message) {
		if status, ok := message.(*gossip.Status); ok {
			offers = status.Offers
		}
	}
	child.subscribe(1, r.archive.Last)
	if r.run(blockGap); len(offers) != 2 || numberAt(offers[0][0].Next) != r.archive.Last+1 {
		t.Errorf("it offers %+v", offers)
	}
}

func TestALiveReaderThatStartsWhileOldLogCrawlsIsOnTime(t *testing.T) {
	const history = 10_000
	r := newRig(t, 1, withHistory(history), withBodies(largeUpTo(history)))
	r.source.uplink = 2e6 / 8
	r.nodes[1].open(1, 1)
	r.publish(2000)
	live := r.nodes[1].open(2, r.firstIndex(r.archive.Last+1))
	if r.publish(500); !live.reached(r.archive.Last-200) || live.longestGap > stream.DeliveryDeadline {
		t.Errorf("it got %d blocks, and waited %v for one", len(live.numbers), live.longestGap)
	}
}

func TestTheLiveStreamGoesFirstOnAThinAndLongLine(t *testing.T) {
	for _, mbit := range []int{1, 3, 10} {
		for name, run := range map[string]bool{"a snapshot": true, "old log": false} {
			t.Run(fmt.Sprint(name, " on ", mbit), func(t *testing.T) {
				if err := shareALine(t, mbit, run, func(r *rig) { r.delay = 75 * time.Millisecond }); err != nil {
					t.Error(err)
				}
			})
		}
	}
}
