package fleet_test

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

// These cases show known issues. Any change to gossip draws their runs anew, so no mark rests on one seed.

// mostSeeds finds an issue that one seed in five shows, but for one time in a thousand.
const mostSeeds = 30

// expectLate runs a case whose capacities allow every promise, from its own seed on, until a run is late.
func expectLate(t *testing.T, issue string, s *scenario.Scenario, options fleet.Options, longestMs float64) {
	t.Helper()
	late := lateness(t, s, options, longestMs)
	for next := *s; late == nil && next.Seed < s.Seed+mostSeeds; {
		next.Seed++
		if fleet.Feasible(&next, options) == nil {
			late = lateness(t, &next, options, longestMs)
		}
	}
	knownbug.Always(t, issue, late)
}

// allowLate runs only the case's own seed. It is for an issue that too few seeds show to search for one.
func allowLate(t *testing.T, issue string, s *scenario.Scenario, options fleet.Options, longestMs float64) {
	t.Helper()
	knownbug.Sometimes(t, issue, lateness(t, s, options, longestMs))
}

// lateness returns a run's one expected failure. It is expected only up to the longest wait that is known of the case.
func lateness(t *testing.T, s *scenario.Scenario, options fleet.Options, longestMs float64) error {
	t.Helper()
	if err := fleet.Feasible(s, options); err != nil {
		t.Fatal(err)
	}
	options.LateUntil = time.Hour // late blocks are counted, and leave the list of violations to the other promises
	r := run(t, s, options)
	if len(r.Violations) > 0 || r.Delivery.Max > longestMs {
		t.Errorf("with seed %d, it is worse than is known: %v", s.Seed, r)
	}
	if r.LatePairs == 0 {
		return nil
	}
	return fmt.Errorf("with seed %d, %d deliveries were late, and took up to %.0f ms", s.Seed, r.LatePairs, r.Delivery.Max)
}

func expectOnTime(t *testing.T, s *scenario.Scenario, options fleet.Options) {
	t.Helper()
	if r := run(t, s, options); len(r.Violations) > 0 || r.LatePairs > 0 {
		t.Error(r)
	}
}

func expectLateDraw(t *testing.T, issue string, draw int64) {
	t.Helper()
	text, options := fleet.Wide(draw)
	expectLate(t, issue, parse(t, text), options, 4200)
}

func TestFleetsWithRoomToSpareAreOnTime(t *testing.T) {
	for name, draw := range map[string]int64{"no fault": 300103, "a load that steps up, on other seeds": 200016} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text, options := fleet.Wide(draw)
			s := parse(t, text)
			for range 4 {
				expectOnTime(t, s, options)
				s.Seed++
			}
		})
	}
	t.Run("a load that steps up", func(t *testing.T) {
		t.Parallel()
		text, options := fleet.Wide(200016)
		s := parse(t, text)
		s.Seed = 200037
		expectOnTime(t, s, options)
	})
	for name, draw := range map[string]int64{"a cold start": 200029, "a very long link": 176} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectLateDraw(t, "Some fleets get late deliveries although they have room", draw)
		})
	}
}

func TestAFleetRecoversFromAShortageOfItsLines(t *testing.T) {
	for _, load := range []float64{0.7, 0.85, 0.95} {
		t.Run(fmt.Sprint(load), func(t *testing.T) {
			t.Parallel()
			o := fleet.Overload{Resource: fleet.Lines, Load: load, Depth: 0.1, Length: time.Second, Receivers: 30, PerSecond: 4000}
			var slow error
			for o.Seed = 1; o.Seed <= 30 && slow == nil; o.Seed++ {
				r, err := o.Run(fleet.Options{})
				if err != nil || len(r.Violations) > 0 {
					t.Fatal(r, err)
				}
				if !r.Recovered {
					t.Errorf("with seed %d, it is worse than is known: %v", o.Seed, r)
				}
				if r.Fault() != "" {
					slow = errors.New(r.String())
				}
			}
			knownbug.Always(t, "A fleet with nearly full lines is slow to make up an overload", slow)
		})
	}
}

// With processors to spare, the same draw's worst wait is 1.1 s.
func TestHostsWithLittleTimeToSpareAreOnTime(t *testing.T) {
	t.Parallel()
	expectLateDraw(t, "Receivers on busy machines are late", 701205)
}

// longestWaitForLarge is the longest known wait for commands of 1 MiB, in ms.
const longestWaitForLarge = 3938

// Each seed draws other arrivals. Only those that leave less than a quarter of the promise to spare may be late.
func TestTheLargestCommandsAreOnTimeOnThinUplinks(t *testing.T) {
	t.Parallel()
	const runs, mostLate = 30, 6
	text, options := fleet.Wide(182)
	s := parse(t, text)
	options.LateUntil = time.Hour
	late := 0
	for range runs {
		r := run(t, s, options)
		if r.LatePairs > 0 {
			late++
		}
		avoidable := r.LatePairs > 0 && fleet.Feasible(s, options) == nil
		if len(r.Violations) > 0 || r.Delivery.Max > longestWaitForLarge || avoidable {
			t.Errorf("with seed %d: %v", s.Seed, r)
		}
		s.Seed++
	}
	if late > mostLate {
		t.Errorf("%d of %d seeds were late", late, runs)
	}
	s.Seed = 213
	expectOnTime(t, s, options)
}

// Its cores take on more lanes in a thin stream than they can feed at the first command of 1 MiB.
func TestTheFirstLargeCommandInAThinStreamIsOnTime(t *testing.T) {
	t.Parallel()
	text, options := fleet.Wide(800928)
	expectLate(t, "Bursts and very large commands can be late", parse(t, text), options, longestWaitForLarge)
}

// Of the hundred receivers that can be dialed, eighty die.
func TestALargeFleetThatFewCanDialIsOnTime(t *testing.T) {
	t.Parallel()
	s := shortened(t, "fleet-night", 1000, 5*time.Second)
	s.Events[0].At, s.Load.Rate[0].PerS = time.Second, 40
	expectOnTime(t, s, fleet.Options{Undialable: 0.9, StayDead: true})
}

func TestLiarsBehindALongLinkMakeNobodyLate(t *testing.T) {
	t.Parallel()
	text, options := fleet.Chaos(192)
	s := parse(t, text)
	s.Seed, s.Events = 1, slices.DeleteFunc(s.Events, func(e scenario.Event) bool { return e.Do == scenario.Tune })
	expectOnTime(t, s, options)
	s.Seed = 2039
	expectOnTime(t, s, options)
	s.Seed = 2184
	allowLate(t, "A hostile receiver can slow others down", s, options, 7000)
}

func TestFewReceiversMoveAtOnceWhenAllUplinksNarrow(t *testing.T) {
	t.Parallel()
	const mostShare = 0.25 // the scenario's own target
	r := run(t, shortened(t, "herd", 60, 24*time.Second), fleet.Options{})
	if len(r.Violations) > 0 || r.PeakSwitchShare > mostShare {
		t.Error(r)
	}
}

func TestUplinksThatNarrowTwentyfoldMakeNobodyLate(t *testing.T) {
	t.Parallel()
	const narrowing = "events: [{at: 0s, for: 8s, do: node, who: {role: receiver, share: 0.4, pick: busiest}, up_mbit: 3.5}]"
	s := parse(t, strings.Replace(edge, "load:", "  - {who: {role: receiver}, up_mbit: 70}\nload:", 1)+narrowing)
	s.Regions[1].Receivers, s.Duration = 20, 10*time.Second
	calm := *s
	calm.Events = nil
	expectOnTime(t, &calm, fleet.Options{})
	expectLate(t, "Uplinks that suddenly narrow make other receivers late", s, fleet.Options{}, 2600)
}

// onSharedHosts puts 32 receivers on each host, as in the runs on many machines, where some time was stolen too.
func onSharedHosts(s *scenario.Scenario, processors float64) fleet.Options {
	s.SharedLines = []scenario.SharedLine{{Who: &scenario.Selector{Role: scenario.ReceiverRole}, Nodes: 32}}
	stalls := fleet.Stalls{For: 20 * time.Millisecond, Every: 200 * time.Millisecond}
	return fleet.Options{Noise: time.Millisecond, HostProcessors: processors, Stalls: stalls}
}

// Commands of 144 bytes make the stream as large as the real one.
func TestAHerdOnNearlyFullLinesIsOnTime(t *testing.T) {
	t.Parallel()
	s := shortened(t, "fleet-herd", 160, 9*time.Second)
	s.Seed, s.Events[0].At, s.Load.Sizes[0].Bytes = 44, 0, 144
	options := onSharedHosts(s, 2.2)
	expectOnTime(t, s, options)

	// Half of the seeds are late, so one seed says little. The bounds are what these seeds gave at daa1a262.
	const firstSeed, longMs, mostLong, longestMs = 40, 2600, 4, 4600
	results := make([]*fleet.Result, mostSeeds)
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for i := range results {
		drawn, lenient := *s, options
		drawn.Seed, lenient.LateUntil = firstSeed+int64(i), time.Hour
		runs.Go(func() (err error) {
			results[i], err = fleet.Run(&drawn, lenient)
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		t.Fatal(err)
	}
	var late error
	var longWaits []float64
	for i, r := range results {
		if len(r.Violations) > 0 || r.Delivery.Max > longestMs {
			t.Errorf("with seed %d, it is worse than is known: %v", firstSeed+i, r)
		}
		if r.Delivery.Max > longMs {
			longWaits = append(longWaits, r.Delivery.Max)
		}
		if r.LatePairs > 0 {
			late = errors.Join(late, fmt.Errorf("with seed %d, a delivery took %.0f ms", firstSeed+i, r.Delivery.Max))
		}
	}
	if len(longWaits) > mostLong {
		t.Errorf("more runs than is known have long waits: %.0f ms", longWaits)
	}
	knownbug.Always(t, "Uplinks that suddenly narrow make other receivers late", late)
}

// With 2.2 processors for each host, the worst wait is 0.7 s.
func TestACrowdThatReturnsToSharedHostsMakesNobodyLate(t *testing.T) {
	t.Parallel()
	s := parse(t, westernCrowd)
	s.Seed = 3
	allowLate(t, "Receivers on busy machines are late", s, onSharedHosts(s, 1.6), 4200)
}
