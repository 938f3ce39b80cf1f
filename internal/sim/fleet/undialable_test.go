package fleet_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/sim/fleet"
)

// Such receivers can link only to the cores and to the few that can be dialed.
func TestReceiversThatNobodyCanDialAreOnTime(t *testing.T) {
	for _, share := range []float64{0.1, 0.5, 0.9, 1} {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			t.Parallel()
			s := shortened(t, "fleet-night", 150, 8*time.Second)
			s.Events[0].At = 3 * time.Second
			r := run(t, s, fleet.Options{Undialable: share, StayDead: true})
			if len(r.Violations) > 0 || r.Copies > 1.03 {
				t.Error(r)
			}
		})
	}
}
