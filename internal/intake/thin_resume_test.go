package intake_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/knownbug"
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

func TestAClientResumesAfterATimeoutOnAThinDownlink(t *testing.T) {
	var failure error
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
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: late + 1, Open: func(ctx context.Context, address string) (submit.Stream, error) {
			call, err := c.open(ctx, address)
			return callOverThinDownlink{call, ctx}, err
		}})
		if result := resumed.Submit(within(t, 5*time.Minute), []byte("A")); errors.Is(result.Err, context.DeadlineExceeded) {
			failure = result.Err
		} else {
			expectCommit(t, result, late, late)
		}
	})
	knownbug.Always(t, "A resume can hang on a thin line", failure)
}
