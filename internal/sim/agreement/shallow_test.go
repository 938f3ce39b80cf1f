package agreement_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/knownbug"
	"tidewater.example/tidewater/internal/sim/agreement"
)

// The bounds are those that hold with queues of 50 ms. Some seeds keep them here too.
func TestARegionThatReturnsOverShallowQueuesChangesNoLeader(t *testing.T) {
	t.Parallel()
	var unsettled error
	for seed := range uint64(6) {
		thin := agreement.Thin{Gateways: [3]float64{4, 4, 4}, Buffer: 15 * time.Millisecond, Absent: 0b0000111, AbsentFor: 3 * time.Second}
		thin.Seed = 1 + seed
		flow, err := agreement.RunThin(thin)
		if err != nil {
			t.Fatal(err)
		}
		if flow.Takeovers > 0 || flow.LongestGap > 150*time.Millisecond || flow.CatchUp > 3*time.Second {
			unsettled = errors.Join(unsettled, fmt.Errorf("seed %d: %d takeovers, a gap of %v, level after %v", thin.Seed, flow.Takeovers, flow.LongestGap, flow.CatchUp))
		}
	}
	knownbug.Always(t, "The leader changes again and again on links with short queues", unsettled)
}
