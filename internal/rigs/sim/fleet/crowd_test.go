package fleet_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

func pauseReceivers(share float64, length time.Duration) []scenario.Event {
	who := &scenario.Selector{Role: scenario.ReceiverRole, Share: &share}
	return []scenario.Event{{Do: scenario.Pause, For: length, Line: scenario.Line{Who: who}}}
}

func TestAFleetThatIsBehindCatchesUpWithoutTheLongLinks(t *testing.T) {
	t.Parallel()
	s := shortened(t, "peak", 75, 9*time.Second)
	s.Warmup, s.Events = 2*time.Second, pauseReceivers(1, 3*time.Second)
	r := run(t, s, fleet.Options{BlockBytes: 512 << 10})
	if len(r.Violations) > 0 || r.CatchUpSeconds == 0 || r.Copies > 1.05 || r.CrossRegionCopies > 0.5 {
		t.Error(r)
	}
}

// The bounds on catching up in lopsided.yaml are what the downlinks alone allow.
func TestLaggardsFarFromTheCoresShareOneCopyOrTwo(t *testing.T) {
	t.Parallel()
	s := shortened(t, "lopsided", 100, 12*time.Second)
	s.Events = pauseReceivers(0.4, 5*time.Second)
	r := run(t, s, fleet.Options{})
	if len(r.Violations) > 0 || r.CatchUpSeconds == 0 || r.CatchUpSeconds > 7.2 || r.CrossRegionCopies > 5 {
		t.Error(r)
	}
}

func TestAFewThatReturnFarFromTheCoresCatchUpInTime(t *testing.T) {
	t.Parallel()
	s := shortened(t, "lopsided", 70, 36*time.Second)
	s.Events[0].At, s.Events[0].For = 0, 18*time.Second
	if r := run(t, s, fleet.Options{}); len(r.Violations) > 0 || r.CatchUpSeconds == 0 || r.CatchUpSeconds > 13.1 {
		t.Error(r)
	}
}

func TestTreesThatFormInAnIdleStreamCarryThePeak(t *testing.T) {
	t.Parallel()
	s := shortened(t, "peak", 240, time.Second)
	s.Warmup = 0
	if r := run(t, s, fleet.Options{Noise: time.Millisecond}); len(r.Violations) > 0 || r.Delivery.P50 > 100 {
		t.Error(r)
	}
}

// Receivers that lack the processor time cannot carry the stream, and are late.
// For most of the run they must be back at their usual speed.
func TestAShortageOfProcessorTimeEndsWithItsCause(t *testing.T) {
	t.Parallel()
	s := shortened(t, "peak", 50, 30*time.Second)
	s.Warmup = 3 * time.Second
	s.Load.Rate = append(s.Load.Rate, scenario.Rate{At: time.Second, PerS: 60000}, scenario.Rate{At: 4 * time.Second, PerS: 40000})
	r := run(t, s, fleet.Options{Processors: 10, LateUntil: 15 * time.Second})
	if len(r.Violations) > 0 || r.Delivery.Max < 1000 || r.Delivery.P50 > 50 {
		t.Error(r)
	}
}
