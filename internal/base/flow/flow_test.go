package flow

import (
	"testing"
	"time"
)

// A sender that always fills its window meets a queue of whatever the path cannot hold.
func TestAWindowSettlesAtItsTargetAndFollowsTheLink(t *testing.T) {
	const target = 20 * time.Millisecond
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 70 * time.Millisecond, 600 * time.Millisecond} {
		var w Window
		var now time.Duration
		for _, bytesPerSecond := range []float64{50e6, 1e6, 10e6} {
			var queue time.Duration
			for range 100 {
				flight := max(w.Bytes(), 1500)
				queue = max(time.Duration(float64(flight)/bytesPerSecond*1e9)-roundTrip, 0)
				now += roundTrip + queue
				w.Acked(now, Sample{FlightBytes: flight, Queue: queue, RoundTrip: roundTrip}, target)
			}
			if queue < target/2 || queue > 2*target {
				t.Errorf("at %v and %.0f bytes a second the queue is %v", roundTrip, bytesPerSecond, queue)
			}
		}
	}
}

func TestOneLateMessageDoesNotShrinkAWindow(t *testing.T) {
	var w Window
	const roundTrip = 70 * time.Millisecond
	w.Acked(0, Sample{FlightBytes: 1 << 20, RoundTrip: roundTrip}, time.Millisecond)
	w.Acked(roundTrip, Sample{FlightBytes: 1 << 20, Queue: roundTrip, RoundTrip: roundTrip}, time.Millisecond)
	if w.Bytes() != 2<<20 {
		t.Errorf("the window is %d", w.Bytes())
	}
}

func TestATimeoutCoversTheSpreadOfItsDelays(t *testing.T) {
	var steady, uneven Timer
	for i := range 100 {
		steady.Add(10 * time.Millisecond)
		uneven.Add(time.Duration(i%2) * 20 * time.Millisecond)
	}
	if steady.Timeout() > 11*time.Millisecond || uneven.Timeout() < 20*time.Millisecond {
		t.Errorf("the timeouts are %v and %v", steady.Timeout(), uneven.Timeout())
	}
}
