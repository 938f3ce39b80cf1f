package fleet_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

func TestAReturningRegionCatchesUpAtPeakMostlyFromItself(t *testing.T) {
	t.Parallel()
	const cut = 4 * time.Second // more than any node holds
	s := shortened(t, "backlog", 30, 2*cut+2*time.Second)
	s.Events = s.Events[:1]
	s.Events[0].At, s.Events[0].For = 0, cut
	r := run(t, s, fleet.Options{})
	if len(r.Violations) > 0 || r.CatchUpSeconds == 0 || r.CatchUpSeconds > cut.Seconds() || r.Copies > 1.03 ||
		r.CrossRegionCopies > 3 || r.MostHeldMiB > gossip.MaxHeldBytes>>20 {
		t.Errorf("%v, holding %.0f MiB", r, r.MostHeldMiB)
	}
}

func TestTwoRemoteRegionsThatReturnTogetherDoNotHoldEachOtherUp(t *testing.T) {
	t.Parallel()
	const text = `
name: remote
seed: 1
warmup: 4s
duration: 20s
regions: {home: {cores: 7, receivers: 2}, north: {cores: 0, receivers: 16}, south: {cores: 0, receivers: 16}}
links:
  - {between: [north, north], rtt: 4ms}
  - {between: [south, south], rtt: 4ms}
  - {between: [home, north], rtt: 150ms, mbit: 2000}
  - {between: [home, south], rtt: 110ms, mbit: 2000}
  - {between: [north, south], rtt: 250ms, mbit: 2000}
nodes:
  - {who: {role: core}, up_mbit: 2000}
  - {who: {role: receiver}, up_mbit: 1000, down_mbit: 1000}
load: {clients: 1, sizes: [{bytes: 1024, share: 1}], rate: [{at: 0s, per_s: 40000}]}
events: [{at: 0s, for: 8s, do: partition, who: {role: any, region: home}}]
`
	if r := run(t, parse(t, text), fleet.Options{}); len(r.Violations) > 0 || r.CatchUpSeconds == 0 || r.CatchUpSeconds > 10.5 {
		t.Error(r)
	}
}

// The core can feed about two of the four groups at a time.
func TestLaggardsAtManyPlacesAllCatchUpInTime(t *testing.T) {
	t.Parallel()
	const text = `
name: scattered
seed: 1
warmup: 2s
duration: 45s
regions: {town: {cores: 1, receivers: 50}}
links: [{between: [town, town], rtt: 2ms}]
nodes:
  - {who: {role: core}, up_mbit: 900}
  - {who: {role: receiver}, up_mbit: 400, down_mbit: 400}
load: {clients: 1, sizes: [{bytes: 1024, share: 1}], rate: [{at: 0s, per_s: 16000}]}
events:
  - {at: 0s, for: 24s, do: pause, who: {role: receiver, count: 6}}
  - {at: 7s, for: 17s, do: pause, who: {role: receiver, count: 6}}
  - {at: 14s, for: 10s, do: pause, who: {role: receiver, count: 6}}
  - {at: 21s, for: 3s, do: pause, who: {role: receiver, count: 6}}
`
	for _, diskless := range []bool{false, true} {
		if r := run(t, parse(t, text), fleet.Options{BlockBytes: 256 << 10, Diskless: diskless}); len(r.Violations) > 0 || r.CatchUpSeconds == 0 {
			t.Errorf("diskless %t: %v", diskless, r)
		}
	}
}
