package intake_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/intake"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/submit"
)

// expectRefusal checks an error's code, and that no library could have made the error.
func expectRefusal(t *testing.T, err error, code connect.Code) {
	t.Helper()
	got, ok := errors.AsType[*connect.Error](err)
	refused := func(d *connect.ErrorDetail) bool { return d.Type() == "tidewater.v1.Refused" }
	if !ok || got.Code() != code || code != connect.CodeAlreadyExists && !slices.ContainsFunc(got.Details(), refused) {
		t.Errorf("got %v, want a sure refusal with the code %v", err, code)
	}
}

func TestSubmitAcknowledgesOnlyItsOwnBytesAndID(t *testing.T) {
	c := newCluster(t, 1, sequencer.DefaultLimits)
	id, d := c.registered().ID(), c.door()
	c.serve()
	send := func(name, data string) error { return overSubmit(true)(t.Context(), d, name, id, []byte(data)) }
	expectRefusal(t, send("other", "ahead of the owner"), connect.CodePermissionDenied)
	if err := errors.Join(send("app", "lock north"), send("APP", "lock north")); err != nil {
		t.Error(err)
	}
	expectRefusal(t, send("app", "close depot 7"), connect.CodeAlreadyExists)
	expectRefusal(t, send("other", "lock north"), connect.CodePermissionDenied)

	c.setState(intake.Refusing("disk"))
	if err := send("app", "lock north"); err != nil {
		t.Errorf("a repeat, on a full disk: %v", err)
	}
	expectRefusal(t, send("app", "close depot 7"), connect.CodeAlreadyExists)
	expectRefusal(t, send("other", "lock north"), connect.CodeResourceExhausted)
	c.expectLog("lock north")
}

// A library makes resource_exhausted too, here for a command that is committed.
func TestALibrarysErrorIsNoSureRefusal(t *testing.T) {
	c := newCluster(t, 1, sequencer.DefaultLimits)
	c.serve()
	_, err := c.door().service(identity.Client, "app", connect.WithGRPC(), connect.WithReadMaxBytes(1)).
		Submit(t.Context(), connect.NewRequest(&v1.SubmitRequest{Data: []byte("a")}))
	if got, _ := errors.AsType[*connect.Error](err); got == nil || got.Code() != connect.CodeResourceExhausted || len(got.Details()) > 0 {
		t.Errorf("got %v", err)
	}
	c.expectLog("a")
}

// Each call hears what became of all attempts under its id, also before its own is ordered.
func TestOfTwoCallsWithOneNumberOnlyOneIsAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		id := c.registered().ID()
		calls := []submit.Stream{c.call("other"), c.call("app"), c.call("app")}
		for i, call := range calls {
			if err := call.Send(&v1.PipelineRequest{Client: id, FirstSeq: 1, Commands: [][]byte{{'a' + byte(i)}}}); err != nil {
				t.Fatal(err)
			}
		}
		c.order(c.takeAll())
		for i, want := range []v1.Verdict{v1.Verdict_VERDICT_FOREIGN, v1.Verdict_VERDICT_COMMITTED, v1.Verdict_VERDICT_CONFLICT} {
			if r, _ := calls[i].Receive(); len(r.GetAnswers()) != 1 || r.GetAnswers()[0].GetVerdict() != want {
				t.Errorf("call %d got %v, want %v", i, r, want)
			}
		}
		c.expectLog("b")
	})
}

func TestAClientEndsWhenAnotherUsesItsID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		old := c.registered()
		c.serve()
		expectCommit(t, <-c.send(c.client(submit.Config{Client: old.ID(), NextSeq: 1}), "new"), 1, 1)
		expectError(t, (<-c.send(old, "old")).Err, submit.ErrRefused, submit.ErrConflict)
		stranger := c.client(submit.Config{Client: old.ID(), NextSeq: 2, Open: c.cores[0].Opener(sequencer.HolderOf("other"))})
		expectError(t, (<-c.send(stranger, "foreign")).Err, submit.ErrForeign)
		c.expectLog("new")
	})
}

// B was refused, C and D got the numbers from B's on, and the application stored no result.
func TestResumingAfterARefusalThatWasNotStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, sequencer.DefaultLimits)
		first := c.registered()
		c.serve()
		<-c.send(first, "A")
		c.setState(intake.Refusing("disk"))
		expectError(t, (<-c.send(first, "B")).Err, submit.ErrRefused)
		c.setState(intake.Serving)
		synctest.Wait()
		<-c.send(first, "C")
		<-c.send(first, "D")
		first.Close()

		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 2})
		var results []<-chan submit.Result
		for _, data := range []string{"B", "C", "D", "E"} {
			results = append(results, c.send(resumed, data))
		}
		expectError(t, (<-results[0]).Err, submit.ErrRefused, submit.ErrConflict)
		for i, result := range results[1:] {
			expectCommit(t, <-result, uint64(i+2), uint64(i+2))
		}
		c.expectLog("A", "C", "D", "E")
	})
}

func TestAForgottenClientThatResumesCallsNoCommittedCommandRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := sequencer.DefaultLimits
		limits.Clients = 2
		c := newCluster(t, 1, limits)
		first := c.registered()
		c.serve()
		committed := []string{"A", "B", "C"}
		for _, data := range committed {
			<-c.send(first, data)
		}
		<-c.send(c.client(submit.Config{}), "x")
		<-c.send(c.client(submit.Config{}), "y")
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 1})
		for i, data := range committed {
			err := resumed.Submit(within(t, time.Minute), []byte(data)).Err
			expectError(t, err, submit.ErrUnknown, submit.ErrForgotten)
			if unknown, is := errors.AsType[*submit.UnknownError](err); is && unknown.Seq != uint64(i+1) {
				t.Errorf("%s has the number %d", data, unknown.Seq)
			}
		}
		expectError(t, first.Submit(within(t, time.Minute), []byte("D")).Err, submit.ErrUnknown, submit.ErrForgotten)
		expectError(t, first.Submit(within(t, time.Minute), []byte("E")).Err, submit.ErrRefused, submit.ErrForgotten)
		c.expectLog("A", "B", "C", "x", "y")
	})
}

func TestAClientThatIsForgottenWhileItResumesEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := sequencer.DefaultLimits
		limits.Clients = 2
		c := newCluster(t, 1, limits)
		first := c.registered()
		stop := c.serve()
		<-c.send(first, "A")
		stop()
		result := c.send(c.client(submit.Config{Client: first.ID(), NextSeq: 1}), "A")
		others := []sequencer.Submitted{{Entry: stream.Entry{Seq: 1}}, {Entry: stream.Entry{Seq: 2}}}
		c.order(append(c.takeAll(), sequencer.EncodeBatch(others)...)) // its probe, and two who push it out
		c.serve()
		select {
		case r := <-result:
			expectError(t, r.Err, submit.ErrUnknown, submit.ErrForgotten)
		case <-time.After(time.Minute):
			t.Error("no result")
		}
	})
}

func TestANumberIsNotReusedBeforeItsRefusalIsStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		client := c.registered()
		c.serve()
		c.setState(intake.Refusing("disk"))
		if err := client.Send(t.Context(), []byte("B"), func(submit.Result) { time.Sleep(time.Minute) }); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		c.setState(intake.Serving)
		synctest.Wait()
		next := c.send(client, "C")
		time.Sleep(time.Second)
		c.expectLog()
		expectCommit(t, <-next, 1, 1)
	})
}

func TestCommittedCommandsAreAnsweredWhileTheDiskIsLow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, sequencer.DefaultLimits)
		client := c.registered()
		logged := c.send(client, "logged")
		batch := c.takeAll()
		queued := c.send(client, "queued")
		// The client tries each core in turn, and leaves its commands in the queue of one that is away.
		for _, state := range []intake.State{intake.Away("away"), intake.Refusing("disk")} {
			for _, in := range c.cores {
				time.Sleep(10 * time.Millisecond)
				in.SetState(state)
			}
		}
		time.Sleep(time.Second)
		c.order(batch)
		if err := client.Flush(within(t, time.Second)); err != nil {
			t.Fatal(err)
		}
		expectCommit(t, <-logged, 1, 1)
		expectError(t, (<-queued).Err, submit.ErrRefused)

		resumed := c.client(submit.Config{Client: client.ID(), NextSeq: 1})
		expectCommit(t, resumed.Submit(within(t, time.Second), []byte("logged")), 1, 1)
	})
}
