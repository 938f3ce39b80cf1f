package intake_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/route"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/server/intake"
	"tidewater.example/tidewater/internal/stream"
)

// These tests run groups from the client to the sequencer, in virtual time.

// finalize puts format 7 in force, and cuts a block of it.
func (c *cluster) finalize() *cluster {
	var proposer metadata.Proposer
	if err := proposer.Propose(1, metadata.Finalize{Format: stream.Format7}, nil); err != nil {
		c.t.Fatal(err)
	}
	c.order(proposer.Take(metadata.Table{}))
	c.order()
	return c
}

// setUnheard keeps new blocks from the first cores, and tells the others of the last.
func (c *cluster) setUnheard(cores int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unheard = cores
	for _, in := range c.cores[cores:] {
		in.SetLast(epoch, c.sequencer.Last())
	}
}

func from(index uint64) *v1.Position { return &v1.Position{FromIndex: index, Epoch: epoch.Number} }

// group returns one whose commands have their keys as data.
func group(since *v1.Position, keys ...string) *v1.SubmitGroupRequest {
	g := &v1.SubmitGroupRequest{UnchangedSince: since}
	for _, key := range keys {
		g.Commands = append(g.Commands, &v1.KeyedCommand{Key: key, Data: []byte(key)})
	}
	return g
}

func (c *cluster) sendGroup(client *submit.Client, g *v1.SubmitGroupRequest) <-chan submit.Result {
	result := make(chan submit.Result, 1)
	if err := client.SendGroup(c.t.Context(), g, func(r submit.Result) { result <- r }); err != nil {
		result <- submit.Result{Err: err}
	}
	return result
}

const (
	noReason     = v1.RejectReason_REJECT_REASON_UNSPECIFIED
	changed      = v1.RejectReason_REJECT_REASON_CHANGED
	tooOld       = v1.RejectReason_REJECT_REASON_TOO_OLD
	otherHistory = v1.RejectReason_REJECT_REASON_OTHER_HISTORY
)

func expectRejection(t *testing.T, r submit.Result, seq uint64, reason v1.RejectReason, changedIndex uint64) {
	t.Helper()
	got, is := errors.AsType[*submit.RejectedError](r.Err)
	if !is || r.Seq != seq || r.Index != 0 || *got != (submit.RejectedError{Reason: reason, ChangedIndex: changedIndex}) ||
		!errors.Is(r.Err, submit.ErrRejected) || errors.Is(r.Err, submit.ErrRefused) {
		t.Errorf("got %+v, want command %d rejected as %v at %d", r, seq, reason, changedIndex)
	}
}

func TestARejectionStopsNeitherASessionNorWhatIsPipelinedBehindIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits).finalize()
		client := c.opened(0)
		won, plain := c.sendGroup(client, group(from(1), "a", "b")), c.send(client, "plain")
		lost, checked := c.sendGroup(client, group(from(1), "c", "b", "d")), group(from(1), "e")
		checked.Check = []string{"z", "a"}
		lostByCheck, behind := c.sendGroup(client, checked), c.sendGroup(client, group(nil, "a", ""))
		c.serve()
		expectCommit(t, <-won, 1, 1)
		expectCommit(t, <-plain, 3, 3)
		expectRejection(t, <-lost, 4, changed, 2)
		expectRejection(t, <-lostByCheck, 7, changed, 1)
		expectCommit(t, <-behind, 8, 4)
		expectCommit(t, client.SubmitGroup(t.Context(), group(from(6), "a")), 10, 6)
		c.expectLog("a", "b", "plain", "a", "", "a")
		if next := c.opened(10); next.LastRejected() != 7 {
			t.Errorf("the last rejected number is %d", next.LastRejected())
		}
	})
}

// v0.5.0 skips a session's commands as committed if the sum is theirs.
func TestAnEarlierClientTakesNoRejectedCommandForCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits).finalize()
		client, lost := c.opened(0), group(from(1), "a")
		stop := c.serve()
		expectCommit(t, client.SubmitGroup(t.Context(), lost), 1, 1)
		expectRejection(t, client.SubmitGroup(t.Context(), lost), 2, changed, 1)
		call, _ := c.cores[0].Opener("app")(t.Context(), "")
		_ = call.Send(&v1.PipelineRequest{Open: &v1.OpenRequest{Session: "billing"}})
		var opened *v1.Opened
		for opened == nil {
			response, err := call.Receive()
			if err != nil {
				t.Fatal(err)
			}
			opened = response.GetOpened()
		}
		stop()
		key, data := lost.GetCommands()[0].GetKey(), lost.GetCommands()[0].GetData()
		digest := sequencer.DigestOf([]byte(key), data)
		if opened.GetSession().GetLastSeq() != 2 || opened.GetSum() == uint64(sequencer.EmptySum.With(digest).With(digest)) {
			t.Errorf("an opening tells %v, which passes for two committed commands", opened)
		}
		earlier, err := c.opened(2).Earlier()
		if err != nil || earlier.Skip(key, data) != nil || earlier.Skip(key, data) != nil {
			t.Errorf("this version's client does not know the session's commands: %v", err)
		}
	})
}

func TestAGroupWhoseAnswerIsLostGetsItsFirstVerdict(t *testing.T) {
	for _, cached := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 1, sequencer.DefaultLimits).finalize()
			client := c.registered()
			won, lost := c.sendGroup(client, group(from(1), "a", "b")), c.sendGroup(client, group(from(1), "b", "c"))
			batches, cores := c.takeAll(), c.cores
			c.cores = nil
			c.order(batches...)
			if c.cores = cores; !cached {
				c.startFrom(c.checkpoint())
			}
			c.setUnheard(0)
			c.cores[0].Resolve(nil, true)
			c.serve()
			expectCommit(t, <-won, 1, 1)
			expectRejection(t, <-lost, 3, noReason, 0)
			c.expectLog("a", "b")
		})
	}
}

func TestABatchNeverEndsInsideAGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits).finalize()
		client := c.registered()
		c.sendGroup(client, group(nil, "a", "b", "c"))
		last := c.sendGroup(client, group(nil, "d", "e"))
		time.Sleep(50 * time.Millisecond)
		c.order(c.cores[0].Take(1))
		c.expectLog("a", "b", "c")
		c.order(c.cores[0].Take(1))
		expectCommit(t, <-last, 4, 4)
		if waiting := c.cores[0].Waiting(); waiting != 0 {
			t.Errorf("%d bytes still wait", waiting)
		}
	})
}

func TestAClientKeepsNoMoreNumbersUnansweredThanARepeatIsAnsweredFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits).finalize()
		client, full := c.registered(), group(nil, make([]string, stream.MaxGroupCommands)...)
		c.send(client, "first")
		sent := 0
		for client.SendGroup(within(t, time.Millisecond), full, nil) == nil {
			sent++
		}
		c.serve()
		if err := client.Flush(t.Context()); err != nil || sent != sequencer.RetryWindow/stream.MaxGroupCommands-1 {
			t.Errorf("%d groups were taken (%v)", sent, err)
		}
		if bytes, _ := c.cores[0].Claims(); bytes != 0 || len(c.delivered()) != 1+sent*stream.MaxGroupCommands {
			t.Errorf("%d commands were delivered, and %d bytes are still claimed", len(c.delivered()), bytes)
		}
	})
}

// earlierCore is a call to a core of v0.5.0, which knows no field of groups.
type earlierCore struct {
	submit.Stream
	t testing.TB
}

func (c earlierCore) Send(r *v1.PipelineRequest) error {
	if len(r.GetGroups()) > 0 {
		c.t.Error("a group went to a core that has not said that it takes any")
	}
	return c.Stream.Send(r)
}

func (c earlierCore) Receive() (*v1.PipelineResponse, error) {
	r, err := c.Stream.Receive()
	if err == nil {
		r.TakesGroups = false
	}
	return r, err
}

// earlierAt opens calls, of which those to some addresses are as to a core of v0.5.0.
func (c *cluster) earlierAt(addresses ...string) submit.Opener {
	return func(ctx context.Context, address string) (submit.Stream, error) {
		call, err := c.open(ctx, address)
		if slices.Contains(addresses, address) {
			call = earlierCore{call, c.t}
		}
		return call, err
	}
}

func TestNoGroupGoesToACoreThatHasNotSaidItTakesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, sequencer.DefaultLimits).finalize()
		client := c.client(submit.Config{Open: c.earlierAt("0", "1", "2")})
		before, refused, behind := c.send(client, "before"), c.sendGroup(client, group(from(1), "a", "b")), c.send(client, "behind")
		c.serve()
		expectError(t, (<-refused).Err, submit.ErrRefused, submit.ErrNotFinalized)
		expectCommit(t, <-before, 1, 1)
		expectCommit(t, <-behind, 2, 2)
		c.expectLog("before", "behind")
	})
}

func TestGroupsAreRefusedAtOnceUntilFinalize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, sequencer.DefaultLimits)
		client := c.registered()
		pending, began := c.send(client, "pending"), time.Now()
		r := client.SubmitGroup(t.Context(), group(nil, "a", "b"))
		if expectError(t, r.Err, submit.ErrRefused, submit.ErrNotFinalized); time.Since(began) > 0 || !strings.Contains(r.Err.Error(), "finalize") {
			t.Errorf("after %v: %v", time.Since(began), r.Err)
		}
		heedless := &v1.PipelineRequest{Client: client.ID(), FirstSeq: 2, Groups: []*v1.SubmitGroupRequest{group(nil, "a")}}
		expectError(t, c.call("app").Send(heedless), submit.ErrNotFinalized)
		c.serve()
		expectCommit(t, <-pending, 1, 1)
		c.finalize()
		synctest.Wait()
		expectCommit(t, client.SubmitGroup(t.Context(), group(from(2), "a", "b")), 2, 2)
	})
}

func TestAGroupThatACoreHasTakenIsNeitherRefusedByAnEarlierOneNorSentThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, sequencer.DefaultLimits).finalize()
		c.cores[0].SetState(intake.Away("starting"))
		client, stop := c.client(submit.Config{Open: c.earlierAt("0")}), c.serve()
		if err := client.Ready(t.Context()); err != nil {
			t.Fatal(err)
		}
		stop()
		result := c.sendGroup(client, group(from(1), "a"))
		taken := c.takeAll()
		c.cores[0].SetState(intake.Serving)
		c.cores[1].SetState(intake.Away("cut off"))
		if time.Sleep(5 * time.Second); len(result) > 0 {
			t.Fatalf("a group that may be logged ended with %v", (<-result).Err)
		}
		c.order(taken...)
		c.cores[0].SetState(intake.Away("stopping"))
		c.cores[1].SetState(intake.Serving)
		c.serve()
		expectCommit(t, <-result, 1, 1)
	})
}

func TestOnlyAPositionOfThisHistoryWins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := sequencer.DefaultLimits
		limits.Keys = 4
		c := newCluster(t, 1, limits).finalize()
		client := c.registered()
		c.serve()
		expectCommit(t, client.SubmitGroup(t.Context(), group(new(v1.Position), "a", "b")), 1, 1)
		seq := uint64(3)
		for _, at := range []*v1.Position{
			{FromIndex: 3, Epoch: epoch.Number - 1}, {FromIndex: 3, Epoch: epoch.Number + 1}, {FromIndex: 3, Epoch: stream.FirstEpoch},
			from(4), from(stream.FirstChunkNumber), from(1<<64 - 1),
		} {
			expectRejection(t, client.SubmitGroup(within(t, time.Second), group(at, "c")), seq, otherHistory, 0)
			seq++
		}
		reads := c.reads
		expectCommit(t, client.SubmitGroup(t.Context(), group(from(3), "c", "d", "e", "f", "g")), seq, 3)
		expectRejection(t, client.SubmitGroup(t.Context(), group(from(3), "h")), seq+5, tooOld, 0)
		if c.reads != reads {
			t.Errorf("positions that the core had reached took %d read indexes", c.reads-reads)
		}
	})
}

func TestAPositionThatACoreHasYetToReachHoldsOnlyItsOwnCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits).finalize()
		client, other := c.registered(), c.registered()
		c.serve()
		c.setUnheard(1)
		expectCommit(t, other.Submit(t.Context(), []byte("read")), 1, 1)
		waiting := c.sendGroup(client, group(from(2), "a"))
		time.Sleep(20 * time.Millisecond)
		if expectCommit(t, other.Submit(t.Context(), []byte("meanwhile")), 2, 2); len(waiting) > 0 {
			t.Fatalf("the group was judged by a core that had not reached its position: %+v", <-waiting)
		}
		c.setUnheard(0)
		expectCommit(t, <-waiting, 1, 3)
	})
}

func TestAConditionThatHasWaitedInTheQueueIsStillJudged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := sequencer.DefaultLimits
		limits.Anchors = 4
		c := newCluster(t, 1, limits).finalize()
		c.sendGroup(c.registered(), group(from(1), "a"))
		time.Sleep(20 * time.Millisecond)
		for range 2 * limits.Anchors {
			c.order()
		}
		c.order(c.taken())
		c.expectLog("a")
	})
}

// racer sends groups and plain commands, each of whose data is its own, and keeps their results.
type racer struct {
	groups  []*v1.SubmitGroupRequest
	results []submit.Result
}

func (r *racer) run(c *cluster, client *submit.Client, name int, random *rand.Rand, pause time.Duration) {
	for i := range r.results {
		time.Sleep(pause)
		g := group(from(uint64(max(1, len(c.delivered())+1-random.IntN(6)))))
		for j := range 1 + random.IntN(4) {
			g.Commands = append(g.Commands, &v1.KeyedCommand{Key: fmt.Sprint(random.IntN(40)), Data: fmt.Appendf(nil, "%d/%d/%d", name, i, j)})
		}
		done := func(result submit.Result) { r.results[i] = result }
		var err error
		switch random.IntN(4) {
		case 0:
			g.Commands, g.UnchangedSince = g.Commands[:1], nil
			err = client.SendKeyed(c.t.Context(), g.Commands[0].GetKey(), g.Commands[0].GetData(), done)
		case 1:
			g.UnchangedSince = nil
			fallthrough
		default:
			err = client.SendGroup(c.t.Context(), g, done)
		}
		if r.groups = append(r.groups, g); err != nil {
			c.t.Error(err)
		}
	}
}

// check returns how many commands have won.
func (r *racer) check(log []stream.Command, ends map[string]int) (won int, err error) {
	nextSeq, nextIndex := uint64(1), uint64(1)
	for i, result := range r.results {
		g := r.groups[i]
		hasKey := func(c stream.Command) bool {
			return slices.ContainsFunc(g.Commands, func(own *v1.KeyedCommand) bool { return own.GetKey() == string(c.Key) })
		}
		switch since := g.GetUnchangedSince().GetFromIndex(); {
		case errors.Is(result.Err, submit.ErrRefused):
			ends["refused"]++
			continue
		case result.Seq != nextSeq:
			return 0, fmt.Errorf("%v ended with %+v, and not under the number %d", g, result, nextSeq)
		case errors.Is(result.Err, submit.ErrRejected) && since > 0 && slices.ContainsFunc(log[since-1:], hasKey):
			ends["rejected"]++
		case result.Err != nil || result.Index < nextIndex || since > 0 && slices.ContainsFunc(log[since-1:result.Index-1], hasKey):
			return 0, fmt.Errorf("%v ended with %+v", g, result)
		default:
			ends["committed"]++
			for j, own := range g.Commands {
				if got := log[int(result.Index)-1+j].Data; string(got) != string(own.GetData()) {
					return 0, fmt.Errorf("%v ended with %+v, but its command %d there is %s", g, result, j, got)
				}
			}
			won, nextIndex = won+len(g.Commands), result.Index+uint64(len(g.Commands))
		}
		nextSeq += uint64(len(g.Commands))
	}
	return won, nil
}

// TestGroupsUnderChaos is TestThreeEndsUnderChaos with groups, each of whose verdicts is checked against the log.
func TestGroupsUnderChaos(t *testing.T) {
	ends := map[string]int{}
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			const sends, chaos = 200, 2 * time.Second
			c := newCluster(t, 3, sequencer.DefaultLimits).finalize()
			racers := make([]racer, 4)
			var running sync.WaitGroup
			for n := range racers {
				random := rand.New(rand.NewPCG(seed, uint64(n)))
				var policy route.Policy = route.NewChooser(3, random)
				if n > 0 {
					policy = &anyPolicy{Policy: policy, random: random, until: chaos}
				}
				client := c.client(submit.Config{Policy: policy})
				racers[n].results = make([]submit.Result, sends)
				running.Go(func() {
					racers[n].run(c, client, n, rand.New(rand.NewPCG(seed, uint64(10+n))), chaos/sends)
					if err := client.Flush(within(t, time.Minute)); err != nil {
						t.Errorf("seed %d: %v", seed, err)
					}
				})
			}
			stale := c.misbehave(rand.New(rand.NewPCG(seed, 99)), chaos)
			c.setState(intake.Serving)
			stop := c.serve()
			running.Wait()
			stop()
			for _, batch := range stale {
				c.order(batch)
			}
			acknowledged := 0
			for n := range racers {
				won, err := racers[n].check(c.log, ends)
				if acknowledged += won; err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
			if len(c.log) != acknowledged {
				t.Fatalf("seed %d: %d commands were delivered, and %d acknowledged", seed, len(c.log), acknowledged)
			}
		})
	}
	if min(ends["committed"], ends["rejected"], ends["refused"]) < 300 {
		t.Errorf("too few ends were checked: %v", ends)
	}
}
