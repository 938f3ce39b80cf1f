package fleet_test

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

// twoSites has all its cores at one of them.
const twoSites = `
name: two-sites
warmup: 6s
duration: 3s
regions: {a: {cores: 3, receivers: 12}, b: {cores: 0, receivers: 20}}
links:
  - {between: [a, a], rtt: 2ms}
  - {between: [b, b], rtt: 2ms}
  - {between: [a, b], rtt: %s}
nodes:
  - {who: {role: any}, up_mbit: 100, down_mbit: 100}
load: {clients: 1, sizes: [{bytes: 1024, share: 1}], rate: [{at: 0s, per_s: 2000}]}
`

func TestAZoneImportsAboutOneCopy(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		roundTrip string
		named     bool
	}{"close by": {"8ms", false}, "far off": {"70ms", false}, "told apart by name alone": {"2ms", true}} {
		t.Run(name, func(t *testing.T) {
			forDraws(t, fmt.Sprintf(twoSites, c.roundTrip), func(t *testing.T, s *scenario.Scenario) {
				r := run(t, s, fleet.Options{Zones: c.named})
				if len(r.Violations) > 0 || r.CrossRegionCopies > 2 {
					t.Error(r)
				}
			})
		})
	}
}
