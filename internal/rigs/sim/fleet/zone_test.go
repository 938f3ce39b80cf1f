package fleet_test

import (
	"fmt"
	"testing"
	"time"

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

// closeSites has a link of four streams, once the load has stepped up.
const closeSites = `
name: close-sites
warmup: 5s
duration: 6s
regions: {a: {cores: 3, receivers: 12}, b: {cores: 0, receivers: 30}}
links:
  - {between: [a, a], rtt: 6ms}
  - {between: [b, b], rtt: 6ms}
  - {between: [a, b], rtt: 18ms, mbit: 67}
nodes:
  - {who: {role: core}, up_mbit: 1000, down_mbit: 1000}
  - {who: {role: receiver}, up_mbit: 100, down_mbit: 100}
load: {clients: 1, sizes: [{bytes: 1024, share: 1}], rate: [{at: 0s, per_s: 200}, {at: 1s, per_s: 2000}]}
`

func TestBusyHostsTellCloseRegionsApartBeforeTheirLinkIsFull(t *testing.T) {
	forDraws(t, closeSites, func(t *testing.T, s *scenario.Scenario) {
		if r := run(t, s, fleet.Options{Noise: 3 * time.Millisecond}); len(r.Violations) > 0 || r.CrossRegionCopies > 3 {
			t.Error(r)
		}
	})
}
