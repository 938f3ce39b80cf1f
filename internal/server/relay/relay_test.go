package relay_test

import (
	"bytes"
	"errors"
	"iter"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/stream"
)

func TestEveryReceiverDeliversWhileOthersLeave(t *testing.T) {
	virtual.Test(t, testEveryReceiverDeliversWhileOthersLeave)
}

func testEveryReceiverDeliversWhileOthersLeave(t *testing.T) {
	f := newFleet(t, 3, 64)
	var receivers []*tidewater.Receiver
	var apps []*app
	for range 12 {
		r := f.receiver()
		receivers, apps = append(receivers, r), append(apps, f.app(r, tidewater.From(1)))
	}
	for round := range 40 {
		f.commit(3, round%4) // some blocks are empty
		if round%10 == 9 {
			_ = receivers[0].Close()
			if err := apps[0].failure(); !errors.Is(err, tidewater.ErrSubscriptionClosed) {
				t.Fatalf("a closed receiver's subscription ended with %v", err)
			}
			receivers, apps = receivers[1:], apps[1:]
		}
		for _, a := range apps {
			a.readTo(f.last, 1)
		}
	}
	s := receivers[0].Status()
	if s.GetLastIndex() != f.last || s.GetEpoch() != 1 || len(s.GetNeighbors()) == 0 || s.GetCounters().GetPayloadBytesDelivered() < f.last*64 {
		t.Errorf("after %d commands the status is %v", f.last, s)
	}
}

func TestSubscribeFromAnyIndex(t *testing.T) {
	virtual.Test(t, testSubscribeFromAnyIndex)
}

func testSubscribeFromAnyIndex(t *testing.T) {
	f := newFleet(t, 1, 8)
	f.commit(50, 3)
	f.commit(2, 0)
	f.commit(50, 3)
	f.Stop() // so that the cores have nothing but their log
	f.Resume()
	r := f.receiver()
	var apps []*app
	for _, s := range []subscribable{r, f.subscriber(r.Addr()), f.subscriber(f.Addresses[0])} {
		for _, from := range []uint64{1, 2, 150, 151, 299, 300, 301, 305} {
			apps = append(apps, f.app(s, tidewater.From(from)))
		}
	}
	for range 2 {
		for _, a := range apps {
			a.readTo(f.last, 1)
		}
		f.commit(3, 3)
	}
}

func TestStalledApplicationDelaysNobodyAndMissesNothing(t *testing.T) {
	virtual.Test(t, testStalledApplicationDelaysNobodyAndMissesNothing)
}

func testStalledApplicationDelaysNobodyAndMissesNothing(t *testing.T) {
	f := newFleet(t, 1, stream.MaxCommandBytes)
	first := f.receiver()
	second := f.receiver(first.Addr())
	stalled, remote := f.app(first, tidewater.From(1)), f.app(f.subscriber(first.Addr()), tidewater.From(1))
	prompt := []*app{f.app(first, tidewater.From(1)), f.app(second, tidewater.From(1))}
	f.commit(1, 1)
	stalled.readTo(1, 1)
	// This one stalls with a batch in its hands, whose memory must not be reused.
	borrow, giveBack := iter.Pull2(first.SubscribeBatches(f.ctx, tidewater.From(1)))
	defer giveBack()
	lent, _, _ := borrow()
	remote.readTo(1, 1)
	for range 5 * gossip.MaxHeldBytes / 4 / stream.MaxCommandBytes {
		f.commit(1, 1)
		for _, a := range prompt {
			a.readTo(f.last, 1)
		}
	}
	if held := first.Status().GetHeldBytes(); held > gossip.MaxHeldBytes {
		t.Errorf("the receiver holds %d bytes", held)
	}
	if len(lent) != 1 || !bytes.Equal(lent[0].Data, f.data(1, 1)) {
		t.Error("a lent batch changed")
	}
	stalled.readTo(f.last, 1)
	remote.readTo(f.last, 1)
}

func TestTrimmedIndexNamesTheOldestLeft(t *testing.T) {
	virtual.Test(t, testTrimmedIndexNamesTheOldestLeft)
}

func testTrimmedIndexNamesTheOldestLeft(t *testing.T) {
	f := newFleet(t, 1, 8)
	f.commit(20, 5)
	f.Trim(10)
	f.Stop()
	f.Resume()
	r := f.receiver()
	for _, s := range []subscribable{r, f.subscriber(r.Addr()), f.subscriber(f.Addresses[0])} {
		err := f.app(s, tidewater.From(50)).failure()
		if e, ok := errors.AsType[*tidewater.TrimmedError](err); !ok || *e != (tidewater.TrimmedError{Index: 50, Oldest: 51}) {
			t.Fatalf("got %v", err)
		}
		f.app(s, tidewater.From(51)).readTo(f.last, 1)
	}
}

func TestNoSubscriberMixesTwoHistories(t *testing.T) {
	virtual.Test(t, testNoSubscriberMixesTwoHistories)
}

func testNoSubscriberMixesTwoHistories(t *testing.T) {
	f := newFleet(t, 1, 8)
	f.commit(10, 5)
	near := f.receiver()
	far := f.receiver(near.Addr())
	var ahead, behind []*app
	for _, s := range []subscribable{near, far, f.subscriber(far.Addr()), f.subscriber(f.Addresses[0])} {
		a := f.app(s, tidewater.From(1))
		a.readTo(50, 1)
		ahead = append(ahead, a)
		behind = append(behind, f.app(s, tidewater.Position{Index: 31, Epoch: 1}))
	}
	stored := ahead[0].at

	f.Restore(6)
	f.last, f.epoch = 30, 2
	// An application that restarts is told too, though its index does not exist yet.
	for _, a := range append(ahead, f.app(f.receiver(), stored)) {
		err := a.failure()
		if e, ok := errors.AsType[*tidewater.EpochError](err); !ok || *e != (tidewater.EpochError{Was: 1, Epoch: 2, FirstIndex: 31}) {
			t.Fatalf("got %v", err)
		}
	}
	f.commit(10, 5)
	for _, a := range behind { // they saw only what both histories share
		a.readTo(f.last, 2)
	}
	again := f.app(far, tidewater.From(1))
	again.readTo(30, 1)
	again.readTo(f.last, 2)
}

func TestRemoteSubscriptionFailsOver(t *testing.T) {
	virtual.Test(t, testRemoteSubscriptionFailsOver)
}

func testRemoteSubscriptionFailsOver(t *testing.T) {
	f := newFleet(t, 1, 8)
	stranger := identitytest.New(t, 1)
	cutOff, err := tidewater.StartReceiver(f.ctx, tidewater.ReceiverConfig{
		Credentials: f.File(identity.Receiver, "cut-off"), Seeds: []string{"127.0.0.1:1"}, Listen: "127.0.0.1:0",
	}, coretest.ReceiverOn(f.Network))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cutOff.Close() })
	first, second := f.receiver(), f.receiver()
	a := f.app(f.subscriber(first.Addr(), cutOff.Addr(), second.Addr()), tidewater.From(1))
	f.commit(5, 3)
	a.readTo(10, 1)
	_ = first.Close()
	f.commit(5, 3)
	a.readTo(f.last, 1)
	if waiting := cutOff.Status().GetWaitingFor(); !strings.Contains(waiting, "127.0.0.1:1") {
		t.Errorf("a receiver with a dead seed waits for %q", waiting)
	}

	for _, credentials := range []string{stranger.File(identity.Client, "app"), f.File(identity.Monitor, "scraper")} {
		s, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: credentials, Addresses: []string{second.Addr()}}, coretest.SubscriberOn(f.Network))
		if err != nil {
			t.Fatal(err)
		}
		if err := f.app(s, tidewater.From(1)).failure(); f.ctx.Err() != nil {
			t.Errorf("refused credentials were tried until %v", err)
		}
		_ = s.Close()
	}
}

func TestSubscriptionsAreLimited(t *testing.T) {
	virtual.Test(t, testSubscriptionsAreLimited)
}

func testSubscriptionsAreLimited(t *testing.T) {
	f := newFleet(t, 1, 8)
	f.commit(1, 2)
	r := f.receiver()
	for range 256 {
		f.app(r, tidewater.From(1)).readTo(1, 1)
	}
	if err := f.app(r, tidewater.From(1)).failure(); !errors.Is(err, tidewater.ErrTooManySubscriptions) {
		t.Errorf("got %v", err)
	}
}

func TestStatusShowsALagThoughTheCoresAreHeard(t *testing.T) {
	virtual.Test(t, testStatusShowsALagThoughTheCoresAreHeard)
}

func testStatusShowsALagThoughTheCoresAreHeard(t *testing.T) {
	f := newFleet(t, 1, 8)
	r := f.receiver()
	a := f.app(r, tidewater.From(1))
	f.commit(1, 1)
	a.readTo(1, 1)
	f.await("the lag to show", func() bool {
		f.commit(1, 1)
		s := r.Status()
		return s.GetLagSeconds() > stream.DeliveryDeadline.Seconds() && s.GetLagBlocks() > 0 && s.GetWaitingFor() == ""
	})
	f.await("the lag to go", func() bool {
		// The application is not done with the last command that it has read, so that must be a new one.
		f.commit(1, 1)
		a.readTo(f.last, 1)
		return r.Status().GetLagSeconds() < stream.DeliveryDeadline.Seconds()
	})
}
