package intake_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/client/route"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/server/intake"
	"tidewater.example/tidewater/internal/stream"
)

// These tests run the client against the intake, in virtual time.

func expectCommit(t *testing.T, r submit.Result, seq, index uint64) {
	t.Helper()
	if r.Err != nil || r.Seq != seq || r.Index != index {
		t.Errorf("got command %d at index %d (%v), want %d at %d", r.Seq, r.Index, r.Err, seq, index)
	}
}

func expectError(t *testing.T, err error, kinds ...error) {
	t.Helper()
	for _, kind := range kinds {
		if !errors.Is(err, kind) {
			t.Errorf("got %v, want %v", err, kind)
		}
	}
	if errors.Is(err, submit.ErrRefused) && errors.Is(err, submit.ErrUnknown) {
		t.Errorf("both refused and unknown: %v", err)
	}
}

func within(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func TestRefusalSparesWhatMayBeLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, sequencer.DefaultLimits)
		client := c.registered()
		logged := c.send(client, "logged")
		batch := c.takeAll()
		c.setState(intake.Refusing("too little disk is left"))
		for _, result := range []<-chan submit.Result{c.send(client, "behind"), c.send(client, "further behind")} {
			r := <-result
			if expectError(t, r.Err, submit.ErrRefused); !strings.Contains(r.Err.Error(), "too little disk") || r.Seq != 0 {
				t.Errorf("got %+v", r)
			}
		}
		late := c.registered() // it may have a snapshot to publish
		expectError(t, (<-c.send(late, "from a new client")).Err, submit.ErrRefused)
		if time.Sleep(time.Minute); len(logged) > 0 {
			t.Fatalf("a command that a core has taken ended with %v", (<-logged).Err)
		}
		c.order(batch...)
		c.setState(intake.Serving)
		synctest.Wait() // until the client has heard that
		c.serve()
		expectCommit(t, <-logged, 1, 1)
		expectCommit(t, <-c.send(client, "later"), 2, 2)
		c.expectLog("logged", "later")
	})
}

func TestAClientCanStopAtItsFirstRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		c.serve()
		client := c.client(submit.Config{StopAtRefusal: true})
		expectCommit(t, <-c.send(client, "first"), 1, 1)
		c.setState(intake.Refusing("disk"))
		expectError(t, (<-c.send(client, "refused")).Err, submit.ErrRefused)
		c.setState(intake.Serving)
		synctest.Wait()
		expectError(t, (<-c.send(client, "later")).Err, submit.ErrRefused)
		c.expectLog("first")
	})
}

func TestOneRefusingCoreRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, sequencer.DefaultLimits)
		client := c.registered()
		for i, in := range c.cores {
			result := c.send(client, fmt.Sprint(i))
			time.Sleep(time.Millisecond)
			in.SetState(intake.Refusing("disk"))
			stop := c.serve()
			expectCommit(t, <-result, uint64(i+1), uint64(i+1))
			stop()
			in.SetState(intake.Serving)
		}
	})
}

func TestCancellation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, sequencer.DefaultLimits)
		client := c.registered()

		// Once sent, a command is unknown, and holds its place ahead of later ones.
		err := client.Submit(within(t, time.Second), []byte("sent")).Err
		expectError(t, err, submit.ErrUnknown, context.DeadlineExceeded)
		if unknown, _ := errors.AsType[*submit.UnknownError](err); unknown.Client != client.ID() || unknown.Seq != 1 {
			t.Errorf("got %+v", unknown)
		}
		expectError(t, client.Submit(within(t, 0), []byte("too late")).Err, submit.ErrRefused, context.DeadlineExceeded)
		expectError(t, client.Submit(t.Context(), make([]byte, stream.MaxCommandBytes+1)).Err, submit.ErrRefused, submit.ErrTooLarge)
		stop := c.serve()
		expectCommit(t, <-c.send(client, "next"), 2, 2)
		stop()

		// One that never left the client is refused, and the error says what is wrong.
		c.setState(intake.Away("no majority"))
		unconnected := c.client(submit.Config{})
		err = unconnected.Submit(within(t, time.Second), []byte("unsent")).Err
		if expectError(t, err, submit.ErrRefused, context.DeadlineExceeded); !strings.Contains(err.Error(), "no majority") {
			t.Errorf("got %v", err)
		}
		c.setState(intake.Serving)
		stop = c.serve()
		expectCommit(t, <-c.send(unconnected, "first"), 1, 3)
		stop()

		open := c.send(client, "open")
		time.Sleep(time.Second)
		client.Close()
		expectError(t, (<-open).Err, submit.ErrUnknown, submit.ErrClosed)
		expectError(t, (<-c.send(client, "closed")).Err, submit.ErrRefused, submit.ErrClosed)
		c.expectLog("sent", "next", "first")
	})
}

// An errgroup cancels its context with the error of the first command that fails.
func TestAnotherCommandsEndIsNotTakenForOnesOwn(t *testing.T) {
	ends := []error{submit.ErrRefused, submit.ErrUnknown, submit.ErrExpired}
	for _, cause := range append(ends, errors.New("the caller's own")) {
		synctest.Test(t, func(t *testing.T) {
			client := newCluster(t, 1, sequencer.DefaultLimits).registered()
			ctx, cancel := context.WithCancelCause(t.Context())
			time.AfterFunc(time.Second, func() { cancel(cause) })
			for _, want := range []error{submit.ErrUnknown, submit.ErrRefused} { // sent, and then too late
				err := client.Submit(ctx, nil).Err
				for _, end := range ends {
					if errors.Is(err, end) != errors.Is(want, end) {
						t.Errorf("got %v, want only %v", err, want)
					}
				}
				if !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), cause.Error()) {
					t.Errorf("%v does not say that the context was cancelled, and why", err)
				}
			}
		})
	}
}

// The caller of an unknown command knows its name, and may ask for it again.
func TestTheNameOfAnUnknownCommandGoesToNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		client := c.registered()
		expectError(t, client.Submit(within(t, time.Second), []byte("queued")).Err, submit.ErrUnknown)
		c.setState(intake.Refusing("disk"))
		expectError(t, (<-c.send(client, "refused")).Err, submit.ErrRefused)
		c.setState(intake.Serving)
		c.serve()
		time.Sleep(time.Second)
		expectCommit(t, <-c.send(client, "later"), 2, 2)
		c.expectLog("queued", "later")
	})
}

func TestAnUnsentCommandIsRefusedAlsoAheadOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		c.setState(intake.Away("no majority"))
		client := c.client(submit.Config{})
		first := c.send(client, "first")
		behind := make(chan (<-chan submit.Result))
		time.AfterFunc(time.Millisecond, func() { behind <- c.send(client, "behind") })
		expectError(t, client.Submit(within(t, time.Second), []byte("unsent")).Err, submit.ErrRefused)
		c.setState(intake.Serving)
		c.serve()
		expectCommit(t, <-first, 1, 1)
		expectCommit(t, <-<-behind, 2, 2)
		c.expectLog("first", "behind")
	})
}

// A core that lags tells of old attempts for any length of time.
func TestAnOldEarlyVerdictDoesNotEndAClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		client := c.registered()
		stop := c.serve()
		expectCommit(t, <-c.send(client, "a"), 1, 1)
		stop()
		result := c.send(client, "b")
		for range 60 {
			c.replayEarly(client.ID(), 2)
			time.Sleep(time.Second)
		}
		c.serve()
		expectCommit(t, <-result, 2, 2)
	})
}

func TestAClientEndsIfTheCoresHaveLostWhatTheyAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		client := c.registered()
		old := c.checkpoint()
		c.serve()
		expectCommit(t, <-c.send(client, "lost"), 1, 1)
		c.startFrom(old)
		expectError(t, (<-c.send(client, "next")).Err, submit.ErrUnknown, submit.ErrForgotten)
		c.expectLog()
	})
}

// TestOverload has clients offer far more than a core takes. Each must get an
// equal share of bytes, the queue must stay bounded, and nothing is sent twice.
func TestOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		sizes := []int{4 << 10, 4 << 10, 64 << 10, stream.MaxCommandBytes}
		var clients []*submit.Client
		for range sizes {
			clients = append(clients, c.registered())
		}
		modest := c.registered()
		var senders sync.WaitGroup
		defer senders.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for i, client := range clients {
			senders.Go(func() {
				for data := make([]byte, sizes[i]); client.Send(ctx, data, nil) == nil; {
					continue
				}
			})
		}
		taken, entriesTaken := map[stream.ClientID]int{}, 0
		var lone <-chan submit.Result
		for round := range 400 {
			time.Sleep(time.Millisecond)
			if waiting := c.cores[0].Waiting(); waiting > 20<<20 {
				t.Fatalf("%d bytes wait", waiting)
			}
			batch := c.cores[0].Take(128 << 10)
			for _, e := range entries(batch) {
				taken[e.Client] += len(e.Data)
				entriesTaken++
			}
			if c.order(batch); round == 200 {
				lone = c.send(modest, "lone")
			} else if round == 205 && len(lone) == 0 {
				t.Error("a lone command waits behind the others' backlog")
			}
		}
		for i, client := range clients {
			if got, fair := taken[stream.ClientID(client.ID())], taken[stream.ClientID(clients[0].ID())]; got < fair*8/10 || got > fair*12/10 {
				t.Errorf("the client with commands of %d bytes got %d bytes in, the first %d", sizes[i], got, fair)
			}
		}
		if entriesTaken != len(c.log) {
			t.Errorf("%d entries were taken for %d commands", entriesTaken, len(c.log))
		}
	})
}

// anyPolicy answers at random until a time, and then leaves it to the real one.
type anyPolicy struct {
	route.Policy
	random *rand.Rand
	until  time.Duration
	use    int
}

func (p *anyPolicy) Plan(now time.Duration, work route.Work) route.Plan {
	plan := p.Policy.Plan(now, work)
	if now < p.until && p.random.IntN(4) == 0 {
		p.use = p.random.IntN(4) - 1
		plan.Resend, plan.Refuse = p.random.IntN(2) == 0, p.random.IntN(2) == 0
		plan.Drop = route.Set(p.random.Uint64() & p.random.Uint64() & p.random.Uint64() & p.random.Uint64())
		plan.Linger = time.Duration(p.random.IntN(5e6))
	}
	if now < p.until {
		plan.Use, plan.Wake = p.use, min(plan.Wake, now+5*time.Millisecond)
	}
	return plan
}

// TestThreeEndsUnderChaos delays, reorders and loses batches, flips the cores'
// states, and steers clients at random. Every command must end, the committed
// ones at their index and in order, and the refused ones nowhere.
func TestThreeEndsUnderChaos(t *testing.T) {
	var committed, refused int
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			const commands, chaos = 300, 2 * time.Second
			c := newCluster(t, 3, sequencer.DefaultLimits)
			results := make([][]submit.Result, 4)
			var clients sync.WaitGroup
			for n := range results {
				random := rand.New(rand.NewPCG(seed, uint64(n)))
				var policy route.Policy = route.NewChooser(3, random)
				if n > 0 {
					policy = &anyPolicy{Policy: policy, random: random, until: chaos}
				}
				client := c.client(submit.Config{Policy: policy})
				results[n] = make([]submit.Result, commands)
				clients.Go(func() {
					for i := range commands {
						time.Sleep(chaos / commands)
						if err := client.Send(t.Context(), fmt.Appendf(nil, "%d/%d", n, i), func(r submit.Result) { results[n][i] = r }); err != nil {
							t.Error(err)
						}
					}
					if err := client.Flush(within(t, time.Minute)); err != nil {
						t.Errorf("seed %d: %v", seed, err)
					}
				})
			}
			stale := c.misbehave(rand.New(rand.NewPCG(seed, 99)), chaos)
			c.setState(intake.Serving)
			c.serve()
			clients.Wait()
			for _, batch := range stale {
				c.order(batch)
			}
			log, acked := c.delivered(), 0
			for n := range results {
				var last submit.Result
				for i, r := range results[n] {
					if errors.Is(r.Err, submit.ErrRefused) {
						refused++
						continue
					}
					if r.Err != nil || r.Seq != last.Seq+1 || r.Index <= last.Index || log[r.Index-1] != fmt.Sprintf("%d/%d", n, i) {
						t.Fatalf("seed %d: command %d/%d ended with %+v, after %+v", seed, n, i, r, last)
					}
					last, acked = r, acked+1
				}
			}
			if committed += acked; len(log) != acked {
				t.Fatalf("seed %d: %d commands were delivered, and %d acknowledged", seed, len(log), acked)
			}
		})
	}
	if committed < 1000 || refused < 1000 {
		t.Errorf("only %d commits and %d refusals were checked", committed, refused)
	}
}

// misbehave plays an unreliable agreement for a while, and returns the batches
// that it has taken and not ordered.
func (c *cluster) misbehave(random *rand.Rand, d time.Duration) (held [][]byte) {
	states := []intake.State{intake.Serving, intake.Serving, intake.Away("away"), intake.Refusing("disk")}
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Millisecond) {
		in := c.cores[random.IntN(len(c.cores))]
		switch n := random.IntN(100); {
		case n < 1:
			c.setState(states[random.IntN(len(states))])
		case n < 5:
			in.SetState(states[random.IntN(len(states))])
		case n < 6:
			in.Resolve(nil, true)
		case n < 15:
			held = append(held, in.Take(1+random.IntN(500)))
		case n < 22 && len(held) > 0:
			c.order(held[random.IntN(len(held))])
		default:
			c.order(in.Take(1 + random.IntN(2000)))
		}
	}
	return held
}
