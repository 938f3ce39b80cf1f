package route_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/client/route"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/sim"
	"tidewater.example/tidewater/internal/stream"
)

// dialer runs one Chooser against model cores to which it has only the links that it keeps, in virtual time.
type dialer struct {
	events  sim.Queue[func()]
	chooser *route.Chooser
	cores   []*dialedCore
	plan    route.Plan
	wakeAt  time.Duration
	// timerLag is the share of its wait by which the client's timer fires late.
	timerLag float64

	waiting  []time.Duration // when each unanswered command was submitted
	answered uint64
	dials    int
	pings    int
	worst    time.Duration
}

type dialedCore struct {
	name      string
	roundTrip time.Duration
	state     route.State // Down refuses connections
	hung      bool
	full      bool
	// link is 0 without a connection or a dial, and else the number of that dial.
	link      int
	connected bool
}

const commitTime = 40 * ms

// regions are the round trips from a client in the first of three regions.
var regions = []time.Duration{2 * ms, 2 * ms, 2 * ms, 30 * ms, 30 * ms, 70 * ms, 70 * ms}

func newDialer(seed uint64, setUp func(i int, k *dialedCore)) *dialer {
	d := &dialer{chooser: route.NewChooser(len(regions), rand.New(rand.NewPCG(seed, 2))), plan: route.Plan{Use: route.None}}
	for i, roundTrip := range regions {
		k := &dialedCore{name: fmt.Sprint(i), roundTrip: roundTrip, state: route.Serving}
		if setUp != nil {
			setUp(i, k)
		}
		d.cores = append(d.cores, k)
		d.after(roundTrip, func() { d.chooser.Probed(d.events.Now(), i, roundTrip, k.state != route.Down) })
	}
	return d
}

// settled returns a client that has submitted at some pace for ten seconds, and goes on.
func settled(seed uint64, gap time.Duration) *dialer {
	d := newDialer(seed, nil)
	d.submitEvery(gap, math.MaxInt64)
	d.run(10 * time.Second)
	d.worst = 0
	return d
}

func (d *dialer) after(wait time.Duration, f func()) {
	d.events.After(wait, func() {
		f()
		d.steer()
	})
}

func (d *dialer) run(span time.Duration) {
	done := false
	for d.events.After(span, func() { done = true }); !done; {
		f, _ := d.events.Next(math.MaxInt64)
		f()
	}
}

func (d *dialer) submitEvery(gap, until time.Duration) {
	d.after(gap, func() {
		d.submit()
		if d.events.Now() < until {
			d.submitEvery(gap, until)
		}
	})
}

func (d *dialer) submit() {
	d.waiting = append(d.waiting, d.events.Now())
	d.send()
}

// over runs f after a wait, if a core's link is still the same and the core runs.
func (d *dialer) over(core int, wait time.Duration, f func()) {
	k := d.cores[core]
	link := k.link
	d.after(wait, func() {
		if link != 0 && k.link == link && !k.hung {
			f()
		}
	})
}

func (d *dialer) hear(core int, pong bool) {
	k := d.cores[core]
	d.chooser.Heard(d.events.Now(), core, route.Report{Name: k.name, State: k.state, Pong: pong})
}

func (d *dialer) send() {
	core, end := d.plan.Use, d.answered+uint64(len(d.waiting))
	if core == route.None || d.cores[core].state != route.Serving {
		return
	}
	d.over(core, d.cores[core].roundTrip+commitTime, func() {
		d.hear(core, false)
		if end > d.answered {
			d.chooser.Answered(d.events.Now(), d.waiting[0])
			d.worst = max(d.worst, d.events.Now()-d.waiting[0])
			d.waiting, d.answered = d.waiting[end-d.answered:], end
		}
	})
}

func (d *dialer) lose(core int) {
	d.cores[core].link, d.cores[core].connected = 0, false
	d.chooser.Lost(d.events.Now(), core)
}

func (d *dialer) dial(core int) {
	k := d.cores[core]
	d.dials++
	link := d.dials
	k.link = link
	d.over(core, 3*k.roundTrip, func() {
		switch {
		case k.state == route.Down:
			d.lose(core)
		case k.full:
			d.lose(core)
			d.chooser.Full(d.events.Now(), core)
		default:
			k.connected = true
			d.chooser.Connected(d.events.Now(), core)
		}
	})
	d.after(10*time.Second, func() {
		if k.link == link && !k.connected {
			d.lose(core)
		}
	})
}

func (d *dialer) steer() {
	now, use := d.events.Now(), d.plan.Use
	work := route.Work{Waiting: len(d.waiting) > 0, Answered: d.answered}
	if work.Waiting {
		work.Since = d.waiting[0]
	}
	d.plan = d.chooser.Plan(now, work)
	if d.plan.Wake <= now {
		panic("the plan would spin")
	}
	for i, k := range d.cores {
		switch kept := d.plan.Keep.Has(i); {
		case kept && k.link == 0:
			d.dial(i)
		case k.link != 0 && (!kept || d.plan.Drop.Has(i)):
			d.lose(i)
			d.after(0, func() {})
		case d.plan.Ping.Has(i):
			d.pings++
			d.over(i, k.roundTrip, func() { d.hear(i, true) })
		}
	}
	if d.plan.Use != use || d.plan.Resend {
		d.send()
	}
	if wake := d.plan.Wake; d.wakeAt <= now || wake < d.wakeAt {
		d.wakeAt = wake
		d.events.After(wake-now+time.Duration(d.timerLag*float64(wake-now)), func() {
			if d.wakeAt == wake {
				d.steer()
			}
		})
	}
}

// setState has a core tell of a new state. Down kills it.
func (d *dialer) setState(core int, state route.State) {
	k := d.cores[core]
	k.state = state
	switch {
	case !k.connected:
	case state == route.Down:
		d.over(core, k.roundTrip/2, func() { d.lose(core) })
	default:
		d.over(core, k.roundTrip/2, func() { d.hear(core, false) })
	}
}

var faults = map[string]func(d *dialer, core int){
	"dies":      func(d *dialer, core int) { d.setState(core, route.Down) },
	"hangs":     func(d *dialer, core int) { d.cores[core].hung = true },
	"goes away": func(d *dialer, core int) { d.setState(core, route.Away) },
	"refuses":   func(d *dialer, core int) { d.setState(core, route.Refusing) },
}

func TestQuietClientsKeepTwoNearLinksAndSpreadThem(t *testing.T) {
	var links [7]int
	for seed := range uint64(300) {
		d := settled(seed, 300*ms)
		if d.dials != 2 {
			t.Fatalf("seed %d: %d dials", seed, d.dials)
		}
		for core := range d.plan.Keep.All {
			links[core]++
		}
	}
	if min(links[0], links[1], links[2]) < 170 || links[0]+links[1]+links[2] != 600 {
		t.Errorf("the links of 300 clients are spread as %v", links)
	}
}

func TestLinksFollowTheRate(t *testing.T) {
	for gap, want := range map[time.Duration]int{time.Second: 2, 200 * ms: 2, 50 * ms: 4, 20 * ms: 7, ms: 7} {
		d := newDialer(1, nil)
		d.submitEvery(gap, 20*time.Second)
		if d.run(20 * time.Second); d.plan.Keep.Len() != want || d.dials != want {
			t.Errorf("a command each %v gives %d links after %d dials, want %d", gap, d.plan.Keep.Len(), d.dials, want)
		}
		if d.run(30 * time.Second); d.plan.Keep.Len() != 2 || d.plan.Keep>>3 != 0 {
			t.Errorf("after a command each %v, an idle client keeps %07b", gap, d.plan.Keep)
		}
	}
}

func TestNoClientWaitsForADialWhenItsCoreFails(t *testing.T) {
	for name, fault := range faults {
		for _, gap := range []time.Duration{2 * ms, 300 * ms} {
			for seed := range uint64(20) {
				d := settled(seed, gap)
				fault(d, d.plan.Use)
				// That is lateness, patience and a commit elsewhere.
				if d.run(5 * time.Second); d.worst > 3*commitTime || d.plan.Use > 2 {
					t.Errorf("its core %s, at a gap of %v: a wait of %v, and now at core %d", name, gap, d.worst, d.plan.Use)
				}
			}
		}
	}
}

func TestAClientLeavesARegionThatFails(t *testing.T) {
	for name, fault := range faults {
		for gap, limit := range map[time.Duration]time.Duration{2 * ms: 200 * ms, 300 * ms: 900 * ms} {
			for seed := range uint64(20) {
				d := settled(seed, gap)
				for core := range 3 {
					fault(d, core)
				}
				for range 5000 {
					if d.run(ms); d.plan.Refuse {
						t.Fatalf("its region %s: it refuses commands, though other cores serve", name)
					}
				}
				if d.worst > limit || d.plan.Use != 3 && d.plan.Use != 4 {
					t.Errorf("its region %s, at a gap of %v: a wait of %v, and now at core %d", name, gap, d.worst, d.plan.Use)
				}
			}
		}
	}
}

func TestAClientOnABusyMachineLeavesARegionThatHangs(t *testing.T) {
	for seed := range uint64(20) {
		d := settled(seed, time.Second)
		d.timerLag = 0.1
		for core := range 3 {
			faults["hangs"](d, core)
		}
		if d.run(2200 * ms); len(d.waiting) > 0 || d.worst > time.Second {
			t.Errorf("seed %d: a wait of %v, and %d commands still wait", seed, d.worst, len(d.waiting))
		}
	}
}

func TestAClientThatReachesOneCoreFindsItInTime(t *testing.T) {
	var failure error
	for seed := range uint64(20) {
		d := settled(seed, time.Second)
		for core := range 6 {
			faults["hangs"](d, core)
		}
		if d.run(time.Minute); len(d.waiting) > 1 {
			t.Errorf("seed %d: it never finds the core", seed)
		}
		if d.worst > stream.DeliveryDeadline {
			failure = errors.Join(failure, fmt.Errorf("seed %d: a wait of %v", seed, d.worst))
		}
	}
	knownbug.Always(t, "A quiet client is slow to get past silent cores", "seed *: a wait of <=12s", failure)
}

func TestANewClientGetsPastThreeHungCores(t *testing.T) {
	d := newDialer(1, func(i int, k *dialedCore) { k.hung = i < 3 })
	d.submit()
	if d.run(500 * ms); d.answered != 1 {
		t.Errorf("no answer after %d dials", d.dials)
	}
}

func TestAClientAddsNoDialsToFourThatWait(t *testing.T) {
	d := newDialer(1, func(_ int, k *dialedCore) { k.hung = true })
	d.submit()
	if d.run(9 * time.Second); d.dials != 4 {
		t.Errorf("%d dials", d.dials)
	}
}

func TestAnIdleClientSeldomPings(t *testing.T) {
	d := newDialer(1, nil)
	d.run(5 * time.Second)
	d.pings = 0
	if d.run(40 * time.Second); d.pings == 0 || d.pings > 20 {
		t.Errorf("%d pings in 40 s", d.pings)
	}
}

func TestACrashSetsOffNoBurstOfDials(t *testing.T) {
	soon := 0
	for seed := range uint64(200) {
		d := settled(seed, 300*ms)
		d.setState(d.plan.Use, route.Down)
		d.run(200 * ms)
		soon += d.dials - 2
		if d.run(3 * time.Second); d.dials != 3 || d.plan.Keep.Len() != 2 {
			t.Fatalf("seed %d: after %d dials it keeps %07b", seed, d.dials, d.plan.Keep)
		}
	}
	if soon > 40 {
		t.Errorf("%d of 200 clients dialed within 200 ms", soon)
	}
}

func TestARefusedClientBacksOffAndGetsInLater(t *testing.T) {
	for seed := range uint64(20) {
		d := newDialer(seed, func(_ int, k *dialedCore) { k.full = true })
		d.submit()
		if d.run(5 * time.Minute); d.dials > 50 {
			t.Errorf("%d dials in five minutes", d.dials)
		}
		for _, k := range d.cores {
			k.full = false
		}
		if d.run(25 * time.Second); d.answered != 1 {
			t.Error("it did not get in")
		}
	}
}

func TestAClientGoesOnFromFullCoresToOneWithRoom(t *testing.T) {
	d := newDialer(1, func(i int, k *dialedCore) { k.full = i < 3 })
	d.submit()
	if d.run(time.Second); d.answered != 1 {
		t.Errorf("no answer after %d dials", d.dials)
	}
}

func TestAQuietClientReturnsToItsRegion(t *testing.T) {
	for seed := range uint64(20) {
		d := newDialer(seed, func(i int, k *dialedCore) { k.hung = i < 3 })
		d.submitEvery(time.Second, math.MaxInt64)
		d.run(20 * time.Second)
		for _, k := range d.cores {
			k.hung = false
		}
		d.dials = 100
		if d.run(15 * time.Minute); d.plan.Use > 2 || d.plan.Keep.Len() > 3 || d.dials > 115 {
			t.Errorf("after %d dials it is at core %d, and keeps %07b", d.dials-100, d.plan.Use, d.plan.Keep)
		}
	}
}

func TestAClientThatBeganInAnOutageSoonFindsItsRegion(t *testing.T) {
	for seed := range uint64(20) {
		d := newDialer(seed, func(_ int, k *dialedCore) { k.state = route.Down })
		d.submit()
		d.run(time.Second)
		for core := 3; core < 7; core++ {
			d.setState(core, route.Serving)
		}
		d.run(3 * time.Second)
		for core := range 3 {
			d.setState(core, route.Serving)
			d.chooser.Probed(d.events.Now(), core, regions[core], true)
		}
		if d.run(8 * time.Second); d.plan.Keep>>3 != 0 || d.plan.Keep.Len() != 2 {
			t.Errorf("seed %d: it keeps %07b", seed, d.plan.Keep)
		}
	}
}

func TestTwoAddressesOfOneCoreAreNoStandbyForEachOther(t *testing.T) {
	for seed := range uint64(20) {
		d := newDialer(seed, func(i int, k *dialedCore) {
			if i < 2 {
				k.name = "twin"
			}
		})
		if d.run(5 * time.Second); d.plan.Keep != 0b101 && d.plan.Keep != 0b110 {
			t.Errorf("seed %d: it keeps %07b", seed, d.plan.Keep)
		}
	}
}
