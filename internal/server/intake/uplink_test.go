package intake_test

import (
	"context"
	"fmt"
	"sync/atomic"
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

// uplink is a line that all of a client's calls share, a few packets at a time.
type uplink struct {
	mbit int
	turn chan struct{}
	sent atomic.Int64
}

type callOverUplink struct {
	submit.Stream
	*uplink
	ctx context.Context
}

func (c callOverUplink) Send(r *v1.PipelineRequest) error {
	for left := proto.Size(r); left > 0; {
		bytes := min(left, 4<<10)
		c.turn <- struct{}{}
		err := wake.After(c.ctx, time.Duration(8*bytes/c.mbit)*time.Microsecond)
		if <-c.turn; err != nil {
			return err
		}
		left -= bytes
		c.sent.Add(int64(bytes))
	}
	return c.Stream.Send(r)
}

// On a thin line a large command looks like a silent core, and in a busy cluster
// like a stuck one. The client must learn better, and keep what it has learned.
func TestLargeCommandsOverAThinUplink(t *testing.T) {
	for _, mbit := range []int{1, 4, 20} {
		t.Run(fmt.Sprint(mbit), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 3, sequencer.DefaultLimits)
				other := c.registered()
				c.serve()
				go func() {
					for wake.After(t.Context(), 20*time.Millisecond) == nil {
						_ = other.Send(t.Context(), nil, nil) // it fails only as the test ends
					}
				}()
				line := &uplink{mbit: mbit, turn: make(chan struct{}, 1)}
				client := c.client(submit.Config{Open: func(ctx context.Context, address string) (submit.Stream, error) {
					call, err := c.open(ctx, address)
					return callOverUplink{call, line, ctx}, err
				}})
				const learning, rounds = 2, 5
				for round := range learning + rounds {
					if round == learning {
						line.sent.Store(0)
					}
					for _, size := range []int{10, 10, 10, stream.MaxCommandBytes} {
						if err := client.Submit(within(t, 2*time.Minute), make([]byte, size)).Err; err != nil {
							t.Fatalf("round %d: %v", round, err)
						}
					}
				}
				if copies := float64(line.sent.Load()) / rounds / stream.MaxCommandBytes; copies > 1.25 {
					t.Errorf("in the end each large command was sent %.1f times", copies)
				}
			})
		})
	}
}
