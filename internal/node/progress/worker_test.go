package progress

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

// A model has one position for each id: that of its latest process.
func TestWorkersWithIDsMatchAModel(t *testing.T) {
	for seed := range uint64(200) {
		run(t, func(r *rig) {
			random := rand.New(rand.NewPCG(seed, 0))
			var started []Subscriber
			latest, at, calls := map[string]Subscriber{}, map[string]uint64{}, map[Subscriber]*Reader{}
			for range 100 {
				if len(started) == 0 || random.IntN(5) == 0 {
					who := Subscriber{Name: "app", Worker: fmt.Sprint(random.IntN(3)), Holder: "ada", Instance: uint64(len(started) + 1)}
					started, latest[who.Worker] = append(started, who), who
					r.report(who, Position{Index: 1, Epoch: 1})
					at[who.Worker] = 1
				}
				who, next := started[random.IntN(len(started))], Position{Index: 1 + random.Uint64N(50), Epoch: 1}
				if call := calls[who]; call != nil {
					call.Close()
				}
				var err error
				if calls[who] = nil; random.IntN(2) == 0 {
					calls[who], err = r.Open(who, next)
				} else {
					_, err = r.Report(who, next, latest[who.Worker] == who && random.IntN(4) == 0)
				}
				if latest[who.Worker] == who {
					at[who.Worker] = next.Index
				}
				time.Sleep(time.Duration(random.IntN(4)) * time.Second)

				slowest := at[who.Worker]
				for _, index := range at {
					slowest = min(slowest, index)
				}
				s := r.Standing("app")
				if errors.Is(err, ErrReplaced) != (latest[who.Worker] != who) || s.GetNextIndex() != slowest || len(s.GetHolders()) != len(at) || s.GetProcesses() != 1 {
					r.t.Fatalf("seed %d: %+v gets %v, the workers are at %v, and the standing is %v", seed, who, err, at, s)
				}
			}
		})
	}
}

func TestOnlyProcessesThatWorkAtOnceShareAWorker(t *testing.T) {
	inGo, inJSON := Subscriber{Name: "app", Holder: "ada", ReadsFormat: 7}, Subscriber{Name: "app", Holder: "ada"}
	foreign := Subscriber{Name: "app", Holder: "bob", ReadsFormat: 7}
	for name, c := range map[string]struct {
		first, second Subscriber
		// The second is handed a command if it works, and the first speaks again so long after its start.
		works       bool
		speaksAfter time.Duration
		shared      bool
	}{
		"a restart":                        {first: inGo, second: inGo, works: true},
		"a last report that trails":        {first: inGo, second: inGo, works: true, speaksAfter: time.Millisecond},
		"two in Go":                        {first: inGo, second: inGo, speaksAfter: 2 * time.Second, shared: true},
		"two in JSON":                      {first: inJSON, second: inJSON, works: true, speaksAfter: 2 * time.Second, shared: true},
		"one that only looks in, in JSON":  {first: inJSON, second: inJSON, speaksAfter: 2 * time.Second},
		"a restart with other credentials": {first: inGo, second: foreign, shared: true},
	} {
		run(t, func(r *rig) {
			c.first.Instance, c.second.Instance = 1, 2
			take(r.open(c.first, Position{Index: 1}), 1)
			time.Sleep(time.Minute)
			second := r.open(c.second, Position{Index: 1})
			if c.works {
				take(second, 1)
			}
			time.Sleep(c.speaksAfter)
			if c.speaksAfter > 0 {
				r.report(c.first, Position{Index: 2})
			}
			time.Sleep(time.Minute)
			r.report(c.second, Position{Index: 1})
			if shared := r.Rolls()["app"].Shared(); shared != c.shared || r.status(0).GetProgress()[0].GetShort() != shared {
				t.Errorf("%s: shared is %t, and the status is %v", name, shared, r.status(0))
			}
		})
	}
}

func TestAStuckProcessThatEndsBesideAnotherIsMissed(t *testing.T) {
	for silence, shared := range map[time.Duration]bool{time.Millisecond: false, 8 * time.Second: true, 30 * time.Second: true, time.Hour: true} {
		run(t, func(r *rig) {
			first := r.open(Subscriber{Name: "app", Holder: "ada", Instance: 1}, Position{Index: 1})
			take(first, 1)
			take(r.open(Subscriber{Name: "app", Holder: "ada", Instance: 2}, Position{Index: 1}), 1)
			time.Sleep(silence)
			first.Close()
			if r.Rolls()["app"].Shared() != shared {
				t.Errorf("after a call that was silent for %v, the roll is %+v", silence, r.Rolls()["app"])
			}
		})
	}
}

func TestAPageThatGoesToAnEndedProcessSharesNothing(t *testing.T) {
	run(t, func(r *rig) {
		first := r.open(Subscriber{Name: "app", Holder: "ada", Instance: 1}, Position{Index: 1})
		take(first, 1)
		take(r.open(Subscriber{Name: "app", Holder: "ada", Instance: 2}, Position{Index: 1}), 1)
		time.Sleep(2 * time.Second) // A proxy keeps the call open.
		first.Answered(2, 2)
		first.Close()
		if roll := r.Rolls()["app"]; roll.Shared() {
			t.Errorf("the roll is %+v", roll)
		}
	})
}

func TestACallerCountsOnAQuietStreamUnlessAnOutageHasBroughtIt(t *testing.T) {
	for _, c := range []struct {
		outage bool
		stays  time.Duration
		shared bool
	}{{false, 2 * time.Second, true}, {true, 10 * time.Second, false}, {true, 20 * time.Second, true}} {
		run(t, func(r *rig) {
			first := Subscriber{Name: "app", Holder: "ada", Instance: 1}
			take(r.open(first, Position{Index: 1}), 1)
			second := r.open(Subscriber{Name: "app", Holder: "ada", Instance: 2}, Position{Index: 2})
			second.Told(c.outage)
			time.Sleep(c.stays)
			second.Told(false)
			time.Sleep(time.Second)
			r.report(first, Position{Index: 2})
			if r.Rolls()["app"].Shared() != c.shared {
				t.Errorf("%+v: the roll is %+v", c, r.Rolls()["app"])
			}
		})
	}
}

func TestAWorkerWithoutAnIDMayGainKeysButLoseNone(t *testing.T) {
	for _, c := range []struct {
		id            string
		first, second stream.Prefixes
		shared        bool
	}{
		{"", stream.Prefixes{"west/"}, stream.Prefixes{"west/"}, false},
		{"", stream.Prefixes{"west/"}, stream.Prefixes{"w", "east/"}, false},
		{"", stream.Prefixes{"west/"}, nil, false},
		{"", nil, stream.Prefixes{"west/"}, true},
		{"", stream.Prefixes{"w", "west/"}, stream.Prefixes{"w"}, false},
		{"", stream.Prefixes{"west/"}, stream.Prefixes{"east/"}, true},
		{"", stream.Prefixes{"all/", "west/"}, stream.Prefixes{"all/", "east/"}, true},
		{"w", stream.Prefixes{"west/"}, stream.Prefixes{"east/"}, false},
	} {
		run(t, func(r *rig) {
			for i, keys := range []stream.Prefixes{c.first, c.second} {
				call := r.open(Subscriber{Name: "app", Worker: c.id, Holder: "ada", Instance: uint64(i + 1)}, Position{Index: 1}, keys...)
				take(call, 1)
				call.Close()
				time.Sleep(time.Minute)
			}
			if s := r.Standing("app"); (s.GetProcesses() > 1) != c.shared {
				t.Errorf("%+v: the standing is %v", c, s)
			}
		})
	}
}

func TestAProcessThatIsNotServedYetSpeaksForNoOtherKeys(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		run(t, func(r *rig) {
			west := r.open(Subscriber{Name: "app", Holder: "ada", Instance: 1}, Position{Index: 1}, "west/")
			take(west, 1)
			west.Close()
			if restarts {
				r.Board = NewBoard()
			}
			r.open(Subscriber{Name: "app", Holder: "ada", Instance: 2}, Position{Index: 9}, "east/")
			s := r.Standing("app")
			if coreCanTell := slices.Equal(s.GetKeys(), []string{"east/"}); !s.GetAnonymous() && !coreCanTell {
				t.Errorf("after a restart %t, the standing is %v", restarts, s)
			}
		})
	}
}

func TestAProcessThatTriesAgainBesideItsDeadCallSharesNothing(t *testing.T) {
	run(t, func(r *rig) {
		who := Subscriber{Name: "app", Holder: "ada", Instance: 1}
		dead := r.open(who, Position{Index: 1})
		take(dead, 1)
		for range 10 {
			call := r.open(who, Position{Index: 2})
			time.Sleep(3 * time.Second)
			call.Close()
		}
		dead.Close()
		if roll := r.Rolls()["app"]; roll.Shared() {
			t.Errorf("the roll is %+v", roll)
		}
	})
}

func TestOtherCredentialsEndNoWorker(t *testing.T) {
	run(t, func(r *rig) {
		own := r.open(Subscriber{Name: "app", Worker: "w", Holder: "ada", Instance: 1}, Position{Index: 1})
		r.open(Subscriber{Name: "app", Worker: "w", Holder: "bob", Instance: 2}, Position{Index: 9})
		if s := r.Standing("app"); own.Replaced().Err() != nil || s.GetNextIndex() != 1 {
			t.Errorf("the worker's process ends with %v, and the standing is %v", own.Replaced().Err(), s)
		}
	})
}

// BenchmarkReport should cost the same for any number of workers.
func BenchmarkReport(b *testing.B) {
	for _, workers := range []int{1, 100} {
		b.Run(fmt.Sprint(workers), func(b *testing.B) {
			board, who := NewBoard(), Subscriber{Name: "app", Holder: "ada", Instance: 1}
			for i := range workers {
				who.Worker = fmt.Sprint(i)
				_, _ = board.Open(who, Position{Index: 1})
			}
			for b.Loop() {
				_, _ = board.Report(who, Position{Index: 2}, false)
			}
		})
	}
}
