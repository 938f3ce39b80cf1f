package spread_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/flow"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/spread"
	"tidewater.example/tidewater/internal/stream"
)

// path is the way to one child, for which the parent has no end of pieces.
type path struct {
	policy *spread.Policy
	view   gossip.View
	child  gossip.Peer
	// waited is how long each piece has been at the parent.
	waited  time.Duration
	urgency gossip.Urgency
	// freeAt is when the bottleneck has passed on all that was sent.
	freeAt time.Duration
	// underWay holds the pieces that await their acknowledgments.
	underWay []sent
}

type sent struct {
	ackedAt time.Duration
	gossip.Delivery
}

const pieceBytes = 32 << 10

func newPath(roundTrip, waited time.Duration) *path {
	p := &path{policy: spread.New(), view: gossip.View{Now: time.Hour}, waited: waited}
	p.child.Distance, p.child.Children = roundTrip, 1
	return p
}

// run sends through a bottleneck of so many bytes a second. It returns the share
// of that which was used, and the mean queue, both in the second half of the time.
func (p *path) run(rate float64, d time.Duration) (used float64, queue time.Duration) {
	need, pieces := gossip.Need{Subscribed: true, Waited: p.waited}, 0
	v, child := &p.view, &p.child
	for end := v.Now + d; v.Now < end; v.Now += time.Millisecond / 4 {
		for ; len(p.underWay) > 0 && p.underWay[0].ackedAt <= v.Now; p.underWay = slices.Delete(p.underWay, 0, 1) {
			child.UnackedBytes, child.UnackedPieces = child.UnackedBytes-pieceBytes, child.UnackedPieces-1
			if p.policy.Acked(v, child, p.underWay[0].Delivery); v.Now > end-d/2 {
				pieces, queue = pieces+1, queue+p.underWay[0].Queue
			}
		}
		for child.UnackedBytes < gossip.MaxUnackedBytes && p.policy.Push(v, child, need) {
			child.UnackedBytes, child.UnackedPieces = child.UnackedBytes+pieceBytes, child.UnackedPieces+1
			p.freeAt = max(p.freeAt, v.Now) + time.Duration(pieceBytes/rate*float64(time.Second))
			sample := flow.Sample{FlightBytes: child.UnackedBytes, Queue: p.freeAt - v.Now, RoundTrip: child.Distance}
			p.underWay = append(p.underWay, sent{p.freeAt + child.Distance, gossip.Delivery{Sample: sample, Need: need, Urgency: p.urgency, Bytes: pieceBytes, LastBytes: pieceBytes}})
		}
	}
	return float64(pieces) * pieceBytes / rate / (d / 2).Seconds(), queue / time.Duration(max(pieces, 1))
}

// The waits of pieces for a child that is a little late, and for one that reads history.
const late, history = stream.DeliveryDeadline / 2, 10 * stream.DeliveryDeadline

func TestTheWindowFillsAnyPathAndKeepsItsQueueShort(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 30 * time.Millisecond, 300 * time.Millisecond} {
		for _, rate := range []float64{1e6, 1e7} {
			for _, waited := range []time.Duration{late, history} {
				if used, queue := newPath(roundTrip, waited).run(rate, 20*time.Second); used < 0.9 || queue > stream.DeliveryDeadline/20 {
					t.Errorf("at %v, %.0f bytes a second and a wait of %v: %.0f%% is used, with a queue of %v", roundTrip, rate, waited, 100*used, queue)
				}
			}
		}
	}
}

func TestTheWindowFollowsAPathThatNarrowsAndWidens(t *testing.T) {
	p := newPath(30*time.Millisecond, late)
	for _, rate := range []float64{2e7, 2e6, 5e7} {
		if used, queue := p.run(rate, 4*time.Second); used < 0.9 || queue > stream.DeliveryDeadline/20 {
			t.Errorf("at %.0f bytes a second, %.0f%% is used, with a queue of %v", rate, 100*used, queue)
		}
	}
}

func TestHistoryCausesLessOfAQueueThanTheStream(t *testing.T) {
	_, ofStream := newPath(30*time.Millisecond, late).run(2e7, 10*time.Second)
	if _, ofHistory := newPath(30*time.Millisecond, history).run(2e7, 10*time.Second); ofHistory >= ofStream {
		t.Errorf("history causes %v, and the stream %v", ofHistory, ofStream)
	}
}

func TestTheLaneThatALateReaderWaitsForGoesFirst(t *testing.T) {
	queueOf := func(waited, lead time.Duration) time.Duration {
		p := newPath(10*time.Millisecond, waited)
		p.urgency = gossip.Urgency{Lag: waited + lead, Lead: lead}
		_, queue := p.run(1e7, 10*time.Second)
		return queue
	}
	const lag = stream.DeliveryDeadline * 5 / 4
	slowest, ahead, another := queueOf(lag, 0), queueOf(lag-time.Second, time.Second), queueOf(lag/10, 0)
	if slowest <= another || another <= ahead {
		t.Errorf("the slowest lane causes %v, one ahead of it %v, and a reader on time %v", slowest, ahead, another)
	}
}

func TestABurstOfNewPiecesNeedNotWaitForTheWindowToGrow(t *testing.T) {
	p := newPath(300*time.Millisecond, 0)
	if p.run(1e8, time.Millisecond); p.child.UnackedBytes < stream.MaxCommandBytes {
		t.Errorf("%d bytes went at once", p.child.UnackedBytes)
	}
}

func TestAPieceAlwaysGoesToAChildWithNothingUnderWayAndNeverToAnybodyElse(t *testing.T) {
	p := newPath(time.Millisecond, history)
	if p.policy.Push(&p.view, &p.child, gossip.Need{}) {
		t.Error("a piece was pushed unasked")
	}
	if used, _ := p.run(pieceBytes/2, 2*time.Minute); used < 0.9 {
		t.Errorf("%.0f%% is used of a line on which a piece takes 2 s", 100*used)
	}
}

func TestHistoryRestsOnlyForAQueueOnALinkBetweenZones(t *testing.T) {
	const trip, queue = 40 * time.Millisecond, 45 * time.Millisecond // as long as after a lost packet
	for name, c := range map[string]struct {
		far, rests bool
		shared     time.Duration
	}{
		"between zones":       {far: true, rests: true},
		"in a zone":           {},
		"in the child's line": {far: true, shared: queue / 2},
	} {
		p := newPath(trip, time.Minute)
		p.child.Far = c.far
		p.policy.Acked(&p.view, &p.child, gossip.Delivery{
			Sample: flow.Sample{FlightBytes: pieceBytes, Queue: queue, RoundTrip: trip},
			Need:   gossip.Need{Subscribed: true, Waited: p.waited}, LastBytes: pieceBytes, Shared: c.shared,
		})
		if (p.child.Rest > trip) != c.rests {
			t.Errorf("%s: it rests for %v", name, p.child.Rest)
		}
	}
}

func TestAChildWhoseAcksWaitOnItsJammedUplinkIsStillFed(t *testing.T) {
	const streamRate, wait = 4e6, 500 * time.Millisecond
	r := newRelay(streamRate)
	r.run(typicalUplink, time.Second)
	child := r.view.Peers[0]
	child.Children, child.UnackedPieces, child.UnackedBytes = 1, 20, streamRate/gossip.Lanes/4
	for _, queue := range []time.Duration{0, wait} {
		if pushes := r.policy.Push(&r.view, child, gossip.Need{Subscribed: true, Waited: wait, AckQueue: queue}); pushes != (queue > 0) {
			t.Errorf("while Acks wait %v, it pushes: %v", queue, pushes)
		}
	}
}
