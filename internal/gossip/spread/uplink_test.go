package spread_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/flow"
	"tidewater.example/tidewater/internal/gossip"
)

func (r *relay) capacity() float64 { return float64(r.tuning.Capacity) }

func TestTheUplinkEstimateFallsAndRisesWithTheLine(t *testing.T) {
	for seed := range uint64(10) {
		r := newRelay(1e7)
		r.random = rand.New(rand.NewPCG(seed, 0))
		for _, times := range []float64{1, 0.05, 1, 0.4, 5, 1} {
			if r.run(times*typicalUplink, 30*time.Second); !about(r.capacity(), times*typicalUplink) {
				t.Errorf("seed %d: it takes %.0f bytes a second for %.0f", seed, times*typicalUplink, r.capacity())
			}
		}
	}
}

// Fillers are rare at night, so it would otherwise refuse children for long at dawn.
func TestAnUplinkThatSeemsTooNarrowIsTimedAgainSoon(t *testing.T) {
	const streamRate = 1e6
	r := newRelay(streamRate)
	r.view.IntakeRate, r.view.Load = streamRate/100, 100*gossip.Lanes
	r.run(streamRate/2, 5*time.Second)
	if r.run(typicalUplink, 3*time.Second); !about(r.capacity(), typicalUplink) {
		t.Errorf("it still takes its uplink for %.0f bytes a second", r.capacity())
	}
}

func TestOneTrainThatSeemedToTakeNoTimeIsUndoneByTheNext(t *testing.T) {
	const thin = 15e3
	r := newRelay(1e4)
	r.run(thin, time.Second)
	for _, took := range []time.Duration{0, time.Second / 10} {
		r.policy.Acked(&r.view, r.view.Peers[0], gossip.Delivery{Took: took, Ahead: r.alone(thin / 10)})
		r.tuning = r.policy.Tune(&r.view)
	}
	if !about(r.capacity(), thin) {
		t.Errorf("it takes its uplink for %.0f bytes a second", r.capacity())
	}
}

// feed has each of some children acknowledge a piece, every 50 ms, that came at a rate of its own.
func (r *relay) feed(d, waited time.Duration, rates ...float64) {
	const bytes = 128 << 10
	for end := r.view.Now + d; r.view.Now < end; r.view.Now += 50 * time.Millisecond {
		for i, rate := range rates {
			child := r.view.Peers[i]
			child.Name = gossip.Name(1 + i)
			took := time.Duration(bytes / rate * float64(time.Second))
			r.policy.Acked(&r.view, child, gossip.Delivery{Need: gossip.Need{Subscribed: true, Waited: waited}, Took: took, Shared: r.shared, Ahead: r.alone(bytes), Bytes: bytes / 8})
		}
		r.tuning = r.policy.Tune(&r.view)
	}
}

func TestABusyUplinkIsTimedByItsPiecesAndNotByOneSlowChild(t *testing.T) {
	const narrow = typicalUplink / 5
	for name, c := range map[string]struct {
		rates []float64
		want  float64
	}{
		"all children are slow":  {[]float64{narrow, narrow, narrow, narrow}, narrow},
		"one child is slow":      {[]float64{narrow, typicalUplink, typicalUplink, typicalUplink}, typicalUplink},
		"the only child is slow": {[]float64{narrow}, typicalUplink},
	} {
		r := newRelay(1e6)
		r.run(typicalUplink, 3*time.Second)
		if r.feed(time.Second, 0, c.rates...); !about(r.capacity(), c.want) {
			t.Errorf("%s: it takes %.0f bytes a second for %.0f", name, c.want, r.capacity())
		}
	}
}

func TestTheQueueThatLaggardsWindowsKeepUpIsNotTheUplinks(t *testing.T) {
	const rate = typicalUplink / 3
	r := newRelay(1e6)
	r.run(typicalUplink, 3*time.Second)
	if r.feed(time.Second, 3*time.Second, rate, rate, rate, rate); !about(r.capacity(), typicalUplink) {
		t.Errorf("it takes its uplink for %.0f bytes a second", r.capacity())
	}
}

func TestSlicesThatWaitOnTheChildrensLinesDoNotTimeTheUplink(t *testing.T) {
	const bytes = 2 << 10
	r := newRelay(1e6)
	r.run(typicalUplink, 3*time.Second)
	for i, child := range r.view.Peers[:gossip.Lanes] {
		child.Name = gossip.Name(1 + i)
		need := gossip.Need{Subscribed: true, Waited: time.Hour, Yields: true}
		r.policy.Acked(&r.view, child, gossip.Delivery{Need: need, Took: 50 * time.Millisecond, Ahead: r.alone(bytes), Bytes: bytes})
	}
	if r.tuning = r.policy.Tune(&r.view); !about(r.capacity(), typicalUplink) {
		t.Errorf("it takes its uplink for %.0f bytes a second", r.capacity())
	}
}

func TestTheUplinkIsAtLeastWhatItHasCarried(t *testing.T) {
	r := newRelay(1e6)
	r.run(typicalUplink/10, 3*time.Second)
	for end := r.view.Now + 2*time.Second; r.view.Now < end; r.view.Now += 10 * time.Millisecond {
		r.policy.Acked(&r.view, r.view.Peers[0], gossip.Delivery{Need: gossip.Need{Subscribed: true}, Bytes: typicalUplink / 100})
		r.tuning = r.policy.Tune(&r.view)
	}
	if !about(r.capacity(), typicalUplink) {
		t.Errorf("it takes its uplink for %.0f bytes a second", r.capacity())
	}
}

// slowAnswers has all neighbors answer 100 ms late, on idle links too or only behind pieces.
func (r *relay) slowAnswers(whenIdle bool) {
	for _, p := range r.view.Peers {
		p.RoundTrips, p.IdleTrips, p.IdleAt = flow.Timer{}, flow.Timer{}, r.view.Now
		p.RoundTrips.Add(p.Distance + 100*time.Millisecond)
		if p.IdleTrips.Add(p.Distance); whenIdle {
			p.IdleTrips = p.RoundTrips
		}
	}
}

// limit returns the bytes a second that the node says it can feed.
func (r *relay) limit() float64 {
	return float64(r.tuning.Most) / (100 * gossip.Lanes) * r.view.StreamRate
}

// carry has the children acknowledge so many bytes a second.
func (r *relay) carry(d time.Duration, rate int) {
	for end := r.view.Now + d; r.view.Now < end; r.view.Now += 10 * time.Millisecond {
		r.policy.Acked(&r.view, r.view.Peers[0], gossip.Delivery{Need: gossip.Need{Subscribed: true}, Bytes: rate / 100})
		r.tuning = r.policy.Tune(&r.view)
	}
}

func TestOnlySlowAnswersOnIdleLinksAreNoiseAndNoneRaiseTheLimit(t *testing.T) {
	for _, whenIdle := range []bool{false, true} {
		r := newRelay(typicalUplink / 2)
		r.run(typicalUplink, 3*time.Second)
		calm := r.tuning.Slack
		for range 5 {
			r.slowAnswers(whenIdle)
			r.run(typicalUplink, 4*time.Second)
		}
		if !about(r.limit(), typicalUplink) || (r.tuning.Slack > calm) != whenIdle {
			t.Errorf("with noise on idle links %v, it has %+v", whenIdle, r.tuning)
		}
	}
}

func TestPiecesThatATrainHasProvedWrongAreNotHeardForAWhile(t *testing.T) {
	const narrow = typicalUplink / 5
	r := newRelay(1e6)
	r.run(typicalUplink, time.Minute)
	r.feed(100*time.Millisecond, 0, narrow, narrow)
	r.run(typicalUplink, time.Second)
	for _, want := range []float64{typicalUplink, narrow} {
		r.feed(1200*time.Millisecond, 0, narrow, narrow)
		if !about(r.capacity(), want) {
			t.Errorf("it takes %.0f bytes a second for %.0f", want, r.capacity())
		}
	}
}

func TestTrainsGrowRareOnALineThatStaysAsItIs(t *testing.T) {
	const seconds = 600
	r := newRelay(typicalUplink / 2)
	r.run(typicalUplink, seconds*time.Second)
	if share := float64(r.fillerBytes) / typicalUplink / seconds; share > 0.003 {
		t.Errorf("they took %.4f of it", share)
	}
}

func TestASourceTakesSlowPiecesForItsOwnOnlyIfItFallsBehindAlone(t *testing.T) {
	const narrow = typicalUplink / 5
	for name, c := range map[string]struct {
		load   int
		shared time.Duration
		want   float64
	}{
		"it falls behind alone":      {4000, 0, narrow},
		"it carries its load":        {100, 0, typicalUplink},
		"other parents meet it, too": {4000, 10 * time.Millisecond, typicalUplink},
	} {
		r := newRelay(1e6)
		r.view.Source, r.view.Load = true, c.load
		r.run(typicalUplink, 3*time.Second)
		r.carry(time.Second, 1e6)
		r.shared = c.shared
		if r.feed(time.Second, 0, narrow, narrow, narrow, narrow); !about(r.capacity(), c.want) {
			t.Errorf("%s: it takes %.0f bytes a second for %.0f", name, c.want, r.capacity())
		}
	}
}

func TestAnUplinkThatCarriesItsLoadWithNoQueueShedsNone(t *testing.T) {
	for _, queue := range []time.Duration{0, 100 * time.Millisecond} {
		r := newRelay(typicalUplink / 2)
		r.run(typicalUplink/2, 3*time.Second) // it is timed too low
		r.view.Load = 2 * 100 * gossip.Lanes
		child := r.view.Peers[0]
		child.Children = 1
		for range 200 {
			sample := flow.Sample{FlightBytes: 1, Queue: queue}
			r.policy.Acked(&r.view, child, gossip.Delivery{Sample: sample, Need: gossip.Need{Subscribed: true}, Bytes: typicalUplink / 100})
			r.tuning = r.policy.Tune(&r.view)
			r.view.Now += 10 * time.Millisecond
		}
		if sheds := r.tuning.Most < r.view.Load; sheds != (queue > 0) {
			t.Errorf("with a queue of %v, its limit is %d for a load of %d", queue, r.tuning.Most, r.view.Load)
		}
	}
}

func TestAnUplinkWhosePiecesWaitForTheirWindowsClaimsNoMoreThanItCarries(t *testing.T) {
	r := newRelay(typicalUplink / 2)
	r.run(typicalUplink, 3*time.Second)
	r.view.Load = 2 * 100 * gossip.Lanes
	child := r.view.Peers[0]
	child.Children = 1
	for range 200 {
		r.policy.Acked(&r.view, child, gossip.Delivery{
			Sample: flow.Sample{FlightBytes: 1, Queue: 15 * time.Millisecond},
			Need:   gossip.Need{Subscribed: true, Waited: 300 * time.Millisecond},
			Bytes:  typicalUplink / 100,
		})
		r.tuning = r.policy.Tune(&r.view)
		r.view.Now += 10 * time.Millisecond
	}
	if r.capacity() > 1.15*typicalUplink {
		t.Errorf("it claims %.0f bytes a second", r.capacity())
	}
}

func TestAJammedUplinkIsNotTakenForWhatItCarriedBefore(t *testing.T) {
	const narrow = typicalUplink / 20
	r := newRelay(1e6)
	r.run(typicalUplink, 3*time.Second)
	for i, child := range r.view.Peers[:2] {
		child.Name = gossip.Name(1 + i)
		r.policy.Acked(&r.view, child, gossip.Delivery{
			Need: gossip.Need{Subscribed: true}, Took: time.Second, Ahead: r.alone(typicalUplink / 2), CarriedBytes: narrow,
		})
	}
	if r.tuning = r.policy.Tune(&r.view); r.capacity() > 2*narrow {
		t.Errorf("it takes %.0f bytes a second for %.0f", float64(narrow), r.capacity())
	}
}

func TestAWaitForTheNodesOwnProcessorIsNoEvidenceAboutItsLine(t *testing.T) {
	const bytes, took = 128 << 10, 200 * time.Millisecond
	for ownWait, holds := range map[time.Duration]bool{0: false, took: true} {
		r := newRelay(1e6)
		r.run(typicalUplink, 3*time.Second)
		for end := r.view.Now + time.Second; r.view.Now < end; r.view.Now += 50 * time.Millisecond {
			for i, child := range r.view.Peers[:gossip.Lanes] {
				child.Name = gossip.Name(1 + i)
				r.policy.Acked(&r.view, child, gossip.Delivery{
					Need: gossip.Need{Subscribed: true}, Sample: flow.Sample{Queue: took, FlightBytes: bytes}, Took: took, OwnWait: ownWait,
					Ahead: r.alone(bytes), Bytes: bytes / 8, CarriedBytes: bytes, ArrivedAt: r.view.Now,
				})
			}
			r.tuning = r.policy.Tune(&r.view)
		}
		if about(r.capacity(), typicalUplink) != holds {
			t.Errorf("after waits of %v, it takes its uplink for %.0f bytes a second", ownWait, r.capacity())
		}
	}
}
