package fleet_test

import (
	"testing"

	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

// Each of the six lacks 20 s, which its line makes up in 5 s. The long link has one stream to spare.
const crowdBehindAThinLink = `
name: crowd
seed: 1
warmup: 5s
duration: 36s
regions: {coast: {cores: 1, receivers: 2}, inland: {cores: 0, receivers: 36}}
links:
  - {between: [inland, inland], rtt: 4ms}
  - {between: [coast, inland], rtt: 40ms, mbit: 33}
nodes: [{who: {role: receiver}, up_mbit: 100, down_mbit: 84}]
load: {clients: 1, regions: [coast], sizes: [{bytes: 1024, share: 1}], rate: [{at: 0s, per_s: 2000}]}
events: [{at: 0s, for: 20s, do: kill, silent: true, who: {role: receiver, region: inland, count: 6}}]
`

func TestACrowdThatReturnsCatchesUpFromItsNeighborsSpools(t *testing.T) {
	t.Parallel()
	s := parse(t, crowdBehindAThinLink)
	if r := run(t, s, fleet.Options{}); len(r.Violations) > 0 || r.CatchUpSeconds == 0 || r.CatchUpSeconds > 1.5*5+2 {
		t.Error(r)
	}
}
