package fleet_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

// Each receiver runs for 14 ms in 100. The seeds differ in where the weak uplinks are.
func TestHostsThatStallAreOnTime(t *testing.T) {
	for share, p99 := range map[float64]float64{1: 2000, 0.3: 500} {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			t.Parallel()
			s := stock(t, "stalling-hosts")
			s.Events[0].Who.Share, s.Duration = new(share), 12*time.Second
			if err := fleet.Feasible(s, fleet.Options{}); err != nil {
				t.Fatal(err)
			}
			for range 6 {
				if r := run(t, s, fleet.Options{}); len(r.Violations) > 0 || r.Delivery.P99 > p99 {
					t.Errorf("with seed %d: %v", s.Seed, r)
				}
				s.Seed++
			}
		})
	}
}

// The receivers need a fifth more time than they get, so they fall behind. Copies would take more of it.
func TestAFleetThatIsShortOfTimeWastesLittle(t *testing.T) {
	t.Parallel()
	s := stock(t, "stolen-time")
	s.Events[0].Who.Role, s.Events[0].For, s.Duration = scenario.ReceiverRole, 6*time.Second, 12*time.Second
	if fleet.Feasible(s, fleet.Options{}) == nil {
		t.Fatal("the processors are enough")
	}
	r := run(t, s, fleet.Options{LateUntil: time.Hour})
	if len(r.Violations) > 0 || r.Delivery.Max < 1000 || r.Copies > 1.01 {
		t.Error(r)
	}
}

const narrowingWhileStalling = `
name: narrowing-while-stalling
seed: 1
warmup: 4s
duration: 18s
regions: {home: {cores: 3, receivers: 30}}
links: [{between: [home, home], rtt: 10ms}]
nodes:
  - {who: {role: any}, up_mbit: 200, down_mbit: 1000}
load: {clients: 1, sizes: [{bytes: 1024, share: 1}], rate: [{at: 0s, per_s: 2000}]}
events:
  - {at: 0s, for: 18s, do: throttle, who: {role: receiver}, stopped: 80ms, of: 100ms}
  - {at: 5s, for: 13s, do: node, who: {role: receiver, share: 0.3, pick: busiest}, up_mbit: 5}
`

func TestUplinksThatNarrowOnHostsThatStallMakeNobodyLate(t *testing.T) {
	t.Parallel()
	s := parse(t, narrowingWhileStalling)
	for _, event := range s.Events {
		alone := *s
		alone.Events = []scenario.Event{event}
		expectOnTime(t, &alone, fleet.Options{})
	}
	expectLate(t, "Receivers on busy machines are late", s, fleet.Options{}, 5700)
}
