package intake_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/knownbug"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/submit"
)

// commit submits commands in turn. Those with a question mark time out, and are committed all the same.
func (c *cluster) commit(t *testing.T, client *submit.Client, commands ...string) {
	for _, command := range commands {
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
		expectError(t, (<-c.send(resumed, "A")).Err, submit.ErrUnknown, submit.ErrConflict)
		c.expectLog("A", "B", "C", "D")
	})
}

func TestAClientGoesOnAfterATimeoutThatIsOlderThanTheWindow(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		limits := sequencer.DefaultLimits
		limits.Window = 2
		c := newCluster(t, 1, limits)
		first := c.registered()
		c.commit(t, first, "A?", "B", "C", "D")
		c.serve()
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 4})
		<-c.send(resumed, "A")
		failure = (<-c.send(resumed, "E")).Err
	})
	knownbug.Always(t, "An old timeout that was never counted stops a resumed client", failure)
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
	var failure error
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		first := c.registered()
		c.commit(t, first, "A")
		expectError(t, first.Send(within(t, 0), []byte("A"), nil), submit.ErrRefused)
		c.commit(t, first, "B")
		c.serve()
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 2})
		again, _ := <-c.send(resumed, "A"), <-c.send(resumed, "B")
		if log := c.delivered(); again.Err == nil || len(log) != 2 {
			failure = fmt.Errorf("the second A got %+v, and %q were delivered", again, log)
		}
	})
	knownbug.Always(t, "A refusal that is stored late can repeat a command", failure)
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
	var failure error
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		resumed, late := c.lateAttempts(t)
		c.commit(t, resumed, "B")
		c.send(resumed, "C")
		c.send(resumed, "D")
		c.order(c.takeAll()) // its second probe
		own := c.takeAll()
		c.order(late)
		c.order(own)
		if log := c.delivered(); len(slices.Compact(slices.Sorted(slices.Values(log)))) != len(log) {
			failure = fmt.Errorf("delivered %q", log)
		}
	})
	knownbug.Always(t, "A refusal that is stored late can repeat a command", failure)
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
