package agreement_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/rigs/sim/agreement"
)

// slowReturn returns the first of some seeds that breaks the bounds which hold with queues of 50 ms.
func slowReturn(t *testing.T, queue time.Duration, seeds uint64) error {
	t.Helper()
	thin := agreement.Thin{Gateways: [3]float64{4, 4, 4}, Buffer: queue, Absent: 0b0000111, AbsentFor: 3 * time.Second}
	for thin.Seed = 1; thin.Seed <= seeds; thin.Seed++ {
		flow, err := agreement.RunThin(thin)
		if err != nil {
			t.Fatal(err)
		}
		if flow.Takeovers > 0 || flow.LongestGap > 150*time.Millisecond || flow.CatchUp > 3*time.Second {
			return fmt.Errorf("seed %d: %d takeovers, a gap of %v, level after %v",
				thin.Seed, flow.Takeovers, flow.LongestGap, flow.CatchUp)
		}
	}
	return nil
}

func TestARegionThatReturnsOverShallowQueuesChangesNoLeader(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const steadySeeds, mostSeeds = 6, 200
	slow := slowReturn(t, 15*time.Millisecond, steadySeeds)
	if slow != nil {
		t.Fatal(slow)
	}
	knownbug.Always(t, "Commits can pause on links with short queues",
		"seed *: <=1 takeovers, a gap of <=1.8s, level after <=5s", slowReturn(t, 8*time.Millisecond, mostSeeds))
}

func TestLossAndJitterOnAWideLineDoNotHoldUpAReturn(t *testing.T) {
	t.Parallel()
	thin := agreement.Thin{Gateways: [3]float64{40, 40, 40}, Absent: 0b0000111, AbsentFor: 3 * time.Second}
	thin.Buffer, thin.Loss, thin.Jitter = 50*time.Millisecond, 0.005, 6*time.Millisecond
	if flow := flowOf(t, thin); flow.Committed < fullRate || flow.CatchUp > 3*time.Second {
		t.Error("random losses pass for a line that overflows")
	}
}

// The statuses weigh as much as beside a stream of 3.3 Mbit/s, on a link of 7.
func TestStatusesLeaveAThinLinkToARegionThatReturns(t *testing.T) {
	t.Parallel()
	const east, west, streams, away = agreement.East, agreement.West, 2.1, 3 * time.Second
	thin := agreement.Thin{Layout: agreement.Layout{4: west, west, west}, Absent: 0b1110000, AbsentFor: away}
	thin.Links[east][west], thin.Links[west][east] = streams, streams
	thin.Buffer, thin.StatusBytes = 250*time.Millisecond, 1500
	oneCopy := away.Seconds() / (streams - 1)
	if flow := flowOf(t, thin); flow.CatchUp.Seconds() > 1.5*oneCopy || flow.Takeovers > 0 {
		t.Errorf("one copy in the room that the stream leaves takes %.1f s", oneCopy)
	}
}
