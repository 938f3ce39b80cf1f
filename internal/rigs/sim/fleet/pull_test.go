package fleet_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/forced"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

var draws = flag.Int64("draws", 1, "on how many seeds the tests of pulls and zones run")

// depot is a fleet on narrow lines, so that its trees are deep. A test adds its events.
const depot = `
name: depot
warmup: 5s
duration: 5s
regions: {east: {cores: 2, receivers: 25}, west: {cores: 1, receivers: 25}}
links:
  - {between: [east, east], rtt: 2ms}
  - {between: [west, west], rtt: 2ms}
  - {between: [east, west], rtt: 30ms, jitter: 2ms}
nodes:
  - {who: {role: core}, up_mbit: 100, down_mbit: 100}
  - {who: {role: receiver}, up_mbit: 50, down_mbit: 50}
  - {who: {role: receiver, share: 0.2}, up_mbit: 2.5}
load: {clients: 1, sizes: [{bytes: 1024, share: 1}], rate: [{at: 0s, per_s: 2000}]}
`

// forDraws runs a test on several seeds of a scenario.
func forDraws(t *testing.T, text string, test func(*testing.T, *scenario.Scenario)) {
	t.Parallel()
	for seed := range *draws {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			s := parse(t, text)
			s.Seed = seed + 1
			test(t, s)
		})
	}
}

func pullingAfter(wait time.Duration) forced.Settings {
	return forced.Settings{Mode: forced.Fixed, Values: map[string]float64{"gossip_pull_wait_seconds": wait.Seconds()}}
}

func TestThoseBelowAStalledRelayWaitFarLessThanItStalls(t *testing.T) {
	const stallMs = 300
	events := fmt.Sprintf("events: [{at: 0s, for: %dms, every: 1s, do: pause, who: {role: receiver, count: 2, pick: busiest}}]", stallMs)
	forDraws(t, depot+events, func(t *testing.T, s *scenario.Scenario) {
		r := run(t, s, fleet.Options{})
		without := run(t, s, fleet.Options{Forced: pullingAfter(time.Minute)})
		if len(r.Violations) > 0 || r.Delivery.P99 > stallMs/2 || r.Delivery.P99 > 0.8*without.Delivery.P99 || r.Copies > 1.05 {
			t.Errorf("%v\nwithout pulls: %v", r, without)
		}
	})
}

func TestAFleetWithoutAFaultTakesEachPieceOnce(t *testing.T) {
	forDraws(t, depot, func(t *testing.T, s *scenario.Scenario) {
		r := run(t, s, fleet.Options{Noise: time.Millisecond})
		if len(r.Violations) > 0 || r.Copies > 1.01 {
			t.Error(r)
		}
	})
}

func TestNothingSetsOffAStormOfPulls(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		events  string
		rates   []scenario.Rate
		options fleet.Options
	}{
		"a burst":          {rates: []scenario.Rate{{At: time.Second, PerS: 10000}, {At: 1200 * time.Millisecond, PerS: 2000}}},
		"many dead relays": {events: "{at: 1s, do: kill, who: {role: receiver, share: 0.2, pick: busiest}, silent: true}"},
		"all late at once": {events: "{at: 1s, for: 1s, every: 2s, do: node, who: {role: receiver}, delay: 60ms}"},
		"stalling hosts":   {options: fleet.Options{Stalls: fleet.Stalls{For: 50 * time.Millisecond, Every: time.Second}}},
		"no wait at all":   {options: fleet.Options{Forced: pullingAfter(0), BlockBytes: 3 << 10, Noise: time.Millisecond}},
	} {
		t.Run(name, func(t *testing.T) {
			forDraws(t, depot+"events: ["+c.events+"]", func(t *testing.T, s *scenario.Scenario) {
				options := c.options
				s.Load.Rate, options.StayDead = append(s.Load.Rate, c.rates...), true
				r := run(t, s, options)
				if len(r.Violations) > 0 || r.PeakPullsPerNode >= 200 || r.Copies > 1.25 {
					t.Error(r)
				}
			})
		})
	}
}
