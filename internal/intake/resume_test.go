package intake_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/knownbug"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/submit"
)

// commit submits commands in turn. Those with a question mark time out, and are committed
// all the same. Those with an exclamation mark are refused.
func (c *cluster) commit(t *testing.T, client *submit.Client, commands ...string) {
	for _, command := range commands {
		if data, refused := strings.CutSuffix(command, "!"); refused {
			expectError(t, client.Send(within(t, 0), []byte(data), nil), submit.ErrRefused)
			continue
		}
		data, late := strings.CutSuffix(command, "?")
		if late {
			expectError(t, client.Submit(within(t, time.Second), []byte(data)).Err, submit.ErrUnknown)
			continue
		}
		stop := c.serve()
		if r := <-c.send(client, data); r.Err != nil {
			t.Fatal(r.Err)
		}
		stop()
	}
}

// The application resumes at one more than the number of its stored commits.
func TestResumingAfterSubmitsThatTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, sequencer.DefaultLimits)
		first := c.registered()
		c.commit(t, first, "A", "B?", "C", "D?", "E", "F?")
		c.serve()
		time.Sleep(time.Second)
		first.Close()
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 4})
		for i, data := range []string{"B", "D", "F"} {
			expectCommit(t, <-c.send(resumed, data), uint64(2*i+2), uint64(2*i+2))
		}
		expectCommit(t, <-c.send(resumed, "E"), 7, 7) // a new command, with an old one's bytes
		c.expectLog("A", "B", "C", "D", "E", "F", "E")
	})
}

func TestACommandThatMayBeOlderThanTheWindowIsNotCalledRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := sequencer.DefaultLimits
		limits.Window = 2
		c := newCluster(t, 1, limits)
		first := c.registered()
		c.commit(t, first, "A?", "B", "C", "D")
		c.serve()
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 4})
		expectError(t, (<-c.send(resumed, "A")).Err, submit.ErrExpired)
		c.expectLog("A", "B", "C", "D")
	})
}

func TestAClientGoesOnAfterATimeoutThatIsOlderThanTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := sequencer.DefaultLimits
		limits.Window = 2
		c := newCluster(t, 1, limits)
		first := c.registered()
		c.commit(t, first, "A?", "B", "C", "D")
		c.serve()
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 4})
		<-c.send(resumed, "A")
		expectCommit(t, <-c.send(resumed, "E"), 5, 5)
	})
}

// The cores hold C and D in both cases: A timed out and Z was refused, or the other way round.
func TestAClientEndsIfAnOldTimeoutMayBeALateRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := sequencer.DefaultLimits
		limits.Window = 2
		c := newCluster(t, 1, limits)
		first := c.registered()
		c.commit(t, first, "A?", "B", "C", "Z!", "D")
		c.serve()
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 4})
		for _, data := range []string{"Z", "D"} {
			expectError(t, (<-c.send(resumed, data)).Err, submit.ErrUnknown, submit.ErrConflict)
		}
		c.expectLog("A", "B", "C", "D")
	})
}

func TestARefusalOfOtherBytesDoesNotHideATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		first := c.registered()
		c.commit(t, first, "A?", "B!", "B!", "B")
		c.serve()
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 2})
		expectCommit(t, <-c.send(resumed, "A"), 1, 1)
		expectCommit(t, <-c.send(resumed, "B"), 3, 3)
	})
}

// The second process takes the refused A for its retry, and stores that. The third is left with the retry.
func TestARetryThatIsLeftOverIsNotTakenForATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		first := c.registered()
		c.commit(t, first, "A!", "A", "B")
		c.serve()
		expectCommit(t, <-c.send(c.client(submit.Config{Client: first.ID(), NextSeq: 1}), "A"), 1, 1)
		third := c.client(submit.Config{Client: first.ID(), NextSeq: 2})
		for _, data := range []string{"A", "B"} {
			expectError(t, (<-c.send(third, data)).Err, submit.ErrUnknown, submit.ErrConflict)
		}
		c.expectLog("A", "B")
	})
}

func TestRetriesInSeveralOutagesDoNotHideATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		first := c.registered()
		c.commit(t, first, "A!", "A", "B?", "C!", "C", "D", "E!", "E")
		c.serve()
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 5})
		expectCommit(t, <-c.send(resumed, "B"), 2, 2)
		expectCommit(t, <-c.send(resumed, "F"), 6, 6)
	})
}

// The cores remember only the second A, whose commit is stored.
func TestAnOldTimeoutDoesNotGetItsTwinsIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := sequencer.DefaultLimits
		limits.Window = 2
		c := newCluster(t, 1, limits)
		first := c.registered()
		c.commit(t, first, "A?", "B", "A", "C")
		c.serve()
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 4})
		expectError(t, (<-c.send(resumed, "A")).Err, submit.ErrExpired)
		expectCommit(t, <-c.send(resumed, "D"), 5, 5)
	})
}

func TestATimeoutThatIsRememberedGetsItsIndexThoughOtherCommandsAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := sequencer.DefaultLimits
		limits.Window = 2
		c := newCluster(t, 1, limits)
		first := c.registered()
		c.commit(t, first, "A", "B", "C?", "D")
		c.serve()
		expectCommit(t, <-c.send(c.client(submit.Config{Client: first.ID(), NextSeq: 4}), "C"), 3, 3)
	})
}

// The application would count B as committed once C is.
func TestNoCommitFollowsARefusalThatNobodyWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		first := c.registered()
		c.commit(t, first, "A", "B!", "C")
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 2})
		c.commit(t, resumed, "B?")
		c.serve()
		expectError(t, (<-c.send(resumed, "C")).Err, submit.ErrUnknown, submit.ErrConflict)
	})
}

// An earlier release, or a caller of the API, says nothing of its refusals.
func TestAPredecessorWithoutATrailMayHaveRefusedAnything(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		id := c.registered().ID()
		if err := c.call("app").Send(&v1.PipelineRequest{Client: id, FirstSeq: 1, Commands: [][]byte{{'A'}, {'B'}}}); err != nil {
			t.Fatal(err)
		}
		c.order(c.takeAll())
		c.serve()
		expectCommit(t, <-c.send(c.client(submit.Config{Client: id, NextSeq: 3}), "C"), 3, 3)
		expectError(t, (<-c.send(c.client(submit.Config{Client: id, NextSeq: 2}), "A")).Err, submit.ErrUnknown, submit.ErrConflict)
	})
}

// The second process was refused another B, and had C committed.
func TestAPredecessorWithoutATrailIsNotTakenForTheOneBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		first := c.registered()
		c.commit(t, first, "A")
		if err := c.call("app").Send(&v1.PipelineRequest{Client: first.ID(), FirstSeq: 2, Commands: [][]byte{{'B'}, {'C'}}}); err != nil {
			t.Fatal(err)
		}
		c.order(c.takeAll())
		c.serve()
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 3})
		for _, data := range []string{"B", "C"} {
			expectError(t, (<-c.send(resumed, data)).Err, submit.ErrUnknown, submit.ErrConflict)
		}
		c.expectLog("A", "B", "C")
	})
}

// Its last commands are ordered between the probes of a successor, which then dies.
func TestALateAttemptWithoutATrailIsNotTakenForItsSuccessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		id := c.registered().ID()
		if err := c.call("app").Send(&v1.PipelineRequest{Client: id, FirstSeq: 1, Commands: [][]byte{{'A'}, {'B'}}}); err != nil {
			t.Fatal(err)
		}
		late := c.takeAll()
		second := c.client(submit.Config{Client: id, NextSeq: 1})
		c.send(second, "A")
		c.order(c.takeAll())
		takeover := c.takeAll()
		second.Close()
		c.order(late)
		c.order(takeover)
		c.serve()
		expectError(t, (<-c.send(c.client(submit.Config{Client: id, NextSeq: 2}), "A")).Err, submit.ErrUnknown, submit.ErrConflict)
	})
}

// A slow done function lets a client get more than a window ahead of what its application has stored.
func TestAResumedClientThatIsForgottenRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		c.serve()
		resumed := c.client(submit.Config{Client: 7, NextSeq: 1})
		for i := 0; i < 3*sequencer.RetryWindow && !t.Failed(); i++ {
			expectError(t, resumed.Submit(t.Context(), nil).Err, submit.ErrUnknown, submit.ErrForgotten)
		}
	})
}

func TestAContextsEndDoesNotRefuseAPredecessorsCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		first := c.registered()
		c.commit(t, first, "A", "B")
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 1})
		expectError(t, resumed.Submit(within(t, 0), []byte("A")).Err, submit.ErrUnknown, context.DeadlineExceeded)
		stop := c.serve()
		expectCommit(t, <-c.send(resumed, "B"), 2, 2)
		stop()

		waiting := c.client(submit.Config{Client: first.ID(), NextSeq: 1})
		for range sequencer.RetryWindow {
			c.send(waiting, "")
		}
		expectError(t, waiting.Send(within(t, time.Second), nil, nil), submit.ErrUnknown, context.DeadlineExceeded)
	})
}

// The cores hold A and B, as they would if the first A had timed out and B were stored.
func TestALateRefusalIsNotTakenForAnEarlierCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		first := c.registered()
		c.commit(t, first, "A")
		expectError(t, first.Send(within(t, 0), []byte("A"), nil), submit.ErrRefused)
		c.commit(t, first, "B")
		c.serve()
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 2})
		for _, data := range []string{"A", "B"} {
			expectError(t, (<-c.send(resumed, data)).Err, submit.ErrUnknown, submit.ErrConflict)
		}
		c.expectLog("A", "B")
	})
}

// The application has stored only the last commit, and sends again what came before it.
func TestACommandIsNotTakenForALaterOneWithItsBytes(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		first := c.registered()
		c.commit(t, first, "A!", "B", "A")
		c.serve()
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 2})
		again, _ := <-c.send(resumed, "A"), <-c.send(resumed, "B")
		if log := c.delivered(); again.Err == nil || len(log) != 2 {
			failure = fmt.Errorf("the first A got %+v, and %q were delivered", again, log)
		}
	})
	knownbug.Always(t, "A resumed command can be taken for a later one with the same bytes", failure)
}

// lateAttempts plays a client that sends A, is refused B, sends C and D, and dies before it has stored any end.
// It returns its successor, which has had A answered, and the batch with C and D, which is yet to be ordered.
func (c *cluster) lateAttempts(t *testing.T) (resumed *submit.Client, late []byte) {
	first := c.registered()
	c.commit(t, first, "A")
	expectError(t, first.Send(within(t, 0), []byte("B"), nil), submit.ErrRefused)
	c.send(first, "C")
	c.send(first, "D")
	late = c.takeAll()
	first.Close()
	resumed = c.client(submit.Config{Client: first.ID(), NextSeq: 1})
	c.commit(t, resumed, "A")
	return resumed, late
}

func TestAPredecessorsAttemptsThatFollowTheProbeAreNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		resumed, late := c.lateAttempts(t)
		var results []<-chan submit.Result
		for _, data := range []string{"B", "C", "D", "E", "F"} {
			results = append(results, c.send(resumed, data))
		}
		own := c.takeAll()
		c.order(late)
		c.order(own)
		c.serve()
		expectError(t, (<-results[0]).Err, submit.ErrRefused, submit.ErrConflict)
		for i, result := range results[1:] {
			expectCommit(t, <-result, uint64(i+2), uint64(i+2))
		}
		c.expectLog("A", "C", "D", "E", "F")
	})
}

func TestAPredecessorsAttemptsThatFollowItsSuccessorsAreNotRepeated(t *testing.T) {
	for ahead := range 2 { // how many of the successor's batches after B come before the late one
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 1, sequencer.DefaultLimits)
			resumed, late := c.lateAttempts(t)
			c.commit(t, resumed, "B")
			c.send(resumed, "C")
			last := c.send(resumed, "D")
			for range ahead {
				c.order(c.takeAll())
			}
			own := c.takeAll()
			c.order(late)
			c.order(own)
			c.serve()
			expectCommit(t, <-last, 4, 4)
			c.expectLog("A", "B", "C", "D")
		})
	}
}

// A successor that only asks what became of a command leaves its predecessor alone.
func TestASuccessorsFirstNewCommandEndsItsPredecessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		first := c.registered()
		c.commit(t, first, "A")
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 1})
		c.commit(t, resumed, "A")
		c.commit(t, first, "B")
		c.commit(t, resumed, "B")
		own := c.send(resumed, "C")
		held := c.takeAll()
		stale := c.send(first, "D")
		c.order(c.takeAll())
		expectError(t, (<-stale).Err, submit.ErrUnknown, submit.ErrConflict)
		c.order(held)
		expectCommit(t, <-own, 3, 3)

		// A caller that names no process is never shut out.
		if err := c.call("app").Send(&v1.PipelineRequest{Client: first.ID(), FirstSeq: 4, Commands: [][]byte{{'E'}}}); err != nil {
			t.Fatal(err)
		}
		c.order(c.takeAll())
		c.expectLog("A", "B", "C", "E")
	})
}

// A whole window of them takes a thin line longer than a client waits for a core.
func TestAPlainResumeRecallsOnlyWhatWasNotStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		first := c.registered()
		c.commit(t, first, "A", "B", "C", "D")
		c.serve()
		first.Close()
		expectCommit(t, <-c.send(c.client(submit.Config{Client: first.ID(), NextSeq: 4}), "D"), 4, 4)
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.mostRecalled != 1 {
			t.Errorf("%d commands were recalled", c.mostRecalled)
		}
	})
}
