package lease_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

// slowState takes as long over a snapshot as the test likes.
type slowState struct {
	lease.Table
	saving, saved chan struct{}
}

func (s *slowState) Snapshot(w io.Writer) error {
	close(s.saving)
	<-s.saved
	return s.Table.Snapshot(w)
}

func TestHoldGoesOnThroughASlowSnapshot(t *testing.T) {
	virtual.Test(t, testHoldGoesOnThroughASlowSnapshot)
}

func testHoldGoesOnThroughASlowSnapshot(t *testing.T) {
	cluster := coretest.Start(t)
	state := &slowState{saving: make(chan struct{}), saved: make(chan struct{})}
	r, err := replica.Start(state, replica.Config{Source: cluster.Subscriber(), Client: cluster.Client(), Application: "slow"})
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	other, published := join(t, cluster), make(chan error, 1)
	const ttl = 5 * time.Second
	err = lease.NewClient(r, &state.Table).Hold(t.Context(), "route", "ada", ttl, func(ctx context.Context, l lease.Lease) error {
		defer close(state.saved)
		go func() { published <- r.Publish(t.Context()) }()
		<-state.saving
		select {
		case <-ctx.Done():
			t.Errorf("the work was stopped: %v", context.Cause(ctx))
		case <-time.After(ttl + time.Second):
		}
		// Nor is the holder blind meanwhile.
		if err := other.Release(t.Context(), l); err != nil {
			t.Error(err)
		}
		<-ctx.Done()
		if cause := context.Cause(ctx); cause.Error() != lease.ErrEnded.Error() {
			t.Errorf("after a release the work was told: %v", cause)
		}
		return nil
	})
	if !errors.Is(err, lease.ErrEnded) {
		t.Errorf("Hold: %v", err)
	}
	if err := <-published; err != nil {
		t.Errorf("Publish: %v", err)
	}
}

func TestHoldEndsWellDuringASlowSnapshot(t *testing.T) {
	virtual.Test(t, testHoldEndsWellDuringASlowSnapshot)
}

func testHoldEndsWellDuringASlowSnapshot(t *testing.T) {
	cluster := coretest.Start(t)
	state := &slowState{saving: make(chan struct{}), saved: make(chan struct{})}
	r, err := replica.Start(state, replica.Config{Source: cluster.Subscriber(), Client: cluster.Client(), Application: "slow"})
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	published := make(chan error, 1)
	err = lease.NewClient(r, &state.Table).Hold(t.Context(), "route", "ada", time.Minute, func(context.Context, lease.Lease) error {
		go func() { published <- r.Publish(t.Context()) }()
		<-state.saving
		return nil
	})
	close(state.saved)
	if err := errors.Join(err, <-published); err != nil {
		t.Error(err)
	}
}

// pausedByRelease is a replica that begins a snapshot just as a release is sent.
type pausedByRelease struct {
	*replica.Replica[error]
	pause func()
}

func (r pausedByRelease) SubmitKeyed(ctx context.Context, key string, data []byte) (replica.Result[error], error) {
	if bytes.Contains(data, []byte(`"release"`)) {
		r.pause()
	}
	return r.Replica.SubmitKeyed(ctx, key, data)
}

func TestASnapshotThatHoldsUpAReleasesVerdictIsNoLoss(t *testing.T) {
	t.Parallel()
	for _, own := range []bool{false, true} {
		virtual.Run(t, fmt.Sprint("by the work: ", own), func(t *testing.T) {
			cluster := coretest.Start(t)
			state := &slowState{saving: make(chan struct{}), saved: make(chan struct{})}
			r, err := replica.Start(state, replica.Config{Source: cluster.Subscriber(), Client: cluster.Client(), Application: "slow"})
			if err != nil {
				t.Fatal(err)
			}
			defer r.Close()
			const ttl = 8 * time.Second
			published := make(chan error, 1)
			leases := lease.NewClient(pausedByRelease{r, sync.OnceFunc(func() {
				go func() { published <- r.Publish(t.Context()) }()
				<-state.saving
				time.AfterFunc(ttl+time.Second, func() { close(state.saved) })
			})}, &state.Table)
			err = leases.Hold(t.Context(), "route", "ada", ttl, func(ctx context.Context, l lease.Lease) error {
				if own {
					return leases.Release(ctx, l)
				}
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
			if err := <-published; err != nil {
				t.Error(err)
			}
		})
	}
}

// cutOffByRelease is a replica that writes a snapshot as a release is sent, and then never catches up with its stand-in.
type cutOffByRelease struct {
	*replica.Replica[error]
	cutOff atomic.Bool
}

func (r *cutOffByRelease) SubmitKeyed(ctx context.Context, key string, data []byte) (replica.Result[error], error) {
	if !bytes.Contains(data, []byte(`"release"`)) {
		return r.Replica.SubmitKeyed(ctx, key, data)
	}
	r.cutOff.Store(true)
	err := r.Publish(ctx)
	<-ctx.Done()
	return replica.Result[error]{}, errors.Join(tidewater.ErrUnknown, ctx.Err(), err)
}

func (r *cutOffByRelease) Await(ctx context.Context, ready func(replica.Progress) bool) error {
	return r.Replica.Await(ctx, func(p replica.Progress) bool {
		if r.cutOff.Load() {
			p.Next.Index = 1
		}
		return ready(p)
	})
}

func TestHoldReturnsInAnOutageThatBeganDuringASnapshot(t *testing.T) {
	virtual.Test(t, testHoldReturnsInAnOutageThatBeganDuringASnapshot)
}

func testHoldReturnsInAnOutageThatBeganDuringASnapshot(t *testing.T) {
	cluster, table := coretest.Start(t), new(lease.Table)
	r, err := replica.Start(table, replica.Config{Source: cluster.Subscriber(), Client: cluster.Client(), Application: "cut"})
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err = lease.NewClient(&cutOffByRelease{Replica: r}, table).Hold(ctx, "route", "ada", 6*time.Second, func(context.Context, lease.Lease) error { return nil })
	if !errors.Is(err, lease.ErrEnded) || errors.Is(err, context.Canceled) || ctx.Err() != nil {
		t.Errorf("Hold returned %v, and its context's error is %v", err, ctx.Err())
	}
}
