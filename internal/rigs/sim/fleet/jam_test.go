package fleet_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

// edge is a fleet with a region that has no core, behind a link that carries the
// stream three times. A test adds its events.
const edge = `
name: edge
seed: 1
warmup: 6s
duration: 20s
regions: {home: {cores: 7, receivers: 2}, edge: {cores: 0, receivers: 12}}
links:
  - {between: [edge, edge], rtt: 2ms}
  - {between: [home, edge], rtt: 120ms, mbit: 100}
nodes:
  - {who: {role: any}, up_mbit: 1000, down_mbit: 1000}
load: {clients: 1, sizes: [{bytes: 1024, share: 1}], rate: [{at: 0s, per_s: 4000}]}
`

func TestHistoryGivesWayToTheLiveStreamOnAThinLink(t *testing.T) {
	t.Parallel()
	r := run(t, parse(t, edge+"events: [{at: 10s, do: join, region: edge, count: 4}]"), fleet.Options{})
	if len(r.Violations) > 0 || r.Copies > 1.05 {
		t.Error(r)
	}
}

func TestAWholeRegionCatchesUpOverAThinLink(t *testing.T) {
	t.Parallel()
	s := parse(t, edge+"events: [{at: 0s, for: 5s, do: kill, who: {role: receiver, region: edge}}]")
	s.Regions[1].Receivers, s.Warmup = 24, 12*time.Second
	if r := run(t, s, fleet.Options{}); len(r.Violations) > 0 || r.CatchUpSeconds == 0 {
		t.Error(r)
	}
}

func TestRelaysWhoseDownlinksFailHoldUpNobodyElse(t *testing.T) {
	t.Parallel()
	s := parse(t, edge+"events: [{at: 0s, for: 8s, do: node, who: {role: receiver, share: 0.3, pick: busiest}, down_mbit: 16}]")
	s.Regions[1].Receivers, s.Links[1].Mbit = 30, nil
	// The worst wait of one run is 0.6 to 2 s by chance. The limit is on the first, and on their mean. None may be late.
	const runs, limit = 6, 1500
	var worst float64
	for i := range runs {
		r := run(t, s, fleet.Options{})
		if len(r.Violations) > 0 || (i == 0 && r.Delivery.Max > limit) {
			t.Error(r)
		}
		worst += r.Delivery.Max / runs
		s.Seed++
	}
	if worst > limit {
		t.Errorf("the worst wait was %.0f ms on average", worst)
	}
}

func TestARegionWithoutCoresLeavesALinkThatCollapses(t *testing.T) {
	t.Parallel()
	const text = `
name: collapse
seed: 1
warmup: 6s
duration: 8s
regions: {a: {cores: 4, receivers: 4}, b: {cores: 3, receivers: 4}, edge: {cores: 0, receivers: 6}}
links:
  - {between: [a, b], rtt: 40ms}
  - {between: [a, edge], rtt: 30ms}
  - {between: [b, edge], rtt: 70ms}
load: {clients: 1, sizes: [{bytes: 1024, share: 1}], rate: [{at: 0s, per_s: 4000}]}
events: [{at: 1s, do: link, between: [a, edge], mbit: 5}]
`
	if r := run(t, parse(t, text), fleet.Options{}); len(r.Violations) > 0 || r.Delivery.Max > 1500 {
		t.Error(r)
	}
}

func TestAReceiverThatIsNearNobodyIsFedSoonAfterARestart(t *testing.T) {
	t.Parallel()
	const text = `
name: outlier
seed: 1
warmup: 3s
duration: 12s
regions: {town: {cores: 3, receivers: 6}, farm: {cores: 0, receivers: 1}}
links: [{between: [town, farm], rtt: 20ms}]
load: {clients: 1, sizes: [{bytes: 1024, share: 1}], rate: [{at: 0s, per_s: 1500}]}
events: [{at: 0s, for: 300ms, every: 4s, do: kill, who: {role: receiver, region: farm}, disk: empty}]
`
	if r := run(t, parse(t, text), fleet.Options{}); len(r.Violations) > 0 || r.Delivery.Max > 1500 {
		t.Error(r)
	}
}

func TestAFewReceiversWhoseCoresDieShareOneCopy(t *testing.T) {
	t.Parallel()
	const text = `
name: orphans
seed: 1
warmup: 4s
duration: 10s
regions: {a: {cores: 4, receivers: 5}, b: {cores: 3, receivers: 6}}
links:
  - {between: [b, b], rtt: 1ms}
  - {between: [a, b], rtt: 100ms, mbit: 60}
load: {clients: 1, sizes: [{bytes: 1024, share: 1}], rate: [{at: 0s, per_s: 4000}]}
events: [{at: 1s, do: kill, who: {role: core, region: b}}]
`
	if r := run(t, parse(t, text), fleet.Options{StayDead: true}); len(r.Violations) > 0 || r.Delivery.Max > 1000 || r.CrossRegionCopies > 1.2 {
		t.Error(r)
	}
}
