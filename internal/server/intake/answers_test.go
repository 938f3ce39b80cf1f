package intake_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/server/intake"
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
		c.order(c.takeAll()...)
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
		c.order(attempt(old.ID(), 1, "new"))
		expectError(t, (<-c.send(old, "old")).Err, submit.ErrRefused, submit.ErrConflict)
		c.expectLog("new")
	})
}

func TestAForgottenClientEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := sequencer.DefaultLimits
		limits.Clients = 2
		c := newCluster(t, 1, limits)
		first := c.registered()
		c.serve()
		<-c.send(first, "A")
		<-c.send(c.client(submit.Config{}), "x")
		<-c.send(c.client(submit.Config{}), "y")
		expectError(t, c.session("app", first.ID()).Ready(t.Context()), submit.ErrForgotten)
		expectError(t, first.Submit(within(t, time.Minute), []byte("B")).Err, submit.ErrUnknown, submit.ErrForgotten)
		expectError(t, first.Submit(within(t, time.Minute), []byte("C")).Err, submit.ErrRefused, submit.ErrForgotten)
		c.expectLog("A", "x", "y")
	})
}

// The answers are lost with a start, after which no cache has the commands, and the log is damaged for a while.
func TestARepeatIsAnsweredFromTheLog(t *testing.T) {
	for _, state := range []intake.State{intake.Serving, intake.Refusing("disk")} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 1, sequencer.DefaultLimits)
			id := c.registered().ID()
			for i, data := range []string{"trimmed", "same", "first bytes"} {
				c.order(attempt(id, uint64(i+1), data))
			}
			c.startFrom(c.checkpoint())
			c.trimmed, c.repairedAt = 2, time.Now().Add(time.Second)
			c.setState(state)
			c.serve()
			call := c.call("app")
			commands := [][]byte{[]byte("trimmed"), []byte("same"), []byte("other bytes")}
			if err := call.Send(&v1.PipelineRequest{Client: id, FirstSeq: 1, Commands: commands}); err != nil {
				t.Fatal(err)
			}
			r, _ := call.Receive()
			want := &v1.PipelineResponse{Answers: []*v1.Answer{
				{Verdict: v1.Verdict_VERDICT_EXPIRED, FirstSeq: 1, Count: 1},
				{Verdict: v1.Verdict_VERDICT_COMMITTED, FirstSeq: 2, Count: 1, Index: 2},
				{Verdict: v1.Verdict_VERDICT_CONFLICT, FirstSeq: 3, Count: 1},
			}}
			if !proto.Equal(&v1.PipelineResponse{Answers: r.GetAnswers()}, want) {
				t.Errorf("got %v, want %v", r, want)
			}
		})
	}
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
		c.order(batch...)
		if err := client.Flush(within(t, time.Second)); err != nil {
			t.Fatal(err)
		}
		expectCommit(t, <-logged, 1, 1)
		expectError(t, (<-queued).Err, submit.ErrRefused)
	})
}
