// Package dispatch makes up a haulier's commands, as a load: JSON of about 1 KB, with Zipf-distributed routes.
package dispatch

import (
	"encoding/base64"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Profile says how much of a command is entropy.
type Profile string

const (
	// Typical commands have a fresh UUID and trace id. Each stop has a fresh consignment number, place, weight and
	// time, which real routes would repeat. The rest follows from the route, or comes from small vocabularies.
	Typical Profile = "dispatch"
	// Signed commands also have a signature of 64 bytes and a hash of 32.
	Signed Profile = "dispatch-signed"
	// Opaque commands have a routing header and an encrypted body, in base64.
	Opaque Profile = "dispatch-opaque"
)

const routes, depots = 200_000, 2500

var (
	regions = []string{"east", "central", "west"}
	reasons = []string{
		"DRIVER_HOURS", "VEHICLE_FAULT", "WEATHER", "CAPACITY", "CUSTOMER_REQUEST", "ROAD_CLOSURE", "REBALANCE",
		"LATE_INBOUND",
	}
	services = []string{"STANDARD", "STANDARD", "STANDARD", "EXPRESS", "CHILLED", "HAZMAT", "TWO_PERSON"}
	words    = []string{
		"driver", "called", "gate", "blocked", "trailer", "swap", "at", "dock", "waiting", "for", "customer", "ice",
		"on", "ramp", "tail", "lift", "broken", "use", "rear", "entrance", "after", "inspection", "pallet", "damaged",
		"reefer", "alarm", "late", "from", "hub", "confirm", "with", "yard",
	}
)

type stop struct {
	Consignment, Site, Service     string
	MicroLat, MicroLon, Hectograms int64
	ETA                            time.Time
}

type command struct {
	Type, Region, Depot, FromDepot, Route string
	ID, Trace, IssuedAt, Actor, Lock      string
	Vehicle, Driver, Reason, Note         string
	Manifest, Sig, Sealed                 string
	IfVersion                             int64
	TTLms                                 int
	Stops                                 []stop
}

// assignment is where a route is, after so many changes.
type assignment struct {
	depot   int
	version int64
}

// Generator makes commands, which follow from its seed.
type Generator struct {
	// Now dates the commands, and moves by Step before each.
	Now  time.Time
	Step time.Duration

	profile Profile
	random  *rand.Rand
	zipf    *rand.Zipf
	moved   map[uint64]assignment
	// room holds the last command's stops.
	room []stop
}

// New returns a generator whose dates are those of 40,000 commands a second.
func New(seed uint64, profile Profile) *Generator {
	random := rand.New(rand.NewPCG(seed, 7))
	return &Generator{
		Now: time.Date(2027, 1, 8, 14, 0, 0, 0, time.UTC), Step: 25 * time.Microsecond,
		profile: profile, random: random, zipf: rand.NewZipf(random, 1.1, 8, routes-1), moved: map[uint64]assignment{},
	}
}

// Next returns the next command, which has no line break.
func (g *Generator) Next() []byte { return g.AppendNext(make([]byte, 0, 1792)) }

// AppendNext appends what Next would return.
func (g *Generator) AppendNext(b []byte) []byte {
	r := g.random
	g.Now = g.Now.Add(g.Step)
	route := g.zipf.Uint64()
	at, moved := g.moved[route]
	if !moved {
		at.depot = int(mix(route)%depots) + 1
	}
	c := g.head(route, at.depot)
	stops := 2 + r.IntN(4)
	switch p := r.Float64(); {
	case p < 0.6:
		c.Type, c.Lock, c.TTLms = "lock.grant", numbered(c.Depot+"/dock-", r.IntN(24), 2), 15000*(1+r.IntN(8))
	case p < 0.9998:
		g.reassign(&c, route, at)
		stops += 1 + r.IntN(3)
	default:
		c.Type, c.Route, c.Reason = g.pick([]string{"depot.close", "depot.open"}), "", g.pick(reasons)
	}
	if r.IntN(5) == 0 {
		for range 4 + r.IntN(10) {
			c.Note += g.pick(words) + " "
		}
	}
	c.Stops = g.stops(stops, at.depot)
	switch g.profile {
	case Signed:
		c.Manifest, c.Sig = hex.EncodeToString(g.bytes(32)), base64.StdEncoding.EncodeToString(g.bytes(64))
	case Opaque:
		sealed := base64.StdEncoding.EncodeToString(g.bytes(640))
		c = command{Type: c.Type, Region: c.Region, Depot: c.Depot, Route: c.Route, ID: c.ID, Sealed: sealed}
	default:
	}
	return c.appendJSON(b)
}

// head returns what every command has.
func (g *Generator) head(route uint64, depot int) command {
	region := regions[(depot-1)%len(regions)]
	id := g.bytes(16)
	id[6], id[8] = id[6]&15|64, id[8]&63|128
	digits := hex.EncodeToString(id)
	return command{
		Region: region, Depot: depotName(depot), Route: numbered("R-", mix(route)%9_999_991, 7),
		ID:       digits[:8] + "-" + digits[8:12] + "-" + digits[12:16] + "-" + digits[16:20] + "-" + digits[20:],
		Trace:    "00-" + hex.EncodeToString(g.bytes(16)) + "-" + hex.EncodeToString(g.bytes(8)) + "-01",
		IssuedAt: g.Now.Add(-time.Duration(g.random.IntN(20000)) * time.Microsecond).Format("2006-01-02T15:04:05.000000Z"),
		Actor:    numbered("planner-"+region+"-", g.random.IntN(40), 2),
		Vehicle:  numbered("KH-", mix(route+1e6)%60000, 5),
		Driver:   numbered("D", mix(route+2e6)%900000, 6),
	}
}

// reassign has a command move a route to a neighbor in the same region.
func (g *Generator) reassign(c *command, route uint64, from assignment) {
	to := from.depot + len(regions)*(g.random.IntN(7)-3)
	if to < 1 || to > depots {
		to = from.depot
	}
	if from.version > 0 && g.random.IntN(50) == 0 {
		from.version-- // a planner that has lost a race
	} else {
		g.moved[route] = assignment{to, from.version + 1}
	}
	c.Type, c.FromDepot, c.Depot = "route.reassign", c.Depot, depotName(to)
	c.IfVersion, c.Reason = from.version, g.pick(reasons)
}

func (g *Generator) stops(count, depot int) []stop {
	r, eta := g.random, g.Now
	lat, lon := 30+float64(mix(uint64(depot))%1700)/100, -122+float64(mix(uint64(depot)+9999)%4800)/100
	near := func(degrees float64) int64 { return int64(math.Round((degrees + r.NormFloat64()*.3) * 1e6)) }
	g.room = slices.Grow(g.room[:0], count)
	stops := g.room[:count]
	for i := range stops {
		eta = eta.Add(time.Duration(300+r.IntN(3000)) * time.Second)
		stops[i] = stop{
			Consignment: numbered("KH", r.Uint64N(1e10), 10), Site: numbered("S-", r.IntN(400000), 6),
			MicroLat: near(lat), MicroLon: near(lon), ETA: eta,
			Hectograms: int64(math.Round(math.Exp(r.NormFloat64()+4) * 10)), Service: g.pick(services),
		}
	}
	return stops
}

func (g *Generator) pick(among []string) string { return among[g.random.IntN(len(among))] }

func (g *Generator) bytes(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(g.random.Uint32())
	}
	return b
}

func depotName(depot int) string { return numbered("depot-", depot, 4) }

func mix(x uint64) uint64 {
	x = (x + 1) * 0x9e3779b97f4a7c15
	x ^= x >> 31
	x *= 0xbf58476d1ce4e5b9
	return x ^ x>>29
}
