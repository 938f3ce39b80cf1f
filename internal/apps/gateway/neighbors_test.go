package gateway_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

// wantUndisturbed fails if an application's small commands take much longer while some callers repeat a step.
func (a app) wantUndisturbed(callers int, step func(context.Context)) {
	a.t.Helper()
	ctx, stop := context.WithCancel(a.t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	slowest := func() (slowest time.Duration) {
		for range 8 {
			time.Sleep(300 * time.Millisecond)
			began := time.Now()
			_, err := a.Submit(ctx, connect.NewRequest(&v1.SubmitRequest{}))
			check(a.t, err)
			slowest = max(slowest, time.Since(began))
		}
		return slowest
	}
	a.submit(&v1.SubmitRequest{})
	alone := slowest()
	for range callers {
		running.Go(func() {
			for ctx.Err() == nil {
				step(ctx)
			}
		})
	}
	beside := slowest()
	if a.t.Logf("a command took up to %v alone, and %v beside the others", alone, beside); beside > alone+250*time.Millisecond {
		a.t.Error("it was held up")
	}
}

func TestPositionsPastTheEndHoldUpNoOtherCaller(t *testing.T) {
	for name, at := range map[string]*v1.Position{
		"a later index": {FromIndex: 1 << 40, Epoch: 1}, "a later epoch": {FromIndex: 2, Epoch: 1 << 52},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c := startApart(t, 70*time.Millisecond)
			d := c.depot("depot", c.file("west"), c.line())
			other := c.app(c.file("other"), d.Addr())
			group := &v1.SubmitGroupRequest{Commands: []*v1.KeyedCommand{{Key: "route/1"}}, UnchangedSince: at}
			c.app(c.file("app"), d.Addr()).wantUndisturbed(64, func(ctx context.Context) {
				lost, err := other.SubmitGroup(ctx, connect.NewRequest(group))
				if ctx.Err() == nil && (err != nil || lost.Msg.GetRejected().GetReason() != v1.RejectReason_REJECT_REASON_OTHER_HISTORY) {
					t.Errorf("the group got %v, %v", lost, err)
				}
			})
		})
	}
}

func TestAGroupThatLosesAtTheReceiverGetsNoName(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		a := c.app(c.file("app"), c.depot("depot", c.file("west"), c.line()).Addr())
		group := &v1.SubmitGroupRequest{Commands: []*v1.KeyedCommand{{Key: "route/1"}}, UnchangedSince: &v1.Position{FromIndex: 1 << 40, Epoch: 1}}
		if lost, err := call(t, a.SubmitGroup, group); lost.GetRejected() == nil || lost.GetClient() != 0 || lost.GetSeq() != 0 {
			t.Errorf("the group got %v, %v", lost, err)
		}
	})
}

func TestLargeCommandsHoldUpNoSmallOneOnAThinUplink(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		d := c.depot("depot", c.file("west"), &slow{Network: virtual.Network(t), rate: 10e6 / 8})
		other, large := c.app(c.file("other"), d.Addr()), &v1.SubmitRequest{Data: make([]byte, stream.MaxCommandBytes)}
		c.app(c.file("app"), d.Addr()).wantUndisturbed(8, func(ctx context.Context) {
			if _, err := other.Submit(ctx, connect.NewRequest(large)); ctx.Err() == nil && err != nil {
				t.Error(err)
			}
		})
	})
}
