package fleet_test

import (
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/forced"
	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

func TestAZoneThatLosesItsBusiestRelaysIsOnTime(t *testing.T) {
	t.Parallel()
	s := stock(t, "orphans")
	s.Duration = 12 * time.Second
	if r := run(t, s, fleet.Options{}); len(r.Violations) > 0 || r.CrossRegionCopies > 2 || r.Delivery.P99 > 1000 {
		t.Error(r)
	}
}

// Weak receivers must not take a stall for a link between them and their relays.
func TestAZoneOnAHostThatStallsStaysWhole(t *testing.T) {
	t.Parallel()
	s := stock(t, "orphans")
	s.Duration = 6 * time.Second
	s.Events[0].At = time.Second
	stalls := fleet.Stalls{For: 50 * time.Millisecond, Every: 300 * time.Millisecond}
	r := run(t, s, fleet.Options{Processors: 16, Stalls: stalls, FailFast: true})
	if len(r.Violations) > 0 {
		t.Error(r)
	}
}

func TestMostOfARegionReturnsAndNobodyIsLate(t *testing.T) {
	for name, options := range map[string]fleet.Options{"with spools": {}, "without": {Diskless: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := parse(t, strings.Replace(crowdBehindAThinLink, "count: 6", "count: 30", 1))
			s.Duration = 56 * time.Second
			for ; s.Seed <= 6; s.Seed++ {
				expectOnTime(t, s, options)
			}
		})
	}
}

// The west's cores get their copy over a link that carries two and a half.
const westernCrowd = `
name: western-crowd
seed: 1
warmup: 3s
duration: 12s
regions: {east: {cores: 5, receivers: 8}, west: {cores: 2, receivers: 120}}
links:
  - {between: [east, east], rtt: 2ms}
  - {between: [west, west], rtt: 2ms}
  - {between: [east, west], rtt: 70ms, mbit: 110}
nodes:
  - {who: {role: core}, up_mbit: 250, down_mbit: 250}
  - {who: {role: receiver}, up_mbit: 125, down_mbit: 125}
load: {clients: 1, regions: [east], sizes: [{bytes: 1024, share: 1}], rate: [{at: 0s, per_s: 5200}]}
events: [{at: 0s, for: 5s, do: kill, silent: true, who: {role: receiver, region: west, share: 0.7}}]
`

func TestACrowdThatReturnsLeavesItsCoresOnTime(t *testing.T) {
	t.Parallel()
	if r := run(t, parse(t, westernCrowd), fleet.Options{}); len(r.Violations) > 0 || r.CoreLag > 500 {
		t.Error(r)
	}
}

// Their first round trips are too long, so they take each other for far.
func TestACrowdOnBusyHostsLeavesItsCoresOnTime(t *testing.T) {
	t.Parallel()
	stalls := fleet.Stalls{For: 20 * time.Millisecond, Every: 200 * time.Millisecond}
	for s := parse(t, westernCrowd); s.Seed <= 2; s.Seed++ {
		r := run(t, s, fleet.Options{Processors: 9, Stalls: stalls, Noise: time.Millisecond})
		if len(r.Violations) > 0 || r.CoreLag > 500 {
			t.Error(r)
		}
	}
}

func TestAFloodedLinkPutsTheCoresBehindItBehind(t *testing.T) {
	t.Parallel()
	s := parse(t, westernCrowd)
	fleet.Scale(s, 32)
	s.Duration, s.Events = 3*time.Second, nil
	calm := run(t, s, fleet.Options{})
	flooded := run(t, s, fleet.Options{Forced: forced.Settings{Mode: forced.AllEager}})
	if calm.CoreLag > 100 || flooded.CoreLag < 1000 {
		t.Errorf("%v\n%v", calm, flooded)
	}
}
