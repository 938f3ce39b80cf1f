package fleet_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

// One region of a firm. Its hubs' lines are 500 times as wide as any that they can time them against.
const firmRegion = `
name: firm
seed: 1
warmup: 8s
duration: 6s
regions: {home: {cores: 3, receivers: 302}}
links: [{between: [home, home], rtt: 2ms}]
nodes:
  - {who: {role: core}, up_mbit: 200, down_mbit: 200}
  - {who: {role: receiver}, up_mbit: 2, down_mbit: 20, delay: 3ms, dialable: false}
  - {who: {role: receiver, count: 2}, up_mbit: 10000, down_mbit: 10000, delay: 0ms, dialable: true}
load: {clients: 4, commands: dispatch, rate: [{at: 0s, per_s: 1200}]}
`

// dialsToSettle returns the dials of each node in the warm-up. Most are one round of calls that fail, by which it learns of the firewalls.
func dialsToSettle(t *testing.T) float64 {
	t.Helper()
	s := parse(t, firmRegion)
	s.Duration = 100 * time.Millisecond
	r := run(t, s, fleet.Options{})
	if r.DialsPerNode > 32 {
		t.Errorf("it takes over two rounds of calls to start: %v", r)
	}
	return r.DialsPerNode
}

func TestTwoHubsFeedHundredsAndSpareTheCores(t *testing.T) {
	t.Parallel()
	s := parse(t, firmRegion)
	r := run(t, s, fleet.Options{FailFast: true})
	if len(r.Violations) > 0 || r.Delivery.Max > 100 || r.CoreCopies > 4 || r.DialsPerNode > dialsToSettle(t)+2 { // each depot asks for one more call back
		t.Error(r)
	}
}

func TestTheDepotsOfADeadHubMoveToAnotherThatTheyKnow(t *testing.T) {
	t.Parallel()
	const death = "events: [{at: 2s, do: kill, who: {role: receiver, count: 1, pick: busiest}, silent: true}]"
	r := run(t, parse(t, firmRegion+death), fleet.Options{FailFast: true, StayDead: true})
	if len(r.Violations) > 0 || r.Delivery.Max > 1000 || r.Copies > 1.02 || r.DialsPerNode > dialsToSettle(t)+3 {
		t.Error(r)
	}
}

func TestOneCoreFeedsAsManyAsItsLineAllows(t *testing.T) {
	t.Parallel()
	s := parse(t, firmRegion)
	s.Regions[0].Cores, s.Nodes, s.Load.Rate[0].PerS = 1, s.Nodes[:2], 1
	expectOnTime(t, s, fleet.Options{})
}

func TestFirmDrawsHaveReceiversThatCannotBeDialed(t *testing.T) {
	for seed := range int64(5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			text, _ := fleet.Firm(seed)
			world, undialable := scenario.NewWorld(parse(t, text)), 0
			for _, change := range world.Lines(scenario.View{}) {
				world.Apply(change)
			}
			for _, m := range world.Members() {
				if !world.Dialable(m.ID) {
					undialable++
				}
			}
			if undialable == 0 {
				t.Error(text)
			}
		})
	}
}

// Its 288 depots learn at one moment that they cannot be dialed, and look for hubs beyond a link of 2.6 Mbit/s too.
func TestDepotsThatLookForHubsSpareAThinLink(t *testing.T) {
	t.Parallel()
	text, options := fleet.Firm(2)
	expectLate(t, "Some fleets get late deliveries although they have room", parse(t, text), options, 4200)
}

// The cores have far more depots than hubs for neighbors. Pieces that suited the depots' uplinks would take more time than the hubs have.
func TestHubsAtThePeakGetPiecesThatTheyCanAfford(t *testing.T) {
	t.Parallel()
	s := parse(t, `
name: hubs-at-the-peak
seed: 1
warmup: 8s
duration: 5s
regions: {home: {cores: 3, receivers: 152}}
links: [{between: [home, home], rtt: 2ms}]
nodes:
  - {who: {role: core}, up_mbit: 2000, down_mbit: 2000}
  - {who: {role: receiver}, up_mbit: 20, down_mbit: 200, delay: 3ms, dialable: false}
  - {who: {role: receiver, count: 2}, up_mbit: 10000, down_mbit: 10000, delay: 0ms, dialable: true}
load: {clients: 4, commands: dispatch, rate: [{at: 0s, per_s: 400}, {at: 1ms, per_s: 40000, ramp: 3s}]}
`)
	if r := run(t, s, fleet.Options{FailFast: true}); len(r.Violations) > 0 || r.Delivery.P99 > 100 {
		t.Error(r)
	}
}
