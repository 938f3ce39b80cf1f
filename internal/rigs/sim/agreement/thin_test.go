package agreement_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/rigs/sim/agreement"
)

// A run's own load varies by a few percent.
const fullRate = 0.9

func everyLink(streams float64) agreement.Thin {
	return agreement.Thin{Links: [3][3]float64{{0, streams, streams}, {streams, 0, streams}, {streams, streams, 0}}}
}

// intoTheWest leaves little for the direct link from the east.
func intoTheWest(streams float64) (thin agreement.Thin) {
	thin.Links[agreement.Central][agreement.West], thin.Links[agreement.East][agreement.West] = streams, streams/10
	return thin
}

func flowOf(t *testing.T, thin agreement.Thin) agreement.Flow {
	t.Helper()
	thin.Seed = *firstSeed
	flow, err := agreement.RunThin(thin)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%+v", flow)
	return flow
}

func TestRoomForOneStreamIsEnough(t *testing.T) {
	long.Test(t)
	returning := intoTheWest(1.6)
	returning.Absent, returning.AbsentFor = paxos.Only(5)|paxos.Only(6), time.Second
	for name, thin := range map[string]agreement.Thin{
		"between all regions":        everyLink(1.2),
		"into one region":            intoTheWest(1.2),
		"into a region that is back": returning,
		"into the middle's cores":    {Downlinks: [7]float64{3: 1.2, 4: 1.2}},
		"out of the middle's cores":  {Uplinks: [7]float64{3: 1.5, 4: 1.5}},
	} {
		t.Run(name, func(t *testing.T) {
			flow := flowOf(t, thin)
			if flow.Committed < fullRate || slices.Max(flow.Lag[:]) > time.Second/2 || flow.Takeovers > 0 {
				t.Error("the cores do not keep up under one leader")
			}
		})
	}
}

func TestARegionThatReturnsCatchesUpOnOneCopy(t *testing.T) {
	long.Test(t)
	const east, west = agreement.East, agreement.West
	for _, streams := range []float64{1.4, 1.8, 2.7} {
		for _, away := range []time.Duration{time.Second / 2, 2 * time.Second} {
			t.Run(fmt.Sprint(streams, " streams after ", away), func(t *testing.T) {
				t.Parallel()
				thin := agreement.Thin{Layout: agreement.Layout{4: west, west, west}, Absent: 0b1110000, AbsentFor: away}
				thin.Links[east][west], thin.Links[west][east] = streams, streams
				oneCopy := time.Duration(float64(away) / (streams - 1))
				if flow := flowOf(t, thin); flow.CatchUp > oneCopy+time.Second/2 || flow.Takeovers > 0 {
					t.Errorf("one copy in the room that the stream leaves takes %v", oneCopy)
				}
			})
		}
	}
}

// The three regions' own lines fill, as those of real machines did, and drop statuses too.
func TestARegionThatReturnsOverLinksThatDropChangesNoLeader(t *testing.T) {
	for name, absent := range map[string]paxos.Set{"the east": 0b0000111, "the west": 0b1100000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			flow := flowOf(t, agreement.Thin{Gateways: [3]float64{4, 4, 4}, Buffer: 50 * time.Millisecond, Absent: absent, AbsentFor: 3 * time.Second})
			if flow.Takeovers > 0 || flow.LongestGap > 150*time.Millisecond || flow.CatchUp > 3*time.Second {
				t.Error("the cores that stayed suffer, or the others do not catch up")
			}
		})
	}
}

func TestDrawnThinLinks(t *testing.T) {
	long.Test(t)
	for i := range uint64(cmp.Or(*seedCount, 4)) {
		t.Run(fmt.Sprint("seed ", *firstSeed+i), func(t *testing.T) {
			t.Parallel()
			thin := agreement.DrawThin(*firstSeed + i)
			flow, err := agreement.RunThin(thin)
			// One takeover may be that of a core that is better placed.
			if err != nil || flow.Committed < fullRate || flow.LateTakeovers > 1 || flow.LongestLag > time.Second || flow.CatchUp > thin.OneCopy()+2*time.Second {
				t.Errorf("%+v gave %+v, %v", thin, flow, err)
			}
		})
	}
}

func TestCommitsFollowWhatThinLinksCarry(t *testing.T) {
	for _, streams := range []float64{0.6, 0.3} {
		if flow := flowOf(t, everyLink(streams)); flow.Committed < streams*3/4 {
			t.Errorf("links of %v streams commit %.2f", streams, flow.Committed)
		}
	}
}

func TestASickMinorityHoldsUpNobodyElse(t *testing.T) {
	for name, thin := range map[string]agreement.Thin{
		"its link":  intoTheWest(0.5),
		"its lines": {Downlinks: [7]float64{5: 0.5, 6: 0.5}},
	} {
		t.Run(name, func(t *testing.T) {
			flow := flowOf(t, thin)
			if flow.Committed < fullRate || flow.Takeovers > 0 || slices.Max(flow.WaitP99[:agreement.West]) > 50*time.Millisecond {
				t.Error("the majority suffers")
			}
		})
	}
}

func TestACoreThatLagsFetchesFewDuplicates(t *testing.T) {
	const line = 0.5
	if flow := flowOf(t, agreement.Thin{Downlinks: [7]float64{5: line}}); flow.Applied[5] < line/2 {
		t.Errorf("a line of %v streams brings %.2f", line, flow.Applied[5])
	}
}
