package fleet_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

// The second time, the nodes still remember the round trips of the first.
func TestAFleetSettlesSoonEachTimeThatAllUplinksNarrow(t *testing.T) {
	t.Parallel()
	s := shortened(t, "herd", 200, 26*time.Second)
	s.Events[0].At = 2 * time.Second
	if r := run(t, s, fleet.Options{}); len(r.Violations) > 0 || r.EndToEnd.P99 > 520 {
		t.Error(r)
	}
}
