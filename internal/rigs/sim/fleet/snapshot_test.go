package fleet_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

func TestACrowdTakesFewCopiesOfASnapshotFromTheCores(t *testing.T) {
	t.Parallel()
	const crowd, mostCopies = 24, 3 // the scenario's own target
	busy := fleet.Options{Processors: 2, Noise: 2 * time.Millisecond, Stalls: fleet.Stalls{For: 30 * time.Millisecond, Every: 200 * time.Millisecond}}
	for name, options := range map[string]fleet.Options{"idle hosts": {}, "one busy host": busy} {
		for seed := range int64(2) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				s := stock(t, "snapshot-crowd")
				s.Seed, s.Warmup, s.Duration, s.Snapshots.MiB = seed, 3*time.Second, 20*time.Second, 48
				s.Events[0].At, s.Events[0].Count = 9*time.Second, crowd
				r := run(t, s, options)
				if len(r.Violations) > 0 || r.Loads.Finished != crowd || r.Loads.CoreCopies < 1 || r.Loads.CoreCopies > mostCopies {
					t.Errorf("%+v: %v", r.Loads, r)
				}
			})
		}
	}
}

// loneDepot has a stream of about 0.4 Mbit/s, and a snapshot that takes its line 25 s.
const loneDepot = `
name: lone-depot
warmup: 8s
duration: 30s
zones: given
regions: {home: {cores: 3, receivers: 0}, yard: {cores: 0, receivers: 1}}
links: [{between: [home, yard], rtt: %s}]
nodes: [{who: {role: receiver}, down_mbit: %d}]
snapshots: {mib: %d, every: 5s}
load: {clients: 1, regions: [home], sizes: [{bytes: 100, share: 1}], rate: [{at: 0s, per_s: 200}]}
`

func TestASnapshotFromSeveralCoresMakesNoOtherReaderLate(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []string{"20ms", "150ms", "300ms"} {
		for _, mbit := range []int{1, 3, 10, 30} {
			t.Run(fmt.Sprint(roundTrip, " on ", mbit), func(t *testing.T) {
				forDraws(t, fmt.Sprintf(loneDepot, roundTrip, mbit, 3*mbit), func(t *testing.T, s *scenario.Scenario) {
					if r := run(t, s, fleet.Options{SecondApplication: true}); len(r.Violations) > 0 || r.Loads.Finished != 1 {
						t.Errorf("%+v: %v", r.Loads, r)
					}
				})
			})
		}
	}
}

func TestASnapshotOnALineThatTheStreamHalfFillsMakesNobodyLate(t *testing.T) {
	t.Parallel()
	s := parse(t, fmt.Sprintf(loneDepot, "20ms", 1, 3))
	s.Seed = 13
	expectOnTime(t, s, fleet.Options{})
	for s.Seed = 1; s.Seed <= 20; s.Seed++ {
		expectOnTime(t, s, fleet.Options{SecondApplication: true})
	}
}
