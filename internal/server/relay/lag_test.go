package relay_test

import (
	"context"
	"iter"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

// drain takes commands as fast as they come.
func drain(commands iter.Seq2[tidewater.Command, error]) {
	commands(func(tidewater.Command, error) bool { return true })
}

func TestATailBesideASlowApplicationDoesNotHideItsLag(t *testing.T) {
	virtual.Test(t, testATailBesideASlowApplicationDoesNotHideItsLag)
}

func testATailBesideASlowApplicationDoesNotHideItsLag(t *testing.T) {
	f := newFleet(t, 1, 8)
	r := f.receiver()
	slow, tail := f.app(f.subscriber(r.Addr()), tidewater.From(1)), f.app(r, tidewater.From(1))
	f.commit(1, 1)
	slow.readTo(1, 1)
	for since := time.Now(); time.Since(since) < 2*stream.DeliveryDeadline; time.Sleep(10 * time.Millisecond) {
		f.commit(1, 1)
		tail.readTo(f.last, 1)
	}
	if lag := r.Status().GetLagSeconds(); lag <= stream.DeliveryDeadline.Seconds() {
		t.Errorf("an application has stood still for 4 s, and the lag is %.1f s", lag)
	}
}

func TestAReceiverThatJoinsAnIdleStreamDoesNotLag(t *testing.T) {
	virtual.Test(t, testAReceiverThatJoinsAnIdleStreamDoesNotLag)
}

func testAReceiverThatJoinsAnIdleStreamDoesNotLag(t *testing.T) {
	f := newFleet(t, 1, 8)
	f.commit(3, 1)
	f.Stop()
	f.Resume() // so that only the log has the blocks
	bare, read := f.receiver(), f.receiver()
	ctx, stop := context.WithCancel(t.Context())
	var reading sync.WaitGroup
	defer reading.Wait()
	defer stop()
	reading.Go(func() { drain(read.Subscribe(ctx, tidewater.From(f.last+1))) }) // an application that has it all
	time.Sleep(2 * stream.DeliveryDeadline)
	for _, r := range []*tidewater.Receiver{bare, read} {
		f.await("no lag", func() bool {
			s := r.Status()
			return s.GetLastIndex() == f.last && s.GetLagSeconds() < stream.DeliveryDeadline.Seconds() && s.GetLagBlocks() == 0
		})
	}
}
