package fleet_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

// These tests are of the simulator itself: each limit must bind any protocol.

// small has a stream of 8.3 Mbit/s and no cap. A test adds its own.
const small = `
name: small
seed: 1
warmup: 2s
duration: 6s
regions: {home: {cores: 3, receivers: 0}, yard: {cores: 0, receivers: 4}}
links: [{between: [home, yard], rtt: 4ms}]
load: {clients: 1, regions: [home], sizes: [{bytes: 1024, share: 1}], rate: [{at: 0s, per_s: 1000}]}
`

func TestEachLimitBinds(t *testing.T) {
	t.Parallel()
	const throttle = "events: [{at: 0s, do: throttle, who: {role: receiver}, stopped: 300ms, of: 400ms}]"
	for name, c := range map[string]struct {
		more                 string
		options              fleet.Options
		leastMax, highestMax float64
	}{
		"none":                   {"", fleet.Options{}, 0, 100},
		"a cores' shared uplink": {"shared_lines: [{who: {role: core}, nodes: 3, up_mbit: 7}]", fleet.Options{}, 1000, 1e9},
		"a throttle":             {throttle, fleet.Options{}, 280, 2000},
		"a host for each":        {"", fleet.Options{HostProcessors: 0.015}, 0, 2000},
		"that host for all four": {"shared_lines: [{who: {role: receiver}, nodes: 4}]", fleet.Options{HostProcessors: 0.015}, 1000, 1e9},
	} {
		c.options.FailFast, c.options.BlockBytes = true, 160<<10 // the hosts are sized for 50 blocks a second
		r := run(t, parse(t, small+c.more), c.options)
		if r.LatePairs > 0 {
			r.Delivery.Max = max(r.Delivery.Max, 2001)
		}
		if r.Delivery.Max < c.leastMax || r.Delivery.Max > c.highestMax {
			t.Errorf("%s: %v", name, r)
		}
	}
}

func TestDepthCountsTheChainThatALineForces(t *testing.T) {
	t.Parallel()
	s := parse(t, small)
	s.Links[0].Mbit = new(20.0) // two copies for four receivers
	if r := run(t, s, fleet.Options{}); r.Depth < 2 || r.Depth > 4 {
		t.Error(r)
	}
}

func TestFeasibleNamesWhatIsShort(t *testing.T) {
	t.Parallel()
	const weak = "nodes: [{who: {role: core}, up_mbit: 25}, {who: {role: receiver}, up_mbit: 1}, {who: {role: receiver, count: 1}, up_mbit: 100}]\n"
	for more, want := range map[string]string{
		"": "",
		"nodes: [{who: {role: receiver}, down_mbit: 11}]":                  "",
		"nodes: [{who: {role: receiver}, down_mbit: 10}]":                  "downlink",
		"shared_lines: [{who: {role: receiver}, nodes: 4, down_mbit: 40}]": "downlink",
		"nodes: [{who: {role: receiver}, delay: 900ms}]":                   "distance",
		"events: [{at: 1s, do: link, between: [home, yard], mbit: 10}]":    "way from the cores",
		weak: "",
		weak + "events: [{at: 1s, do: kill, who: {role: receiver, count: 1, pick: busiest}}]": "uplinks",
		strings.Replace(weak, "100}", "100, dialable: false}", 1):                             "uplinks",
		"nodes: [{who: {role: receiver}, dialable: false}]":                                   "",
		"nodes: [{who: {role: core}, dialable: false}]":                                       "cannot be dialed",
	} {
		if err := fleet.Feasible(parse(t, small+more), fleet.Options{}); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", more, err, want)
		}
	}
	for _, name := range []string{"coreless-region", "crowded-hosts", "large-commands", "satellite", "spread-out", "storm", "hubs", "fleet-hubs", "fleet-hubs-night"} {
		if err := fleet.Feasible(stock(t, name), fleet.Options{}); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Drawing until a fleet is feasible must not weed out the hard shapes.
func TestWideDrawsHaveEveryShape(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	for seed := range int64(150) {
		text, options := fleet.Wide(seed + 1)
		s := parse(t, text)
		link := func(is func(l scenario.Link, inside bool) bool) bool {
			return slices.ContainsFunc(s.Links, func(l scenario.Link) bool { return is(l, l.Between[0] == l.Between[1]) })
		}
		for shape, has := range map[string]bool{
			"a wide region": link(func(l scenario.Link, inside bool) bool { return inside && *l.RTT > 40*time.Millisecond }),
			"a satellite":   link(func(l scenario.Link, _ bool) bool { return *l.RTT > 450*time.Millisecond }),
			"a thin link": link(func(l scenario.Link, inside bool) bool {
				return !inside && *l.Mbit < 2*s.Load.PeakRate()*s.Load.MeanBytes()*8/1e6
			}),
			"no cores":        strings.Contains(text, "cores: 0"),
			"shared lines":    len(s.SharedLines) > 0,
			"a weak majority": strings.Contains(text, "share: 0.75}, up_mbit"),
			"a throttle":      strings.Contains(text, "throttle"),
			"a short host":    options.HostProcessors > 0,
			"empty commands":  strings.Contains(text, "bytes: 0,"),
			"1 MiB":           strings.Contains(text, "bytes: 1048576"),
			"a cold start":    s.Warmup == 0,
			"the peak":        s.Load.PeakRate() == 40000,
			"a power cut":     strings.Contains(text, "silent"),
		} {
			if seen[shape] += 0; has {
				seen[shape]++
			}
		}
	}
	for shape, count := range seen {
		if t.Log(shape, count); count < 4 {
			t.Errorf("only %d draws have %s", count, shape)
		}
	}
}

func TestNoRecoveryBeatsItsLines(t *testing.T) {
	t.Parallel()
	o := fleet.Overload{Resource: fleet.Lines, Load: 0.7, Depth: 0.1, Length: 2 * time.Second, Receivers: 6, PerSecond: 2000, Seed: 1}
	r, err := o.Run(fleet.Options{})
	if err != nil {
		t.Fatal(err)
	}
	// A receiver counts as live while it is still a quarter of a second behind.
	if !r.Recovered || r.Took < o.Least()*3/4 || r.Bytes < 0.95 || len(r.Violations) > 0 {
		t.Error(r)
	}
}
