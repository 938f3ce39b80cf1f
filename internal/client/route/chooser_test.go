package route_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/client/route"
	"tidewater.example/tidewater/internal/rigs/sim"
)

const ms = time.Millisecond

// world runs one client's Chooser against model cores, in virtual time. The
// client submits steadily, and other clients keep the cores' index rising.
type world struct {
	events  sim.Queue[func()]
	now     time.Duration
	random  *rand.Rand
	chooser *route.Chooser
	cores   []*modelCore
	// commit is how long the cores take; they decide nothing before stalledUntil.
	commit, stalledUntil time.Duration
	// asleepUntil stalls the client itself.
	asleepUntil time.Duration

	use     int
	wakeAt  time.Duration
	waiting []time.Duration // when each unanswered command was submitted
	base    int             // the number of waiting[0]
	plan    route.Plan

	moves, pings int
	worst        time.Duration
}

type modelCore struct {
	roundTrip time.Duration
	state     route.State
	// silent sends nothing; stuck answers pings, but gets nothing committed.
	silent, stuck bool
	// slowFrom, if set, is when the core began to get its work done at a quarter
	// of the pace; backlog is what it reports.
	slowFrom, backlog time.Duration
	held              []func()
}

func newWorld(seed uint64, commit, gap time.Duration, roundTrips ...time.Duration) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 1)), commit: commit, use: route.None}
	w.chooser = route.NewChooser(len(roundTrips), w.random)
	for i, roundTrip := range roundTrips {
		w.cores = append(w.cores, &modelCore{roundTrip: roundTrip, state: route.Serving})
		w.after(3*roundTrip, func() { w.chooser.Connected(w.now, i); w.steer() })
	}
	var submit func()
	submit = func() {
		w.waiting = append(w.waiting, w.now)
		w.send(w.base + len(w.waiting))
		w.steer()
		w.after(time.Duration(w.random.ExpFloat64()*float64(gap)), func() { w.atClient(submit) })
	}
	w.after(time.Second, submit)
	w.run(10 * time.Second)
	w.moves, w.pings, w.worst = 0, 0, 0
	return w
}

func (w *world) after(d time.Duration, f func()) { w.events.After(d, f) }

func (w *world) run(d time.Duration) {
	done := false
	for w.after(d, func() { done = true }); !done; {
		f, _ := w.events.Next(math.MaxInt64)
		w.now = w.events.Now()
		f()
	}
}

// atClient runs f once the client is awake, in any order with what else waited.
func (w *world) atClient(f func()) {
	if w.now < w.asleepUntil {
		w.after(w.asleepUntil-w.now+time.Duration(w.random.Int64N(int64(ms))), f)
	} else {
		f()
	}
}

func (w *world) jitter(d time.Duration) time.Duration {
	return d + time.Duration(w.random.Int64N(int64(d/5)))
}

// respond sends a response that answers the commands below end.
func (w *world) respond(core int, pong bool, end int) {
	k := w.cores[core]
	if k.silent {
		k.held = append(k.held, func() { w.respond(core, pong, end) })
		return
	}
	report := route.Report{State: k.state, Pong: pong, Backlog: k.backlog}
	if !k.stuck && w.now >= w.stalledUntil {
		report.LastIndex = uint64(w.now)
	}
	w.after(w.jitter(k.roundTrip/2), func() {
		w.atClient(func() {
			w.chooser.Heard(w.now, core, report)
			if end > w.base {
				w.chooser.Answered(w.now, w.waiting[0])
				w.worst = max(w.worst, w.now-w.waiting[0])
				w.waiting, w.base = w.waiting[end-w.base:], end
			}
			w.steer()
		})
	})
}

func (w *world) send(end int) {
	if core := w.use; core != route.None && !w.cores[core].stuck {
		var decide func()
		decide = func() {
			if w.now < w.stalledUntil {
				w.after(w.stalledUntil-w.now, decide)
			} else {
				w.respond(core, false, end)
			}
		}
		wait := w.cores[core].roundTrip/2 + w.jitter(w.commit)
		if from := w.cores[core].slowFrom; from > 0 {
			wait += 3 * (w.now - from)
		}
		w.after(wait, decide)
	}
}

func (w *world) steer() {
	work := route.Work{Waiting: len(w.waiting) > 0, Answered: uint64(w.base)}
	if work.Waiting {
		work.Since = w.waiting[0]
	}
	w.plan = w.chooser.Plan(w.now, work)
	if w.plan.Wake <= w.now {
		panic("the plan would spin")
	}
	for i, k := range w.cores {
		if w.plan.Ping.Has(i) {
			w.pings++
			w.after(k.roundTrip/2, func() { w.respond(i, true, 0) })
		}
	}
	if w.plan.Use != w.use || w.plan.Resend {
		w.use, w.moves = w.plan.Use, w.moves+1
		if w.use != route.None && w.cores[w.use].silent {
			panic("moved to a silent core")
		}
		w.send(w.base + len(w.waiting))
	}
	if wake := w.plan.Wake; w.wakeAt <= w.now || wake < w.wakeAt {
		w.wakeAt = wake
		w.after(wake-w.now, func() {
			if w.wakeAt == wake {
				w.atClient(w.steer)
			}
		})
	}
}

func (w *world) wake(core int) {
	k := w.cores[core]
	k.silent, k.stuck = false, false
	for _, f := range k.held {
		f()
	}
	k.held = nil
}

func (w *world) setState(core int, state route.State) {
	w.cores[core].state = state
	w.respond(core, false, 0)
}

// scales are the same three regions at very different sizes. The first three
// cores are near.
var scales = []struct{ near, far, commit time.Duration }{
	{100 * time.Microsecond, 10 * ms, 1500 * time.Microsecond},
	{2 * ms, 30 * ms, 40 * ms},
	{100 * ms, 300 * ms, 400 * ms},
}

// atEveryScale runs a test for a busy and for a quiet client, with several seeds.
func atEveryScale(t *testing.T, test func(t *testing.T, w *world, near, usual time.Duration)) {
	for _, s := range scales {
		for _, gap := range []time.Duration{2 * ms, 50 * ms} {
			t.Run(fmt.Sprint(s.near, ",", gap), func(t *testing.T) {
				for seed := range uint64(5) {
					w := newWorld(seed, s.commit, gap, s.near, s.near, s.near, s.far, s.far, 2*s.far, 2*s.far)
					if w.use > 2 {
						t.Fatalf("seed %d: settled on the far core %d", seed, w.use)
					}
					test(t, w, s.near, (s.commit+s.near)*6/5)
				}
			})
		}
	}
}

func TestCalmClientStaysAndRarelyPings(t *testing.T) {
	atEveryScale(t, func(t *testing.T, w *world, _, _ time.Duration) {
		if w.run(time.Minute); w.moves > 0 || w.pings > 7*60 {
			t.Errorf("%d moves and %d pings in a calm minute", w.moves, w.pings)
		}
	})
}

func TestLeavesASilentCoreAndReturns(t *testing.T) {
	atEveryScale(t, func(t *testing.T, w *world, near, usual time.Duration) {
		home := w.use
		w.cores[home].silent = true
		w.run(1800 * ms)
		w.wake(home)
		// The wait is lateness, patience and a commit elsewhere. The client takes
		// the first core to answer, and may move once more to the best of them.
		if limit := 3*usual + 4*near + 16*ms; w.moves > 2 || w.use > 2 || w.worst > limit {
			t.Errorf("%d moves, to core %d; the worst wait was %v, want at most %v", w.moves, w.use, w.worst, limit)
		}
		if w.run(10 * time.Second); w.use != home || w.moves > 3 {
			t.Errorf("after %d moves the client is at core %d, not back at %d", w.moves, w.use, home)
		}
	})
}

func TestSkipsAStandbyThatDiedToo(t *testing.T) {
	atEveryScale(t, func(t *testing.T, w *world, _, _ time.Duration) {
		for _, k := range w.cores[:3] {
			k.silent = true
		}
		if w.run(5 * time.Second); w.moves > 2 || w.use != 3 && w.use != 4 {
			t.Errorf("%d moves, to core %d", w.moves, w.use)
		}
	})
}

func TestLeavesAStuckCore(t *testing.T) {
	atEveryScale(t, func(t *testing.T, w *world, near, usual time.Duration) {
		w.cores[w.use].stuck = true
		w.run(time.Minute)
		if limit := 6*usual + 2*near + 80*ms; w.worst > limit || w.moves > 14 {
			t.Errorf("%d moves; the worst wait was %v, want at most %v", w.moves, w.worst, limit)
		}
	})
}

func TestLeavesASlowCore(t *testing.T) {
	atEveryScale(t, func(t *testing.T, w *world, _, usual time.Duration) {
		slow := w.use
		w.cores[slow].slowFrom = w.now
		for limit := w.now + 10*usual + 500*ms; w.use == slow; w.run(ms) {
			if w.now > limit {
				t.Fatalf("still at the slow core, after a wait of %v", w.worst)
			}
		}
	})
}

func TestOverloadSetsOffNoResend(t *testing.T) {
	atEveryScale(t, func(t *testing.T, w *world, _, _ time.Duration) {
		for _, k := range w.cores {
			k.slowFrom, k.backlog = w.now, time.Minute
		}
		if w.run(time.Minute); w.moves > 0 {
			t.Errorf("%d moves", w.moves)
		}
	})
}

func TestTakeoverSetsOffNoResend(t *testing.T) {
	atEveryScale(t, func(t *testing.T, w *world, _, _ time.Duration) {
		w.stalledUntil = w.now + 400*ms
		if w.run(5 * time.Second); w.moves > 0 {
			t.Errorf("%d moves", w.moves)
		}
	})
}

func TestLongOutageBacksOff(t *testing.T) {
	atEveryScale(t, func(t *testing.T, w *world, _, _ time.Duration) {
		w.stalledUntil = w.now + time.Minute
		if w.run(time.Minute); w.moves < 3 || w.moves > 12 || w.pings > 1000 {
			t.Errorf("%d resends and %d pings in a minute", w.moves, w.pings)
		}
	})
}

func TestOwnStallBlamesNoCore(t *testing.T) {
	atEveryScale(t, func(t *testing.T, w *world, _, _ time.Duration) {
		for range 10 {
			w.asleepUntil = w.now + 800*ms
			w.run(5 * time.Second)
		}
		if w.moves > 0 {
			t.Errorf("%d moves", w.moves)
		}
	})
}

func TestAwayAndRefusing(t *testing.T) {
	w := newWorld(1, 40*ms, 2*ms, 2*ms, 2*ms, 2*ms)
	first := w.use
	w.setState(first, route.Refusing)
	if w.run(10 * ms); w.use == first || w.use == route.None || w.plan.Refuse {
		t.Fatalf("with one core refusing: %+v", w.plan)
	}
	second, third := w.use, 3-first-w.use
	w.setState(third, route.Away)
	w.run(10 * ms)
	w.setState(second, route.Away)
	if w.run(10 * ms); w.use != route.None || !w.plan.Refuse {
		t.Fatalf("with no core serving: %+v", w.plan)
	}
	w.setState(third, route.Serving)
	if w.run(10 * ms); w.use != third || w.plan.Refuse {
		t.Fatalf("with core %d serving: %+v", third, w.plan)
	}
}

func TestClientsSpreadOverEquallyNearCores(t *testing.T) {
	var homes [4]int
	for seed := range uint64(1000) {
		homes[newWorld(seed, 40*ms, time.Second, 2*ms, 2200*time.Microsecond, 3*ms, 30*ms).use]++
	}
	if min(homes[0], homes[1], homes[2]) < 280 || homes[3] > 0 {
		t.Errorf("1,000 clients settled as %v", homes)
	}
}

func TestAFewSlowPingsDoNotDelayLeavingASilentCore(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(seed, 40*ms, 2*ms, 2*ms, 2*ms, 30*ms)
		home := w.use
		// A busy moment slows every core alike, so there is no reason to move.
		for range 2 {
			for _, k := range w.cores {
				k.roundTrip += 60 * ms
			}
			w.run(120 * ms)
			for _, k := range w.cores {
				k.roundTrip -= 60 * ms
			}
			w.run(300 * ms)
		}
		w.cores[home].silent, w.worst = true, 0
		if w.run(time.Second); w.use == home || w.worst > 150*ms {
			t.Errorf("seed %d: a command waited %v, on core %d", seed, w.worst, w.use)
		}
	}
}
