package fleet_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

// Three regions that have been quiet for long enough to rest when the warm-up ends.
const quietFleet = `
name: quiet
seed: 1
warmup: 45s
duration: 14s
regions: {east: {cores: 2, receivers: 20}, central: {cores: 3, receivers: 20}, west: {cores: 2, receivers: 20}}
zones: given
links:
  - {between: [east, east], rtt: 2ms}
  - {between: [central, central], rtt: 2ms}
  - {between: [west, west], rtt: 2ms}
  - {between: [east, central], rtt: 30ms, jitter: 2ms}
  - {between: [central, west], rtt: 40ms, jitter: 2ms}
  - {between: [east, west], rtt: 70ms, jitter: 4ms}
nodes:
  - {who: {role: any}, up_mbit: 500, down_mbit: 500}
%s
load: {clients: 4, commands: dispatch, rate: [{at: 0s, per_s: 0}, {at: 10s, per_s: %d}]}
%s
`

const behindNAT = `
  - {who: {role: receiver}, up_mbit: 20, down_mbit: 200, delay: 3ms, dialable: false}
  - {who: {role: receiver, region: east, count: 2}, up_mbit: 10000, down_mbit: 10000, delay: 0ms, dialable: true}
  - {who: {role: receiver, region: central, count: 2}, up_mbit: 10000, down_mbit: 10000, delay: 0ms, dialable: true}
  - {who: {role: receiver, region: west, count: 2}, up_mbit: 10000, down_mbit: 10000, delay: 0ms, dialable: true}
`

var quietFleets = map[string]string{"open": "", "behind NAT": behindNAT}

func TestAQuietFleetSendsLittleButTicks(t *testing.T) {
	for name, nodes := range quietFleets {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := parse(t, fmt.Sprintf(quietFleet, nodes, 0, ""))
			for i := range s.Regions {
				s.Regions[i].Receivers = 5
			}
			atFirst := run(t, s, fleet.Options{})
			s.Duration = 20 * time.Minute // outlasts every timer of a rest
			r := run(t, s, fleet.Options{})
			dials := r.DialsPerNode - atFirst.DialsPerNode
			// One message a second is the tick.
			if r.MessagesPerNode > 1.25 || dials > s.Duration.Minutes()+5 {
				t.Errorf("each node got %.2f messages a second, and made %.0f dials", r.MessagesPerNode, dials)
			}
		})
	}
}

// If nobody roused them, those below the dead would wake only when their tick is overdue, after 1.25 s.
func TestThoseWhoDieInAQuietTimeDoNotDelayTheFirstCommands(t *testing.T) {
	for name, nodes := range quietFleets {
		for victims, event := range map[string]string{
			"receivers": "do: kill, silent: true, who: {role: receiver, share: 0.3}",
			"cores":     "do: kill, silent: true, who: {role: follower, count: 3}",
			"a region":  "do: partition, who: {role: core, region: west}",
		} {
			t.Run(name+"/"+victims, func(t *testing.T) {
				t.Parallel()
				s := parse(t, fmt.Sprintf(quietFleet, nodes, 1000, "events: [{at: 9900ms, for: 5s, "+event+"}]"))
				r := run(t, s, fleet.Options{})
				if len(r.Violations) > 0 || r.Delivery.Max > 1000 {
					t.Error(r)
				}
			})
		}
	}
}
