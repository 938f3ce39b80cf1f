package spread_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/membership"
	"tidewater.example/tidewater/internal/gossip/spread"
)

// site is a node in a region, whose own line adds to the round trip of all its links.
type site struct {
	region int
	line   time.Duration
	zone   membership.Zone
}

// sites returns four nodes in each of three regions.
func sites() (all []site) {
	for i := range 12 {
		all = append(all, site{region: i / 4})
	}
	return all
}

// judgeZones links all sites, with round trips that are up to a tenth longer than those given,
// and lets them trade statuses. It returns whether one takes another to be far.
func judgeZones(all []site, inside, between time.Duration, seed uint64) func(from, to int) bool {
	random := rand.New(rand.NewPCG(seed, 0))
	views, policies := make([]gossip.View, len(all)), make([]*spread.Policy, len(all))
	links := map[[2]int]*gossip.Peer{}
	for i, s := range all {
		views[i], policies[i] = gossip.View{Now: time.Hour, Zone: s.zone, Nearest: time.Hour}, spread.New()
		for j, other := range all[:i] {
			trip := between
			if s.region == other.region {
				trip = inside
			}
			trip += s.line + other.line + time.Duration(random.Int64N(int64(trip/10)))
			for _, ends := range [][2]int{{i, j}, {j, i}} {
				v, p := &views[ends[0]], &gossip.Peer{}
				p.Distance, p.Zone = trip, all[ends[1]].zone
				links[ends], v.Peers, v.Nearest = p, append(v.Peers, p), min(v.Nearest, trip)
			}
		}
	}
	for range 3 {
		for i := range all {
			status := gossip.Status{Nearest: views[i].Nearest, Height: policies[i].Tune(&views[i]).Height}
			for j := range all {
				if j != i {
					links[[2]int{j, i}].Status = status
				}
			}
		}
	}
	return func(from, to int) bool { return policies[from].Far(&views[from], links[[2]int{from, to}]) }
}

// expectZones checks each pair of sites.
func expectZones(t *testing.T, all []site, inside, between time.Duration, apart func(a, b site) bool) {
	t.Helper()
	for seed := range uint64(10) {
		far := judgeZones(all, inside, between, seed)
		for i, a := range all {
			for j, b := range all {
				if i != j && far(i, j) != apart(a, b) {
					t.Fatalf("with %v inside regions and %v between, %+v takes %+v to be far: %v", inside, between, a, b, far(i, j))
				}
			}
		}
	}
}

func inOtherRegions(a, b site) bool { return a.region != b.region }

func TestNodesWorkOutTheirZonesFromRoundTrips(t *testing.T) {
	const ms = time.Millisecond
	for _, trips := range [][2]time.Duration{{ms / 10, 5 * ms}, {2 * ms, 8 * ms}, {2 * ms, 70 * ms}, {20 * ms, 30 * ms}, {20 * ms, 150 * ms}} {
		expectZones(t, sites(), trips[0], trips[1], inOtherRegions)
	}
}

func TestANodeBehindASlowLineStaysInItsZone(t *testing.T) {
	all := sites()
	all[0].line, all[1].line, all[5].line = 10*time.Millisecond, 40*time.Millisecond, 100*time.Millisecond
	expectZones(t, all, 2*time.Millisecond, 30*time.Millisecond, inOtherRegions)
}

func TestTwoSlowLinesInAZoneOfThreeAreNotApart(t *testing.T) {
	all := sites()[1:]
	all[0].line, all[1].line = 8*time.Millisecond, 8*time.Millisecond
	expectZones(t, all, 2*time.Millisecond, 70*time.Millisecond, inOtherRegions)
}

func TestANameWinsOverDistance(t *testing.T) {
	all := sites()
	for i := range all { // each zone has nodes in every region
		all[i].zone = membership.Zone(1 + i%2)
	}
	expectZones(t, all, 2*time.Millisecond, 70*time.Millisecond, func(a, b site) bool { return a.zone != b.zone })
}

func TestANodeWithoutANameGoesByDistanceAmongThoseWithOne(t *testing.T) {
	all := sites()
	for i := 0; i < len(all); i += 2 {
		all[i].zone = membership.Zone(1 + all[i].region)
	}
	expectZones(t, all, 2*time.Millisecond, 70*time.Millisecond, inOtherRegions)
}
