package lease_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

// outage is a replica whose requests are not committed for a while.
type outage struct {
	*simulated
	from, to time.Time
}

func (o outage) SubmitKeyed(ctx context.Context, key string, data []byte) (replica.Result[error], error) {
	if !time.Now().Before(o.from) {
		time.Sleep(time.Until(o.to))
	}
	return o.simulated.SubmitKeyed(ctx, key, data)
}

func (s *simulated) queueDeadWaiter(id int) {
	s.apply(fmt.Appendf(nil, `{"lease":"acquire","name":"route","holder":"dead","ttl_ms":60000,"turn_ms":2000,"id":"%d"}`, id))
}

// The outage begins before or during the turns, and each caller needs up to a second to find that it is over.
func TestAnOutageKeepsTheLine(t *testing.T) {
	for seed := range uint64(500) {
		simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
			random := rand.New(rand.NewPCG(seed, 0))
			upTo := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
			if _, err := client.Acquire(t.Context(), "route", "dead", time.Second); err != nil {
				t.Fatal(err)
			}
			from := time.Now().Add(1 + upTo(4*time.Second))
			to := from.Add(upTo(12 * time.Second))
			if seed%10 == 0 {
				to = to.Add(time.Hour)
			}
			var order []int
			var all sync.WaitGroup
			const callers = 6
			for caller := range callers {
				if caller == callers-1 {
					time.Sleep(time.Until(from)) // a newcomer
				} else if random.IntN(3) == 0 {
					s.queueDeadWaiter(caller)
				}
				client := lease.NewClient(outage{s, from, to.Add(upTo(time.Second))}, &s.table)
				all.Go(func() {
					err := client.Hold(t.Context(), "route", "ada", time.Minute, func(context.Context, lease.Lease) error {
						order = append(order, caller)
						return nil
					})
					if err != nil {
						t.Errorf("seed %d: %v", seed, err)
					}
				})
				synctest.Wait()
			}
			if all.Wait(); len(order) != callers || !slices.IsSorted(order) || time.Since(to) > 12*time.Second {
				t.Errorf("seed %d: served %v, until %v after the outage", seed, order, time.Since(to))
			}
		})
	}
}

func TestAWaiterWhoDiedLongAgoCostsOneTurnAtMost(t *testing.T) {
	for _, patience := range []time.Duration{0, 2 * time.Second} {
		simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
			s.queueDeadWaiter(1)
			s.queueDeadWaiter(2)
			time.Sleep(time.Hour)
			claim := lease.Claim{Name: "route", Holder: "ada", TTL: time.Hour, Patience: patience}
			if s.format == 7 && patience == 0 { // The hour may have been an outage, so the turn counts from this request.
				if _, err := client.Claim(t.Context(), claim); err == nil {
					t.Fatal("one who does not wait has passed a waiter by time alone")
				}
				time.Sleep(1500 * time.Millisecond)
			}
			grant, err := client.Claim(t.Context(), claim)
			if time.Sleep(2 * time.Second); err != nil || client.Release(t.Context(), grant.Lease) != nil {
				t.Fatalf("with a patience of %v: %v", patience, err)
			}
			if _, err := client.Acquire(t.Context(), "route", "bob", time.Hour); err != nil {
				t.Errorf("after one with a patience of %v, the next caller got: %v", patience, err)
			}
		})
	}
}

func TestShortWaitsGetAFreeNameBehindOneThatRanOut(t *testing.T) {
	simulate(t, func(t *testing.T, _ *simulated, client *lease.Client) {
		_, _ = client.Acquire(t.Context(), "route", "ada", 30*time.Second)
		for run := range 5 {
			grant, err := client.Claim(t.Context(), lease.Claim{Name: "route", Holder: "job", TTL: time.Hour, ID: fmt.Sprint(run), Patience: time.Second})
			if (err == nil) != (run > 0) {
				t.Fatalf("run %d: %v", run, err)
			}
			_ = client.Release(t.Context(), grant.Lease)
			time.Sleep(time.Minute)
		}
	})
}

// One table reads only requests, and is loaded from a snapshot after each. The format changes on the way.
func TestOtherCommandsAndSnapshotsChangeNoVerdict(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var ofAllKeys, ofLeases lease.Table
	var tokens []uint64
	unseen := []string{`"again"`, `"until"`, `"expired"`, `"released"`, `"called"`, `"heard"`, `"undated"`}
	for index, ms := 1, 0; index < 6000; index, ms = index+1, ms+random.IntN(500) {
		id := fmt.Sprint(index/40 + random.IntN(8))
		data := []string{"other", "other", wait(id), wait(id), wait(id)}[random.IntN(5)]
		if len(tokens) > 0 && random.IntN(50) == 0 {
			data = []string{withdraw(id), fmt.Sprintf(`{"lease":"release","name":"a","token":%d}`, tokens[len(tokens)-1])}[random.IntN(2)]
		}
		command := tidewater.Command{Index: uint64(index), Time: at(ms), LeaseTime: at(ms), Data: []byte(data), Format: min(5+index/300, 6+index/3000)}
		verdict := ofAllKeys.Apply(command)
		if data == "other" {
			continue
		}
		if l, held := ofAllKeys.Get("a", command.Time); held {
			tokens = append(tokens, l.Token)
		}
		second := ofLeases.Apply(command)
		want, _ := ofAllKeys.MarshalJSON()
		got, _ := ofLeases.MarshalJSON()
		if fmt.Sprint(verdict) != fmt.Sprint(second) || !bytes.Equal(got, want) {
			t.Fatalf("command %d: %v and %v\n%s\n%s", index, verdict, second, want, got)
		}
		if err := ofLeases.UnmarshalJSON(got); err != nil {
			t.Fatal(err)
		}
		unseen = slices.DeleteFunc(unseen, func(member string) bool { return bytes.Contains(got, []byte(member)) })
	}
	if len(unseen) > 0 {
		t.Errorf("no table had %v", unseen)
	}
}

func TestNoShortWaitOvertakesAWaiterWhoSitsOutANotice(t *testing.T) {
	for _, patience := range []time.Duration{0, 500 * time.Millisecond, 1200 * time.Millisecond} {
		simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
			s.queueDeadWaiter(1)
			s.queueDeadWaiter(2)
			time.Sleep(time.Hour)
			var early sync.WaitGroup
			defer early.Wait()
			early.Go(func() {
				if _, err := client.Claim(t.Context(), lease.Claim{Name: "route", Holder: "early", TTL: time.Hour, Patience: time.Minute}); err != nil {
					t.Errorf("before one with a patience of %v: %v", patience, err)
				}
			})
			time.Sleep(300 * time.Millisecond)
			if _, err := client.Claim(t.Context(), lease.Claim{Name: "route", Holder: "late", TTL: time.Hour, Patience: patience}); err == nil {
				t.Errorf("one with a patience of %v came first", patience)
			}
		})
	}
}

func TestShortWaitsThatRunOutKeepNoNameFromEachOther(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
		s.queueDeadWaiter(1)
		s.queueDeadWaiter(2)
		time.Sleep(time.Hour)
		s.queueDeadWaiter(3) // It seems alive for a while.
		for run := range 10 {
			if _, err := client.Claim(t.Context(), lease.Claim{Name: "route", Holder: "job", TTL: time.Hour, ID: fmt.Sprint("job", run), Patience: time.Second / 2}); err == nil {
				return
			}
		}
		t.Error("no job got the name, which nobody else wants")
	})
}

// The next waiter asks all the time, from when both ahead are overdue, or from just after the slow one's first repeat.
func TestAWaiterBehindADeadOneHasTheWholeTurnThatItAskedFor(t *testing.T) {
	const turn = 20_000
	for _, pressedFrom := range []int{3000, turn} {
		var table lease.Table
		var index uint64
		ask := func(ms int, id string, turn int) bool {
			index++
			data := fmt.Appendf(nil, `{"lease":"acquire","name":"a","holder":%q,"id":%[1]q,"ttl_ms":1000,"turn_ms":%d}`, id, turn)
			return table.Apply(tidewater.Command{Index: index, Time: at(ms), LeaseTime: at(ms), Format: 6, Data: data}) == nil
		}
		ask(0, "holder", 0)
		ask(0, "dead", 2000)
		ask(0, "slow", turn)
		ask(0, "next", 2000)
		const freed = 1000
		first := ""
		for ms := 0; first == "" && ms < 2*turn; ms += 100 {
			switch {
			case ms > 0 && ms%(turn-100) == 0 && ask(freed+ms, "slow", turn):
				first = "slow"
			case ms >= pressedFrom && ask(freed+ms, "next", 2000):
				first = "next"
			}
		}
		if first != "slow" {
			t.Errorf("pressed from %d ms on, the name went to %q", pressedFrom, first)
		}
	}
}

// The short wait joins the line, and then asks last without a turn, when the shares of those ahead have passed.
func TestNoShortWaitCutsTheTurnOfAWaiterBehindADeadOne(t *testing.T) {
	const freed, turn = 1000, 20_000
	for _, joins := range []bool{false, true} {
		for after, want := range map[int]bool{14_000: false, turn - 1: false, turn: true} {
			var table lease.Table
			var index uint64
			ask := func(ms int, id string, turn int) bool {
				index++
				data := fmt.Appendf(nil, `{"lease":"acquire","name":"a","holder":%q,"id":%[1]q,"ttl_ms":1000,"turn_ms":%d}`, id, turn)
				return table.Apply(tidewater.Command{Index: index, Time: at(ms), LeaseTime: at(ms), Format: 6, Data: data}) == nil
			}
			ask(0, "holder", 0)
			ask(0, "dead", 2000)
			ask(0, "slow", turn)
			if joins {
				ask(freed+after-1000, "short", 2000)
			}
			if got := ask(freed+after, "short", 0); got != want {
				t.Errorf("%d ms after the lease's end, a caller (in line: %v) gets the name: %v", after, joins, got)
			}
		}
	}
}

func TestAttemptsThatWaitAsLongAsATurnKeepNoNameFromTheNext(t *testing.T) {
	for _, patience := range []time.Duration{2 * time.Second, 3 * time.Second, 5 * time.Second} {
		simulate(t, func(t *testing.T, _ *simulated, client *lease.Client) {
			const held = 30 * time.Second
			if _, err := client.Claim(t.Context(), lease.Claim{Name: "route", Holder: "first", TTL: held}); err != nil {
				t.Fatal(err)
			}
			for run, began := 0, time.Now(); time.Since(began) < 2*held; run++ {
				if _, err := client.Claim(t.Context(), lease.Claim{Name: "route", Holder: "job", TTL: time.Hour, ID: fmt.Sprint("job", run), Patience: patience}); err == nil {
					return
				}
			}
			t.Errorf("no attempt with a patience of %v got the name, which nobody else wants", patience)
		})
	}
}

func TestAWaitThatEndsInAnOutagePassesNoEarlierWaiter(t *testing.T) {
	simulateKnownIn6(t, "late came first", func(t *testing.T, s *simulated, _ *lease.Client) error {
		s.queueDeadWaiter(1)
		s.queueDeadWaiter(2)
		time.Sleep(time.Hour)
		from := time.Now().Add(time.Second / 2)
		var waits sync.WaitGroup
		defer waits.Wait()
		waits.Go(func() {
			early := lease.NewClient(outage{s, from, from.Add(9 * time.Second)}, &s.table)
			_, _ = early.Claim(t.Context(), lease.Claim{Name: "route", Holder: "early", TTL: time.Hour, Patience: time.Minute})
		})
		synctest.Wait()
		late := lease.NewClient(outage{s, from, from.Add(8 * time.Second)}, &s.table)
		if grant, err := late.Claim(t.Context(), lease.Claim{Name: "route", Holder: "late", TTL: time.Hour, ID: "late", Patience: 2 * time.Second}); err == nil {
			return fmt.Errorf("%s came first", grant.Holder)
		}
		return nil
	})
}

// The first waiter's call ends in the outage, and so does the lease. Its word of that is committed before its repeat.
func TestAnOutageKeepsThePlaceOfAWaiterWhoRepeatsShortCalls(t *testing.T) {
	const over = 10_000
	table := new(lease.Table)
	for _, id := range []string{"holder", "first", "second"} {
		_ = apply7(table, 0, wait(id)) // the last request shows that the line has formed
	}
	if err := apply7(table, over, `{"lease":"leave","name":"a","id":"first"}`); err != nil {
		t.Fatal(err)
	}
	if apply7(table, over, wait("second")) == nil {
		t.Error("the second waiter has passed the first")
	}
	if err := apply7(table, over, wait("first")); err != nil {
		t.Errorf("the first waiter got %v", err)
	}
}

// The first waiter's call ends in an outage, while the name is held. The release comes between that and its repeat.
func TestACallThatEndsInAnOutageKeepsItsPlace(t *testing.T) {
	simulateIn(t, 7, func(t *testing.T, s *simulated, client *lease.Client) {
		held, err := client.Acquire(t.Context(), "route", "ada", time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		first := lease.Claim{Name: "route", Holder: "first", TTL: time.Hour, ID: "first", Patience: 3 * time.Second}
		var second sync.WaitGroup
		defer second.Wait()
		second.Go(func() {
			time.Sleep(time.Second)
			_, _ = client.Claim(t.Context(), lease.Claim{Name: "route", Holder: "second", TTL: time.Hour, Patience: time.Minute})
		})
		over := time.Now().Add(10 * time.Second)
		cutOff := lease.NewClient(queueing{s, time.Now().Add(2 * time.Second), over}, &s.table)
		_, _ = cutOff.Claim(t.Context(), first)
		time.Sleep(time.Until(over) + time.Millisecond)
		if err := client.Release(t.Context(), held); err != nil {
			t.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond)
		if _, err := cutOff.Claim(t.Context(), first); err != nil {
			t.Errorf("the first waiter got %v", err)
		}
	})
}

// queueing is an outage in which callers can give up. Their requests are committed all the same, once it is over.
type queueing outage

func (q queueing) SubmitKeyed(ctx context.Context, key string, data []byte) (replica.Result[error], error) {
	judged := make(chan replica.Result[error], 1)
	go func() {
		result, _ := outage(q).SubmitKeyed(context.Background(), key, data)
		judged <- result
	}()
	select {
	case result := <-judged:
		return result, nil
	case <-ctx.Done():
		return replica.Result[error]{}, tidewater.ErrUnknown
	}
}
