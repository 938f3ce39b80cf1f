package fleet_test

import (
	"flag"
	"fmt"
	"reflect"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

var (
	seeds   = flag.Int64("seeds", 12, "how many random scenarios TestSeeds runs")
	ordeals = flag.Int64("ordeals", 2, "how many busy random scenarios TestOrdeals runs")
)

// run simulates a staged fleet, which makes the test a long one. A plain run has the seeds.
func run(t *testing.T, s *scenario.Scenario, options fleet.Options) *fleet.Result {
	t.Helper()
	long.Test(t)
	return simulate(t, s, options)
}

func simulate(t *testing.T, s *scenario.Scenario, options fleet.Options) *fleet.Result {
	t.Helper()
	result, err := fleet.Run(s, options)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func parse(t *testing.T, text string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func chaos(t *testing.T, seed int64) *fleet.Result {
	t.Helper()
	text, options := fleet.Chaos(seed)
	return simulate(t, parse(t, text), options)
}

func TestSeeds(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			if result := chaos(t, seed+1); len(result.Violations) > 0 {
				t.Errorf("%v\nreplay: go run ./internal/rigs/sim/fleetsim --chaos %d --trace", result, seed+1)
			}
		})
	}
}

func TestOrdeals(t *testing.T) {
	for seed := range *ordeals {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			text, options := fleet.Ordeal(seed + 1)
			if result := run(t, parse(t, text), options); len(result.Violations) > 0 {
				t.Errorf("%v\nreplay: go run ./internal/rigs/sim/fleetsim --ordeal %d --trace", result, seed+1)
			}
		})
	}
}

func TestASeedGivesTheSameRunEachTime(t *testing.T) {
	t.Parallel()
	for seed := range int64(3) {
		if a, b := chaos(t, seed), chaos(t, seed); !reflect.DeepEqual(a, b) {
			t.Errorf("%v\n%v", a, b)
		}
	}
}

// shortened returns a stock scenario with fewer receivers, for a shorter time.
func shortened(t *testing.T, name string, receivers int, duration time.Duration) *scenario.Scenario {
	t.Helper()
	s := stock(t, name)
	fleet.Scale(s, receivers)
	s.Warmup, s.Duration = 6*time.Second, duration
	return s
}

func TestTreesStayInTheirRegionsAndSurviveTheDeathOfTheirBusiestRelays(t *testing.T) {
	t.Parallel()
	s := shortened(t, "fleet-night", 90, 6*time.Second)
	s.Events[0].At = 3 * time.Second
	r := run(t, s, fleet.Options{OneSeed: true, StayDead: true})
	if len(r.Violations) > 0 || r.Copies > 1.01 || r.Delivery.Max > 500 || r.CrossRegionCopies > 2 || r.CoreCopies > 3.5 {
		t.Error(r)
	}
}

func TestNightTreesSurviveATenfoldStep(t *testing.T) {
	t.Parallel()
	if r := run(t, shortened(t, "dawn", 45, 8*time.Second), fleet.Options{}); len(r.Violations) > 0 || r.Copies > 1.03 || r.Delivery.Max > 1000 {
		t.Error(r)
	}
}

func TestABadNeighborCostsOnlyTime(t *testing.T) {
	for _, vice := range fleet.Vices() {
		t.Run(string(vice), func(t *testing.T) {
			t.Parallel()
			r := run(t, shortened(t, "herd", 30, 6*time.Second), fleet.Options{Bad: map[fleet.Vice]int{vice: 2}})
			if len(r.Violations) > 0 || r.Copies > 1.03 || r.Delivery.Max > 1000 || r.SwitchesPerNodeMin == 0 {
				t.Error(r)
			}
		})
	}
}

// The checks must be able to fail: no protocol keeps the promise over such links.
func TestALateBlockIsAViolation(t *testing.T) {
	t.Parallel()
	s := shortened(t, "smoke", 3, 3*time.Second)
	delay := 2100 * time.Millisecond
	s.Events = []scenario.Event{{Do: scenario.SetLine, Line: scenario.Line{Who: &scenario.Selector{Role: scenario.ReceiverRole}, Delay: &delay}}}
	if r := run(t, s, fleet.Options{}); len(r.Violations) == 0 || r.LatePairs == 0 {
		t.Error(r)
	}
}
