package intake_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/submit"
)

// order is a command as an application stores it.
type order struct {
	data string
	// end is nil until it is stored.
	end *submit.Result
}

func (o *order) committed() bool {
	return o.end != nil && (o.end.Err == nil || errors.Is(o.end.Err, submit.ErrExpired))
}

// crasher is an application that resumes by the steps of docs/api.md, but counts no timeout, and
// loses the last few ends that it was told at each crash. Its dead processes' attempts are ordered at any time.
type crasher struct {
	*cluster
	random *rand.Rand
	// kinds is how many different commands it has.
	kinds  int
	id     uint64
	orders []*order
	late   [][]byte
	// told are the ends of this process, in their order. Stopped says that the client could not go on.
	told    []*order
	stopped bool
}

// orderSome plays agreement for a moment.
func (a *crasher) orderSome() {
	if len(a.late) > 0 && a.random.IntN(6) == 0 {
		a.order(a.late[a.random.IntN(len(a.late))])
	}
	a.order(a.takeAll())
}

func (a *crasher) tell(o *order, r submit.Result) {
	if unknown, is := errors.AsType[*submit.UnknownError](r.Err); is && (unknown.Seq != 0 || !errors.Is(r.Err, submit.ErrConflict)) {
		a.stopped = a.stopped || errors.Is(r.Err, submit.ErrConflict)
		return
	}
	o.end, a.told = &r, append(a.told, o)
}

// pipeline sends commands together, and waits for their ends.
func (a *crasher) pipeline(t *testing.T, client *submit.Client, orders ...*order) {
	var results []<-chan submit.Result
	for _, o := range orders {
		results = append(results, a.send(client, o.data))
	}
	for i, result := range results {
		for since := time.Now(); len(result) == 0; a.orderSome() {
			if time.Since(since) > time.Minute {
				t.Fatalf("%s has no end", orders[i].data)
			}
		}
		a.tell(orders[i], <-result)
	}
}

func (a *crasher) next() *order {
	o := &order{data: fmt.Sprint(a.random.IntN(a.kinds))}
	a.orders = append(a.orders, o)
	return o
}

// resume starts a process, and sends again what has no stored end.
func (a *crasher) resume(t *testing.T) *submit.Client {
	next, open := uint64(1), []*order(nil)
	for _, o := range a.orders {
		if o.committed() {
			next++
		} else if o.end == nil {
			open = append(open, o)
		}
	}
	client := a.client(submit.Config{Client: a.id, NextSeq: next})
	a.pipeline(t, client, open...)
	a.told = nil
	return client
}

// run sends new commands, and crashes.
func (a *crasher) run(t *testing.T, client *submit.Client, refuses bool) {
	a.pipeline(t, client, a.next())
	for steps := a.random.IntN(30); steps > 0 && !a.stopped; steps-- {
		switch o, n := a.next(), a.random.IntN(12); {
		case n == 0:
			a.tell(o, client.Submit(within(t, time.Second), []byte(o.data)))
		case n == 1 && refuses:
			if r := client.Submit(within(t, 0), []byte(o.data)); errors.Is(r.Err, submit.ErrRefused) {
				a.tell(o, r)
			}
		default:
			a.pipeline(t, client, o)
		}
	}
	a.orderSome()
	for range a.random.IntN(4) {
		a.send(client, a.next().data)
		a.late = append(a.late, a.takeAll())
	}
	client.Close()
	for _, o := range a.told[max(0, len(a.told)-a.random.IntN(5)):] {
		o.end = nil
	}
}

// check compares what the application has stored with what was delivered.
func (a *crasher) check(t *testing.T) {
	log := a.delivered()
	least, most, delivered := map[string]int{}, map[string]int{}, map[string]int{}
	for _, o := range a.orders {
		if o.committed() {
			least[o.data]++
		}
		if o.committed() || o.end == nil {
			most[o.data]++
		}
		if o.end != nil && o.end.Err == nil && log[o.end.Index-1] != o.data {
			t.Errorf("%s has the index of %s", o.data, log[o.end.Index-1])
		}
	}
	for _, data := range log {
		delivered[data]++
	}
	for _, o := range a.orders {
		if n := delivered[o.data]; n < least[o.data] || n > most[o.data] {
			t.Fatalf("%s was delivered %d times, want %d to %d", o.data, n, least[o.data], most[o.data])
		}
	}
}

func TestAnApplicationThatCrashesSubmitsEachCommandOnce(t *testing.T) {
	const unique, short = 1 << 30, 12
	for _, test := range []struct {
		kinds, window  int
		refuses, stops bool
	}{
		{unique, sequencer.RetryWindow, true, false},
		{unique, short, false, false},
		{3, sequencer.RetryWindow, false, false},
		{unique, short, true, true},
		{30, sequencer.RetryWindow, true, true},
		{3, short, true, true},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			for seed := uint64(0); seed < 40 && !t.Failed(); seed++ {
				synctest.Test(t, func(t *testing.T) {
					limits := sequencer.DefaultLimits
					limits.Window = test.window
					a := &crasher{cluster: newCluster(t, 1, limits), random: rand.New(rand.NewPCG(seed, 0)), kinds: test.kinds}
					client := a.registered()
					a.id = client.ID()
					for crashes := 0; crashes < 5 && !a.stopped; crashes++ {
						a.run(t, client, test.refuses)
						client = a.resume(t)
					}
					for _, batch := range a.late {
						a.order(batch)
					}
					if open := slices.ContainsFunc(a.orders, func(o *order) bool { return o.end == nil }); open && (!a.stopped || !test.stops) {
						t.Errorf("seed %d: some commands have no end", seed)
					}
					t.Log("seed", seed)
					a.check(t)
				})
			}
		})
	}
}
