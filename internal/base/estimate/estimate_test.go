package estimate_test

import (
	"math"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
)

func TestWindowForgetsTheOldest(t *testing.T) {
	w := estimate.NewWindow(4)
	for _, d := range []time.Duration{900, 1, 4, 3, 3, 2} {
		w.Add(d)
	}
	if low, mid, high := w.Quantile(0), w.Quantile(0.5), w.Quantile(1); low != 2 || mid != 3 || high != 4 {
		t.Errorf("got %d, %d and %d, want 2, 3 and 4", low, mid, high)
	}
}

func TestRateFollowsASteadyFlow(t *testing.T) {
	r := estimate.Rate{Memory: time.Second}
	for at := range 10_000 {
		r.Add(time.Duration(at)*time.Millisecond, 5)
	}
	if got := r.PerSecond(10 * time.Second); math.Abs(got-5000) > 50 {
		t.Errorf("got %.0f a second, want 5000", got)
	}
}

func TestLeastOutlastsASpikeAndFollowsALastingRise(t *testing.T) {
	var l estimate.Least
	for at := range time.Duration(40) {
		sample := time.Duration(9)
		if at < 10 {
			sample = 2
		}
		if got := l.Add(at, sample, 10); got != 2 && at < 20 || got != 9 && at >= 20 {
			t.Errorf("got %d at %d", got, at)
		}
	}
}

func TestAwakeSkipsAStall(t *testing.T) {
	var a estimate.Awake
	a.Advance(3, 10)
	if got := a.Advance(1000, 10); got != 13 {
		t.Errorf("got %d, want 13", got)
	}
}
