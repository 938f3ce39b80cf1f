package intake_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/submit"
	"tidewater.example/tidewater/internal/wake"
)

// callOverThinDownlink receives at 256 kbit/s.
type callOverThinDownlink struct {
	submit.Stream
	ctx context.Context
}

func (c callOverThinDownlink) Receive() (*v1.PipelineResponse, error) {
	r, err := c.Stream.Receive()
	if err != nil {
		return nil, err
	}
	return r, wake.After(c.ctx, time.Duration(8*proto.Size(r))*time.Second/256_000)
}

func (c *cluster) openOverThinDownlink(ctx context.Context, address string) (submit.Stream, error) {
	call, err := c.open(ctx, address)
	return callOverThinDownlink{call, ctx}, err
}

func TestAClientResumesAfterATimeoutOnAThinDownlink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		first, stop := c.registered(), c.serve()
		for i := range sequencer.RetryWindow {
			c.send(first, fmt.Sprint(i))
		}
		if err := first.Flush(t.Context()); err != nil {
			t.Fatal(err)
		}
		stop()
		c.commit(t, first, "A?", "B")
		c.serve()
		first.Close()
		const late = sequencer.RetryWindow + 1
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: late + 1, Open: c.openOverThinDownlink})
		expectCommit(t, resumed.Submit(within(t, 5*time.Minute), []byte("A")), late, late)
	})
}

func TestAClientResumesAWholeWindowOnAThinDownlink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, sequencer.DefaultLimits)
		first := c.registered()
		c.serve()
		sendAll := func(client *submit.Client, count uint64) {
			for seq := uint64(1); seq <= count; seq++ {
				if err := client.Send(t.Context(), fmt.Append(nil, seq), func(r submit.Result) { expectCommit(t, r, seq, seq) }); err != nil {
					t.Fatal(err)
				}
			}
			if err := client.Flush(within(t, 5*time.Minute)); err != nil {
				t.Fatal(err)
			}
		}
		sendAll(first, sequencer.RetryWindow)
		first.Close()
		sendAll(c.client(submit.Config{Client: first.ID(), NextSeq: 1, Open: c.openOverThinDownlink}), sequencer.RetryWindow+1)
	})
}
