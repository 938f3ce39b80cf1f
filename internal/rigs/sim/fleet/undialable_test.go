package fleet_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/sim/fleet"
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

// The one core cannot keep a link to each, so some are late. They must take turns.
func TestReceiversThatFindEveryLinkTakenStillGetTheStream(t *testing.T) {
	t.Parallel()
	r := run(t, parse(t, `
name: full
seed: 1
warmup: 2s
duration: 4s
regions: {home: {cores: 1, receivers: 160}}
links: [{between: [home, home], rtt: 2ms}]
load: {clients: 1, sizes: [{bytes: 1024, share: 1}], rate: [{at: 0s, per_s: 40}]}
`), fleet.Options{Undialable: 1, Sockets: 256, LateUntil: time.Hour})
	if len(r.Violations) > 0 {
		t.Error(r)
	}
}
