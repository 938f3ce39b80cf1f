package fleet

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

const thinUplinks = `
name: thin-uplinks
seed: %d
warmup: 3s
duration: 3s
regions: {home: {cores: 3, receivers: 60}}
links: [{between: [home, home], rtt: 15ms}]
nodes:
  - {who: {role: any}, up_mbit: 10}
  - {who: {role: receiver, share: 0.5}, up_mbit: 0.12}
load: {clients: 1, sizes: [{bytes: 100, share: 1}], rate: [{at: 0s, per_s: 200}]}
`

func TestGreetingsAndHeartbeatsLeaveThinUplinksFree(t *testing.T) {
	t.Parallel()
	var jams []error
	for seed := 1; seed <= 40; seed++ {
		s, err := scenario.Parse(fmt.Appendf(nil, thinUplinks, seed))
		if err != nil {
			t.Fatal(err)
		}
		f, err := newFleet(s, Options{})
		if err != nil {
			t.Fatal(err)
		}
		var longest time.Duration
		for at := f.start; at < f.stop; at += sampleEvery {
			f.runUntil(at)
			for _, n := range f.nodes {
				longest = max(longest, n.up.booked-at)
			}
		}
		if len(f.violations) > 0 {
			t.Errorf("seed %d: %v", seed, f.violations)
		}
		if longest > time.Second {
			jams = append(jams, fmt.Errorf("seed %d: an uplink had a queue of %v", seed, longest))
		}
	}
	if len(jams) > 1 {
		t.Errorf("it is worse than is known: %v", jams)
	}
	knownbug.Sometimes(t, "A very thin uplink can be overrated at its start",
		"seed *: an uplink had a queue of <=2.5s", errors.Join(jams...))
}
