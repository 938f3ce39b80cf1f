package intake_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/submit"
)

var crashSeeds = flag.Uint64("crash-seeds", 40, "how many histories of middling length each kind of crashing application goes through")

// order is a command as an application stores it.
type order struct {
	data string
	// end is nil until it is stored.
	end *submit.Result
	// timedOut says that a Submit of it did, and number is the latest that a process gave it.
	timedOut bool
	number   uint64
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
	// number is the one that this process gives its next command.
	number uint64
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
		o.timedOut = true
		a.number++
		a.stopped = a.stopped || errors.Is(r.Err, submit.ErrConflict)
		return
	}
	o.end, a.told = &r, append(a.told, o)
	if o.committed() {
		o.number = a.number
		a.number++
	}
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

func (a *crasher) next() *order { return a.store(fmt.Sprint(a.random.IntN(a.kinds))) }

func (a *crasher) store(data string) *order {
	o := &order{data: data}
	a.orders = append(a.orders, o)
	return o
}

// start starts a process, and returns the commands that have no stored end.
func (a *crasher) start() (client *submit.Client, open []*order) {
	a.number, a.told = 1, nil
	for _, o := range a.orders {
		if o.committed() {
			a.number++
		} else if o.end == nil {
			open = append(open, o)
		}
	}
	return a.client(submit.Config{Client: a.id, NextSeq: a.number}), open
}

// resume starts a process, and sends those commands again.
func (a *crasher) resume(t *testing.T) *submit.Client {
	client, open := a.start()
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
			a.tell(o, client.Submit(within(t, 0), []byte(o.data)))
		default:
			a.pipeline(t, client, o)
		}
	}
	a.crashWhileSending(client)
}

func (a *crasher) crashWhileSending(client *submit.Client) {
	a.orderSome()
	for range a.random.IntN(4) {
		a.send(client, a.next().data)
		a.late = append(a.late, a.takeAll())
	}
	a.crash(client)
}

func (a *crasher) crash(client *submit.Client) {
	client.Close()
	for _, o := range a.told[max(0, len(a.told)-a.random.IntN(5)):] {
		o.end = nil
	}
}

// nextOrRetry returns a new command, which often has the bytes of one that was just refused.
func (a *crasher) nextOrRetry() *order {
	for _, o := range a.told[max(0, len(a.told)-a.random.IntN(5)):] {
		if !o.committed() && a.random.IntN(3) > 0 {
			return a.store(o.data)
		}
	}
	return a.next()
}

// runInOutages is run for a short life with many refusals, and retries of those.
func (a *crasher) runInOutages(t *testing.T, client *submit.Client, timesOut bool) {
	for steps := a.random.IntN(10); steps > 0 && !a.stopped; steps-- {
		switch o, n := a.nextOrRetry(), a.random.IntN(8); {
		case n == 0 && timesOut:
			a.tell(o, client.Submit(within(t, time.Second), []byte(o.data)))
		case n < 4:
			a.tell(o, client.Submit(within(t, 0), []byte(o.data)))
		default:
			a.pipeline(t, client, o)
		}
	}
	if a.random.IntN(3) == 0 {
		a.crashWhileSending(client)
	} else {
		a.crash(client)
	}
}

// runWithoutSender goes on as an earlier release or a caller of the API would. Those shut nobody out, so no attempt is late.
func (a *crasher) runWithoutSender(t *testing.T, client *submit.Client) {
	client.Close()
	a.late = nil
	call := a.call("app")
	for range a.random.IntN(8) {
		o := a.nextOrRetry()
		if a.random.IntN(3) == 0 {
			a.tell(o, submit.Result{Err: submit.ErrRefused})
			continue
		}
		if err := call.Send(&v1.PipelineRequest{Client: a.id, FirstSeq: a.number, Commands: [][]byte{[]byte(o.data)}}); err != nil {
			t.Fatal(err)
		}
		a.order(a.takeAll())
		a.tell(o, submit.Result{Seq: a.number, Index: a.number})
	}
	a.crash(client)
}

// resumeInSteps is resume by several processes, of which all but the last crash on the way.
func (a *crasher) resumeInSteps(t *testing.T, timesOut bool) *submit.Client {
	for {
		client, open := a.start()
		last := a.random.IntN(3) == 0
		if !last {
			open = open[:a.random.IntN(len(open)+1)]
		}
		for len(open) > 0 && !a.stopped {
			n := 1 + a.random.IntN(len(open))
			if timesOut && !last && a.random.IntN(6) == 0 {
				n = 1
				a.tell(open[0], client.Submit(within(t, time.Second), []byte(open[0].data)))
			} else {
				a.pipeline(t, client, open[:n]...)
			}
			open = open[n:]
		}
		if last || a.stopped {
			return client
		}
		a.late = append(a.late, a.takeAll())
		if a.random.IntN(2) == 0 {
			a.told = nil
		}
		a.crash(client)
	}
}

// fill takes a client past the numbers that its predecessor may have sent, under which it refuses nothing.
func (a *crasher) fill(t *testing.T, client *submit.Client) {
	fillers := make([]*order, sequencer.RetryWindow)
	for i := range fillers {
		fillers[i] = a.store(fmt.Sprint("filler ", len(a.orders)))
	}
	a.pipeline(t, client, fillers...)
}

// check compares what the application has stored with what was delivered.
func (a *crasher) check(t *testing.T) {
	log := a.delivered()
	least, most, delivered := map[string]int{}, map[string]int{}, map[string]int{}
	owners := map[uint64]bool{}
	for _, o := range a.orders {
		// Nothing tells an uncounted timeout from the command under its number, if they have the same bytes.
		if o.end != nil && o.end.Err == nil && (!o.timedOut || o.end.Seq != o.number) {
			if owners[o.end.Index] {
				t.Errorf("two commands %s have the index %d", o.data, o.end.Index)
			}
			owners[o.end.Index] = true
		}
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

// history says what a crasher goes through.
type history struct {
	kinds, window int
	// stops says that the client may come to a command that it cannot place.
	refuses, stops bool
	// outages brings retries of refused commands and crashes during a resume. The rest are for that case.
	outages, timesOut, withoutSender, fills bool
}

func (h history) play(t *testing.T, seed uint64) {
	limits := sequencer.DefaultLimits
	limits.Window = h.window
	a := &crasher{cluster: newCluster(t, 1, limits), random: rand.New(rand.NewPCG(seed, 0)), kinds: h.kinds, number: 1}
	client := a.registered()
	a.id = client.ID()
	t.Log("seed", seed)
	for crashes := 0; crashes < 5 && !a.stopped; crashes++ {
		if !h.outages {
			a.run(t, client, h.refuses)
			client = a.resume(t)
			continue
		}
		if h.fills && crashes == 1 {
			a.fill(t, client)
		}
		if h.withoutSender && a.random.IntN(2) == 0 {
			a.runWithoutSender(t, client)
		} else {
			a.runInOutages(t, client, h.timesOut)
		}
		client = a.resumeInSteps(t, h.timesOut)
		a.check(t)
	}
	for _, batch := range a.late {
		a.order(batch)
	}
	if open := slices.ContainsFunc(a.orders, func(o *order) bool { return o.end == nil }); open && (!a.stopped || !h.stops) {
		t.Errorf("seed %d: some commands have no end", seed)
	}
	a.check(t)
}

func TestAnApplicationThatCrashesSubmitsEachCommandOnce(t *testing.T) {
	const unique, short, whole = 1 << 30, 12, sequencer.RetryWindow
	for _, h := range []history{
		{kinds: unique, window: whole, refuses: true},
		{kinds: unique, window: short},
		{kinds: 3, window: whole},
		{kinds: unique, window: short, refuses: true, stops: true},
		{kinds: 30, window: whole, refuses: true, stops: true},
		{kinds: 3, window: short, refuses: true, stops: true},
		{kinds: unique, window: whole, stops: true, outages: true},
		{kinds: unique, window: whole, stops: true, outages: true, timesOut: true},
		{kinds: 2, window: whole, stops: true, outages: true, timesOut: true},
		{kinds: 5, window: short, stops: true, outages: true, timesOut: true},
		{kinds: 5, window: whole, stops: true, outages: true, withoutSender: true},
		{kinds: 30, window: short, stops: true, outages: true, timesOut: true, withoutSender: true},
		{kinds: 8, window: whole, stops: true, outages: true, timesOut: true, fills: true},
	} {
		t.Run(fmt.Sprint(h), func(t *testing.T) {
			seeds := *crashSeeds
			if h.fills {
				seeds /= 4
			} else if h.outages {
				seeds *= 5 // these histories are short
			}
			for seed := uint64(0); seed < seeds && !t.Failed(); seed++ {
				synctest.Test(t, func(t *testing.T) { h.play(t, seed) })
			}
		})
	}
}
