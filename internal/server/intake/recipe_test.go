package intake_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/server/intake"
	"tidewater.example/tidewater/internal/stream"
)

func (c *cluster) session(name string, id uint64) *submit.Client {
	return c.client(submit.Config{Session: &v1.OpenRequest{Session: name, Client: id}})
}

// opened returns a process that has the turn, and checks the last number that it was told.
func (c *cluster) opened(lastSeq uint64) *submit.Client {
	c.t.Helper()
	defer c.serve()()
	client := c.session("billing", 0)
	if err := client.Ready(c.t.Context()); err != nil || client.LastSeq() != lastSeq {
		c.t.Fatalf("opened at %d (%v), want %d", client.LastSeq(), err, lastSeq)
	}
	return client
}

// The application follows the manual and stores no result at all. Its processes are refused, time out, crash and
// hang, while batches are delayed, lost and ordered out of turn. Most of its commands have the bytes of others.
func TestAnApplicationThatCrashesSubmitsEachCommandOnce(t *testing.T) {
	var processes, refusals int
	for seed := range uint64(150) {
		synctest.Test(t, func(t *testing.T) {
			const chaos = 3 * time.Second
			c, random := newCluster(t, 3, sequencer.DefaultLimits), rand.New(rand.NewPCG(seed, 0))
			outbox := make([]string, 400)
			for i := range outbox {
				outbox[i] = fmt.Sprint(random.IntN(3))
			}
			stale := make(chan [][]byte, 1)
			go func() {
				held := c.misbehave(rand.New(rand.NewPCG(seed, 1)), chaos)
				c.setState(intake.Serving)
				c.serve()
				stale <- held
			}()
			var id uint64
			for done := false; !done; processes++ {
				client := c.session("billing", id)
				life := within(t, time.Duration(1+random.IntN(300))*time.Millisecond)
				err := client.Ready(life)
				if err != nil {
					expectError(t, err, context.DeadlineExceeded)
					client.Close()
					continue
				}
				id, done = client.ID(), client.LastSeq() == uint64(len(outbox))
				if errors.Is(c.sendRest(life, client, outbox, random), submit.ErrRefused) {
					refusals++
				}
				if random.IntN(2) == 0 { // or else it hangs on, with what it has yet to send
					client.Close()
				}
			}
			c.order(<-stale...)
			time.Sleep(time.Second)
			if got := c.delivered(); !slices.Equal(got, outbox) {
				t.Fatalf("seed %d: delivered %v, want %v", seed, got, outbox)
			}
		})
	}
	if processes < 1000 || refusals < 100 {
		t.Errorf("only %d processes and %d refusals were checked", processes, refusals)
	}
}

// sendRest goes on after errors, which must do no harm, and returns the last that was not the end of ctx.
func (c *cluster) sendRest(ctx context.Context, client *submit.Client, outbox []string, random *rand.Rand) (last error) {
	for seq := client.LastSeq() + 1; seq <= uint64(len(outbox)) && ctx.Err() == nil; seq++ {
		check := func(r submit.Result) {
			if r.Err == nil && (r.Seq != seq || r.Index != seq) {
				c.t.Errorf("command %d ended with %+v", seq, r)
			}
		}
		data := []byte(outbox[seq-1])
		if random.IntN(8) == 0 {
			impatient, cancel := context.WithTimeout(ctx, time.Duration(random.IntN(4000))*time.Microsecond)
			check(client.Submit(impatient, data))
			cancel()
		} else if err := client.Send(ctx, data, check); errors.Is(err, submit.ErrSequenceGap) {
			last = err
		}
		time.Sleep(time.Duration(random.IntN(4)) * time.Millisecond)
	}
	return last
}

func TestOpeningShutsOutAnEarlierProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		silent, first := c.opened(0), c.opened(0)
		committed := c.send(first, "same")
		c.order(c.takeAll()...)
		expectCommit(t, <-committed, 1, 1)
		late := c.send(first, "same")
		underWay := c.takeAll()

		second := c.opened(1)
		own := c.send(second, "same")
		c.order(append(c.takeAll(), underWay...)...)
		expectCommit(t, <-own, 2, 2)
		expectError(t, (<-late).Err, submit.ErrUnknown, submit.ErrConflict)
		c.serve()
		expectError(t, (<-c.send(silent, "same")).Err, submit.ErrUnknown, submit.ErrConflict)
		c.expectLog("same", "same")
	})
}

func TestALateOpeningDoesNotEndASuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		c.opened(0)
		dead := c.session("billing", 0)
		c.order(c.takeAll()...)
		late := c.takeAll()
		dead.Close()
		successor := c.opened(0)
		c.order(late...)
		c.serve()
		expectCommit(t, <-c.send(successor, "a"), 1, 1)
	})
}

func TestAProcessThatDialedOnLowDisksDoesNotEndItsSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, sequencer.DefaultLimits)
		c.opened(0)
		c.setState(intake.Refusing("disk"))
		hung, successor := c.opened(0), c.opened(0)
		c.setState(intake.Serving)
		c.serve()
		synctest.Wait()
		expectError(t, (<-c.send(hung, "old")).Err, submit.ErrConflict)
		expectCommit(t, <-c.send(successor, "new"), 1, 1)
	})
}

func TestASessionCommitsAPrefix(t *testing.T) {
	for name, refuse := range map[string]func(*testing.T, *cluster, *submit.Client) error{
		"low disks": func(_ *testing.T, c *cluster, client *submit.Client) error {
			c.setState(intake.Refusing("disk"))
			return (<-c.send(client, "refused")).Err
		},
		"too large": func(_ *testing.T, c *cluster, client *submit.Client) error {
			return (<-c.send(client, strings.Repeat("x", stream.MaxCommandBytes+1))).Err
		},
		"too late": func(t *testing.T, _ *cluster, client *submit.Client) error {
			return client.Submit(within(t, 0), nil).Err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 1, sequencer.DefaultLimits)
				client := c.opened(0)
				c.serve()
				expectCommit(t, <-c.send(client, "first"), 1, 1)
				expectError(t, refuse(t, c, client), submit.ErrRefused)
				c.setState(intake.Serving)
				synctest.Wait()
				expectError(t, (<-c.send(client, "later")).Err, submit.ErrRefused, submit.ErrSequenceGap)
				expectCommit(t, <-c.send(c.opened(1), "second"), 2, 2)
			})
		})
	}
}

func TestAnUnsentCommandOfASessionTakesThoseBehindItAlong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		client := c.session("billing", 0)
		first := c.send(client, "first")
		behind := make(chan (<-chan submit.Result))
		time.AfterFunc(time.Millisecond, func() { behind <- c.send(client, "behind") })
		expectError(t, client.Submit(within(t, time.Second), []byte("unsent")).Err, submit.ErrRefused, context.DeadlineExceeded)
		expectError(t, (<-<-behind).Err, submit.ErrRefused, submit.ErrSequenceGap)
		c.serve()
		expectCommit(t, <-first, 1, 1)
		c.expectLog("first")
	})
}
