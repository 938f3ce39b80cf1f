package intake_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// callOverModem sends at 56 kbit/s.
type callOverModem struct {
	submit.Stream
	ctx context.Context
}

func (c callOverModem) Send(r *v1.PipelineRequest) error {
	if err := wake.After(c.ctx, time.Duration(8*proto.Size(r))*time.Second/56_000); err != nil {
		return err
	}
	return c.Stream.Send(r)
}

func TestTheLargestCommandGetsThroughAModem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, sequencer.DefaultLimits)
		c.registered()
		c.serve()
		client := c.client(submit.Config{Open: func(ctx context.Context, address string) (submit.Stream, error) {
			call, err := c.open(ctx, address)
			return callOverModem{call, ctx}, err
		}})
		if err := client.Submit(within(t, 20*time.Minute), make([]byte, stream.MaxCommandBytes)).Err; err != nil {
			t.Error(err)
		}
	})
}
