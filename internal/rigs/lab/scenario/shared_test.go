package scenario_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

const twoRegions = `
duration: 10s
regions: {a: {cores: 1, receivers: 10}, b: {cores: 0, receivers: 10}}
load: {clients: 1, sizes: [{bytes: 1}], rate: [{at: 0s, per_s: 1}]}
`

func worldWith(t *testing.T, more string) (*scenario.Scenario, *scenario.World) {
	t.Helper()
	s, err := scenario.Parse([]byte(twoRegions + more))
	if err != nil {
		t.Fatal(err)
	}
	return s, scenario.NewWorld(s)
}

func TestALaterSharedLineRegroupsItsNodes(t *testing.T) {
	_, w := worldWith(t, `shared_lines:
  - {who: {role: receiver}, nodes: 4, down_mbit: 100}
  - {who: {role: receiver, region: a, count: 2}, nodes: 2, down_mbit: 7}`)
	sizes := map[[2]int]int{}
	for i, g := range w.Groups() {
		sizes[[2]int{len(g.Members), int(g.DownMbit)}]++
		for _, id := range g.Members {
			if w.GroupOf(id) != i || w.Members()[id].Region != w.Members()[g.Members[0]].Region || w.NarrowestMbit(w.Members()[id]) != g.DownMbit {
				t.Errorf("member %d of %+v", id, g)
			}
		}
	}
	if want := (map[[2]int]int{{2, 7}: 1, {4, 100}: 4, {2, 100}: 1}); !maps.Equal(sizes, want) || w.GroupOf(0) != scenario.NoGroup {
		t.Errorf("groups by size and rate: %v", sizes)
	}
}

func TestAThrottledNodeRunsAtItsOwnPhase(t *testing.T) {
	s, w := worldWith(t, "events: [{at: 0s, do: throttle, who: {role: receiver}, stopped: 60ms, of: 100ms}]")
	w.Apply(w.Resolve(s.Firings()[0], scenario.View{}))
	stopped := 0
	for at := time.Duration(0); at < time.Second; at += time.Millisecond {
		if w.Throttle(1).StoppedFor(at) > 0 {
			stopped++
		}
	}
	if stopped != 600 || w.Throttle(1).Phase == w.Throttle(2).Phase || !w.Running(1) || w.Throttle(0).StoppedFor(0) != 0 {
		t.Errorf("stopped for %d ms by %+v, beside %+v", stopped, w.Throttle(1), w.Throttle(2))
	}
}

func TestBadThrottlesAndSharedLinesAreNamed(t *testing.T) {
	for more, want := range map[string]string{
		"events: [{at: 0s, do: slow_host, who: {role: receiver}}]":             "processors must be 1 or more",
		"events: [{at: 0s, do: throttle, who: {role: receiver}, of: 1s}]":      "stopped is missing",
		"events: [{at: 0s, do: throttle, who: {role: receiver}, stopped: 1s}]": "of must be longer",
		"shared_lines: [{who: {role: receiver}}]":                              "nodes must be",
		"shared_lines: [{nodes: 2}]":                                           "who is missing",
		"shared_lines: [{who: {role: leader}, nodes: 2}]":                      "role: core",
	} {
		if _, err := scenario.Parse([]byte(twoRegions + more)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", more, err)
		}
	}
}
