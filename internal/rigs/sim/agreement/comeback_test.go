package agreement_test

import (
	"cmp"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/rigs/sim/agreement"
)

// Each bound is below a takeover's allowance and the trips that would follow it, so a takeover that
// waits for complaints to last breaks it.
func TestALeaderThatFailsAfterAReturnIsReplacedAtOnce(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const west, seeds = agreement.West, 2
	for name, c := range map[string]struct {
		layout  agreement.Layout
		absent  paxos.Set
		mostGap time.Duration
	}{
		"two regions":   {agreement.Layout{4: west, west, west}, 0b1110000, 350 * time.Millisecond},
		"three regions": {agreement.Layout{}, 0b0000111, 150 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(seeds) {
				thin := agreement.Thin{Layout: c.layout, Absent: c.absent, LeaderLostAfter: 2 * time.Second}
				gap := takeoverGap(t, thin, seed)
				if gap > c.mostGap {
					t.Errorf("commits paused for %v", gap)
				}
			}
		})
	}
}

func takeoverGap(t *testing.T, thin agreement.Thin, seed uint64) time.Duration {
	t.Helper()
	thin.Seed, thin.AbsentFor = *firstSeed+seed, 3*time.Second
	thin.Gateways, thin.Buffer = [3]float64{8, 8, 8}, 250*time.Millisecond
	flow, err := agreement.RunThin(thin)
	if err != nil || flow.LateTakeovers == 0 {
		t.Fatalf("seed %d gave %+v, %v", thin.Seed, flow, err)
	}
	t.Logf("seed %d: a gap of %v", thin.Seed, flow.LongestGap)
	return flow.LongestGap
}

func TestCommitsWaitForABacklogNoLongerThanItTakesToCross(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const away, seeds = 4 * time.Second, 3
	for _, streams := range []float64{1.2, 2, 4} {
		thin := agreement.Thin{Gateways: [3]float64{agreement.West: streams}, Buffer: 50 * time.Millisecond}
		thin.Absent, thin.AbsentFor, thin.Lost = 0b1100000, away, 0b11
		oneCopy := time.Duration(float64(away) / streams)
		for seed := range uint64(cmp.Or(*seedCount, seeds)) {
			thin.Seed = *firstSeed + seed
			if flow, err := agreement.RunThin(thin); err != nil || flow.LongestGap > oneCopy+time.Second/2 {
				t.Errorf("seed %d: commits paused for %v, where one copy takes %v: %v", thin.Seed, flow.LongestGap, oneCopy, err)
			}
		}
	}
}
