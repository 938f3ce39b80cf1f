package intake_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/consensus/spacing"
	"tidewater.example/tidewater/internal/server/intake"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// On thinUplink the largest command calls for a gap of 0.8 s, and on roomyUplink for none.
	thinUplink, roomyUplink = 6 << 20, 32e6
	commitTime              = 30 * time.Millisecond
)

// spacedCluster is three cores that take some time to commit, and a client that keeps small commands flowing.
type spacedCluster struct {
	*cluster
	// sent counts the large commands that have reached a core, and slowestSmall is the longest that a small one took.
	sent, slowestSmall atomic.Int64
}

func withSpacedCluster(t *testing.T, uplink int, test func(*spacedCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &spacedCluster{cluster: newCluster(t, 3, sequencer.DefaultLimits)}
		for _, in := range c.cores {
			in.SetUplinks(roomyUplink, uplink)
			go c.commitFrom(in)
		}
		small := c.client(submit.Config{})
		if err := small.Ready(t.Context()); err != nil {
			t.Fatal(err)
		}
		go func() {
			for wake.After(t.Context(), 5*time.Millisecond) == nil {
				began := time.Now()
				if small.Submit(t.Context(), nil).Err == nil {
					c.slowestSmall.Store(max(c.slowestSmall.Load(), int64(time.Since(began))))
				}
			}
		}()
		test(c)
		if slowest := time.Duration(c.slowestSmall.Load()); slowest > 3*commitTime {
			t.Errorf("a small command took %v", slowest)
		}
	})
}

func (c *spacedCluster) commitFrom(in *intake.Intake) {
	for wake.After(c.t.Context(), time.Millisecond) == nil {
		batch := in.Take(1 << 30)
		if batch == nil || wake.After(c.t.Context(), commitTime) != nil {
			continue
		}
		c.order(batch)
		for _, core := range c.cores {
			core.NoteBlock(len(batch))
		}
	}
}

type countedCall struct {
	submit.Stream
	sent *atomic.Int64
}

func (c countedCall) Send(r *v1.PipelineRequest) error {
	for _, data := range r.GetCommands() {
		if len(data) > spacing.LargeBytes {
			c.sent.Add(1)
		}
	}
	return c.Stream.Send(r)
}

// pipeline has a new client send commands of some sizes at once, and returns how long each took.
func (c *spacedCluster) pipeline(sizes ...int) (took []time.Duration) {
	client := c.client(submit.Config{Open: func(ctx context.Context, address string) (submit.Stream, error) {
		call, err := c.open(ctx, address)
		return countedCall{call, &c.sent}, err
	}})
	if err := client.Ready(c.t.Context()); err != nil {
		c.t.Fatal(err)
	}
	time.Sleep(time.Second)
	began, results := time.Now(), make(chan submit.Result, len(sizes))
	for _, size := range sizes {
		if err := client.Send(c.t.Context(), make([]byte, size), func(r submit.Result) { results <- r }); err != nil {
			c.t.Fatal(err)
		}
	}
	var last uint64
	for range sizes {
		r := <-results
		if r.Err != nil || r.Index <= last {
			c.t.Fatalf("after index %d came %+v", last, r)
		}
		last, took = r.Index, append(took, r.At.Sub(began))
	}
	return took
}

func largest(count int) []int { return slices.Repeat([]int{stream.MaxCommandBytes}, count) }

func TestLargeCommandsAreSpacedOutAndSentOnce(t *testing.T) {
	withSpacedCluster(t, thinUplink, func(c *spacedCluster) {
		took := c.pipeline(largest(3)...)
		if took[0] > 3*commitTime || took[1]-took[0] < 400*time.Millisecond || took[2]-took[1] < 400*time.Millisecond {
			t.Errorf("they were committed after %v", took)
		}
		if c.sent.Load() != 3 {
			t.Errorf("three commands were sent %d times", c.sent.Load())
		}
	})
}

func TestALargeCommandWaitsAfterOneThatAnotherCoreTook(t *testing.T) {
	withSpacedCluster(t, thinUplink, func(c *spacedCluster) {
		// The block comes 0.1 s before the command. Its gap is 3.2 s, of which a core draws at least half.
		time.AfterFunc(900*time.Millisecond, func() {
			for _, core := range c.cores {
				core.NoteBlock(4 * stream.MaxCommandBytes)
			}
		})
		if took := c.pipeline(largest(1)...); took[0] < time.Second {
			t.Errorf("it was committed after %v", took)
		}
	})
}

func TestASmallCommandTakesItsClientsLargeOnesAlong(t *testing.T) {
	withSpacedCluster(t, thinUplink, func(c *spacedCluster) {
		if took := c.pipeline(append(largest(4), 1)...); slices.Max(took) > 3*commitTime {
			t.Errorf("they were committed after %v", took)
		}
	})
}

func TestNoLargeCommandWaitsLongOnTheThinnestUplinks(t *testing.T) {
	withSpacedCluster(t, 1000, func(c *spacedCluster) {
		if took := c.pipeline(largest(7)...); slices.Max(took) > spacing.LongestWait+3*commitTime {
			t.Errorf("they were committed after %v", took)
		}
	})
}

func TestABulkLoadOfLargeCommandsKeepsItsRate(t *testing.T) {
	const count = 24
	run := func(uplink int) (took []time.Duration) {
		withSpacedCluster(t, uplink, func(c *spacedCluster) { took = c.pipeline(largest(count)...) })
		return took
	}
	free, roomy, thin := run(0), run(roomyUplink), run(thinUplink)
	if roomy[count-1] > 2*free[count-1] {
		t.Errorf("it takes %v on roomy uplinks, and %v without receivers", roomy[count-1], free[count-1])
	}
	if thin[count-1] > 3*free[count-1]+spacing.LongestWait {
		t.Errorf("it takes %v on thin uplinks, and %v without receivers", thin[count-1], free[count-1])
	}
}

func TestAHeldCommandGoesWithItsCall(t *testing.T) {
	withSpacedCluster(t, thinUplink, func(c *spacedCluster) {
		client := c.client(submit.Config{})
		if err := client.Submit(c.t.Context(), make([]byte, stream.MaxCommandBytes)).Err; err != nil {
			t.Fatal(err)
		}
		c.send(client, string(make([]byte, stream.MaxCommandBytes)))
		time.Sleep(2 * commitTime)
		client.Close()
		time.Sleep(2 * spacing.LongestWait)
		if large := slices.DeleteFunc(c.delivered(), func(data string) bool { return data == "" }); len(large) != 1 {
			t.Errorf("%d large commands were committed", len(large))
		}
	})
}

// attempt sends a client's first command, of the largest size, on a call of its own. It reports a commit before the call ends.
func (c *spacedCluster) attempt(ctx context.Context, client uint64) bool {
	call, err := c.open(ctx, "0")
	if err != nil {
		c.t.Fatal(err)
	}
	err = call.Send(&v1.PipelineRequest{Client: client, FirstSeq: 1, Commands: [][]byte{make([]byte, stream.MaxCommandBytes)}})
	for err == nil {
		var r *v1.PipelineResponse
		r, err = call.Receive()
		if len(r.GetAnswers()) > 0 {
			return r.GetAnswers()[0].GetVerdict() == v1.Verdict_VERDICT_COMMITTED
		}
	}
	return false
}

// behindALargeCommand returns a new client's id, just after another's large command has shut the gates.
func (c *spacedCluster) behindALargeCommand() uint64 {
	client := c.client(submit.Config{})
	if err := client.Ready(c.t.Context()); err != nil {
		c.t.Fatal(err)
	}
	c.pipeline(largest(1)...)
	return client.ID()
}

// The core does not know when these calls will end, as with a timeout of an HTTP client's.
func TestAttemptsThatAreGivenUpDoNotKeepTheGateShut(t *testing.T) {
	const latestTurn = 1200 * time.Millisecond // a gap and a half
	withSpacedCluster(t, thinUplink, func(c *spacedCluster) {
		client := c.behindALargeCommand()
		attemptFor := func(patience time.Duration) bool {
			ctx, cancel := context.WithCancel(c.t.Context())
			defer cancel()
			time.AfterFunc(patience, cancel)
			return c.attempt(ctx, client)
		}
		for range 10 {
			if attemptFor(10 * time.Millisecond) {
				t.Fatal("the gate was open")
			}
		}
		if !attemptFor(latestTurn) {
			t.Error("its turn has not come")
		}
	})
}

func TestNoCommandIsHeldPastTheDeadlineOfItsCall(t *testing.T) {
	withSpacedCluster(t, thinUplink/4, func(c *spacedCluster) {
		client := c.behindALargeCommand()
		ctx, cancel := context.WithTimeout(c.t.Context(), 300*time.Millisecond)
		defer cancel()
		if !c.attempt(ctx, client) {
			t.Error("it was not committed")
		}
	})
}
