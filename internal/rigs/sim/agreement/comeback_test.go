package agreement_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/agreement/paxos"
	"tidewater.example/tidewater/internal/rigs/sim/agreement"
)

// Each bound is below a takeover's allowance and the trips that would follow it, so a takeover that
// waits for complaints to last breaks it.
func TestALeaderThatFailsAfterAReturnIsReplacedAtOnce(t *testing.T) {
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
