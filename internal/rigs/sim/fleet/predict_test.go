package fleet_test

import (
	"math"
	"reflect"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/forced"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

// With 1,000 commands of 1 KiB a second, and a round each millisecond.
func TestBlocksEndWhereTheCoresPolicySays(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		every, bytes    string
		blocks, waitsMs float64
	}{{"100ms", "1000000", 10, 50}, {"10ms", "1000000", 100, 5}, {"2s", "20480", 50, 10}} {
		settings, err := forced.Parse("fixed", 0, map[string]string{
			"seal_every_seconds": c.every, "seal_bytes": c.bytes, "propose_every_seconds": "1ms", "batch_every_seconds": "0s",
		})
		if err != nil {
			t.Fatal(err)
		}
		r := run(t, parse(t, small), fleet.Options{Forced: settings})
		if waits := r.EndToEnd.P50 - r.Delivery.P50; math.Abs(r.BlocksPerSecond/c.blocks-1) > 0.1 || math.Abs(waits-c.waitsMs) > 3 {
			t.Errorf("%+v: %v", c, r)
		}
	}
}

func TestALineBindsSmallPiecesToo(t *testing.T) {
	t.Parallel()
	s := parse(t, small+"shared_lines: [{who: {role: core}, nodes: 3, up_mbit: 7}]")
	if r := run(t, s, fleet.Options{BlockBytes: 2 << 10, FailFast: true}); r.LatePairs == 0 {
		t.Error(r)
	}
}

func TestAHostThatStallsDeliversNothing(t *testing.T) {
	t.Parallel()
	stalls := fleet.Stalls{For: 200 * time.Millisecond, Every: time.Second}
	if r := run(t, parse(t, small), fleet.Options{Stalls: stalls}); r.Delivery.P99 < 150 || r.Delivery.P50 > 100 {
		t.Error(r)
	}
}

func TestWhyNamesWhatIsShortAndChangesNothing(t *testing.T) {
	t.Parallel()
	for event, want := range map[string]fleet.Cause{
		"link, between: [home, yard], mbit: 4":                     fleet.FullLink,
		"throttle, who: {role: receiver}, stopped: 2900ms, of: 3s": fleet.StalledHost,
	} {
		s := parse(t, small+"events: [{at: 0s, do: "+event+"}]")
		options := fleet.Options{FailFast: true, BlockBytes: 160 << 10}
		plain := run(t, s, options)
		options.Why = true
		r := run(t, s, options)
		if r.Why == nil || r.Why.Cause != want {
			t.Errorf("%s: %v", event, r)
		}
		if r.Why, r.Violations = nil, plain.Violations; !reflect.DeepEqual(r, plain) {
			t.Errorf("%s: asking why made\n%v\nof\n%v", event, r, plain)
		}
	}
}

func TestAFleetStaysLateOnlyWhileItsCauseDoes(t *testing.T) {
	t.Parallel()
	for lasts, want := range map[string]bool{"5s": false, "1h": true} {
		s := parse(t, small+"events: [{at: 0s, for: "+lasts+", do: link, between: [home, yard], mbit: 4}]")
		if got, err := fleet.StaysLate(s, fleet.Options{BlockBytes: 160 << 10}); got != want || err != nil {
			t.Errorf("with half a stream for %s: got %v, %v", lasts, got, err)
		}
	}
}

func TestEachTermOfAnOrdinaryFleetCounts(t *testing.T) {
	t.Parallel()
	link := func(a, b string, rtt time.Duration) []scenario.Link {
		return []scenario.Link{{Between: []string{a, b}, RTT: &rtt}}
	}
	for _, c := range []struct {
		more  string
		links []scenario.Link
		want  bool
	}{
		{"nodes: [{who: {role: receiver}, down_mbit: 13}]", link("home", "yard", 150*time.Millisecond), true},
		{"nodes: [{who: {role: receiver, count: 2}, up_mbit: 4}]", link("yard", "yard", 20*time.Millisecond), true},
		{"nodes: [{who: {role: receiver, count: 3}, up_mbit: 4}]", nil, false},
		{"events: [{at: 1s, do: node, who: {role: receiver}, down_mbit: 12}]", nil, false},
		{"", link("home", "yard", 151*time.Millisecond), false},
		{"", link("yard", "yard", 21*time.Millisecond), false},
	} {
		s := parse(t, small+c.more)
		if s.Links = c.links; fleet.Ordinary(s, fleet.Options{}) != c.want {
			t.Errorf("%s %v: want %v", c.more, c.links, c.want)
		}
	}
}
