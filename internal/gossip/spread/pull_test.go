package spread_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

const blockRate = 200

// receive lets blocks arrive, each late by some time. A pull for one that is later
// than the wait is needless. It returns the share of those, and the wait at the end.
func (r *relay) receive(d time.Duration, late func() time.Duration) (wasted float64, wait time.Duration) {
	r.view.BlockRate = blockRate
	for end := r.view.Now + d; r.view.Now < end; r.view.Now += time.Second / blockRate {
		if wait = r.policy.Tune(&r.view).PullWait; late() > wait {
			r.policy.Wasted(&r.view)
			wasted++
		}
	}
	return wasted / d.Seconds() / blockRate, wait
}

func (r *relay) lateBy(mean time.Duration) func() time.Duration {
	return func() time.Duration { return time.Duration(r.random.ExpFloat64() * float64(mean)) }
}

func TestThePullWaitRisesUntilFewPullsAreNeedlessAndFallsBack(t *testing.T) {
	for seed := range uint64(5) {
		r := newRelay(1e6)
		r.random = rand.New(rand.NewPCG(seed, 0))
		for _, mean := range []time.Duration{2 * time.Millisecond, 40 * time.Millisecond, 2 * time.Millisecond} {
			r.receive(40*time.Second, r.lateBy(mean))
			if wasted, wait := r.receive(20*time.Second, r.lateBy(mean)); wasted > 0.01 || wait > 12*mean {
				t.Errorf("seed %d, with blocks late by %v: it waits %v, and %.1f%% come twice", seed, mean, wait, 100*wasted)
			}
		}
	}
}

func TestThePullWaitIsBounded(t *testing.T) {
	r := newRelay(1e6)
	if _, wait := r.receive(10*time.Second, func() time.Duration { return time.Hour }); wait > stream.DeliveryDeadline/2 {
		t.Errorf("needless pulls took it to %v", wait)
	}
	if _, wait := r.receive(3*time.Minute, r.lateBy(0)); wait < time.Millisecond {
		t.Errorf("a calm stream took it to %v", wait)
	}
}

func TestAnIdleStreamLeavesThePullWaitAlone(t *testing.T) {
	r := newRelay(0)
	_, before := r.receive(time.Second, r.lateBy(0))
	if _, after := r.receive(time.Minute, r.lateBy(0)); after != before {
		t.Errorf("it went from %v to %v", before, after)
	}
}
