package relay_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/server/subscriptions"
	"tidewater.example/tidewater/internal/stream"
)

// logged passes on each line of a log, as long as there is room.
type logged chan string

func (l logged) Write(line []byte) (int, error) {
	select {
	case l <- string(line):
	default:
	}
	return len(line), nil
}

func (f *fleet) loggingReceiver(credentials string, log logged) *tidewater.Receiver {
	f.t.Helper()
	r, err := tidewater.StartReceiver(f.ctx, tidewater.ReceiverConfig{
		Credentials: credentials, Seeds: f.Addresses, Listen: "127.0.0.1:0", Logger: slog.New(slog.NewTextHandler(log, nil)),
	}, coretest.ReceiverOn(f.Network))
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = r.Close() })
	return r
}

func (f *fleet) awaitLine(log logged, text string) {
	f.t.Helper()
	for {
		select {
		case line := <-log:
			if strings.Contains(line, text) {
				return
			}
		case <-f.ctx.Done():
			f.t.Fatalf("no line of the log said %q", text)
		}
	}
}

// liar is a Source that keeps its readers waiting or tells them a lie.
type liar struct{ lie error }

func (l liar) Open() (subscribe.Cursor, error) { return l, nil }
func (l liar) Close()                          {}

func (l liar) Block(ctx context.Context, _ subscribe.Position) (*stream.Signed, error) {
	if l.lie != nil {
		return nil, l.lie
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func (f *fleet) stolenReceiver(source liar) (name, address string) {
	n := f.neighbor()
	subscriptions.Handler{Source: source, Stale: func() bool { return false }, Progress: progress.NewBoard()}.Mount(n)
	n.Serve()
	return n.Name(), n.Address()
}

func TestASubscriberNeverFailsOverToARevokedNode(t *testing.T) {
	virtual.Test(t, testASubscriberNeverFailsOverToARevokedNode)
}

func testASubscriberNeverFailsOverToARevokedNode(t *testing.T) {
	f := newFleet(t, 1, 8)
	first, last := f.receiver(), f.receiver()
	name, stolen := f.stolenReceiver(liar{&subscribe.TrimmedError{Oldest: 1000}})
	a := f.app(f.subscriber(first.Addr(), stolen, last.Addr()), tidewater.From(1))
	f.commit(1, 1)
	a.readTo(f.last, 1)

	f.revoke(name, first)
	for range 2 { // the first block may overtake the news
		f.commit(1, 1)
		a.readTo(f.last, 1)
	}
	_ = first.Close()
	f.commit(1, 1)
	a.readTo(f.last, 1)
}

func TestOneLyingReceiverEndsNoSubscription(t *testing.T) {
	virtual.Test(t, testOneLyingReceiverEndsNoSubscription)
}

func testOneLyingReceiverEndsNoSubscription(t *testing.T) {
	f := newFleet(t, 1, 8)
	r := f.receiver()
	f.commit(1, 1)
	for _, lie := range []error{&subscribe.TrimmedError{Oldest: 1000}, &subscribe.LostError{Next: 1000}, &subscribe.EpochError{Epoch: 7, FirstIndex: 1}} {
		_, lying := f.stolenReceiver(liar{lie})
		f.app(f.subscriber(lying, r.Addr()), tidewater.From(1)).readTo(f.last, 1)
	}
}

func TestATrueErrorEndsASubscriptionWhateverItsOtherNodesDo(t *testing.T) {
	virtual.Test(t, testATrueErrorEndsASubscriptionWhateverItsOtherNodesDo)
}

func testATrueErrorEndsASubscriptionWhateverItsOtherNodesDo(t *testing.T) {
	f := newFleet(t, 1, 8)
	f.commit(3, 1)
	f.Trim(2)
	r, dead := f.receiver(), f.receiver()
	_, lying := f.stolenReceiver(liar{&subscribe.TrimmedError{Oldest: 1000}})
	f.app(r, tidewater.From(3)).readTo(3, 1)
	_ = dead.Close()
	for _, addresses := range [][]string{{lying, r.Addr(), dead.Addr()}, {dead.Addr(), r.Addr(), lying}, {lying, f.Addresses[0]}} {
		err := f.app(f.subscriber(addresses...), tidewater.From(1)).failure()
		if trimmed, _ := errors.AsType[*tidewater.TrimmedError](err); trimmed == nil || trimmed.Oldest != 3 {
			t.Errorf("got %v", err)
		}
	}
}

func TestASubscriberLeavesARevokedNodeThatKeepsItWaiting(t *testing.T) {
	virtual.Test(t, testASubscriberLeavesARevokedNodeThatKeepsItWaiting)
}

func testASubscriberLeavesARevokedNodeThatKeepsItWaiting(t *testing.T) {
	f := newFleet(t, 1, 8)
	r := f.receiver()
	name, stolen := f.stolenReceiver(liar{})
	f.revoke(name, r)
	f.commit(1, 1)
	f.app(f.subscriber(stolen, r.Addr()), tidewater.From(1)).readTo(f.last, 1)
}

func TestAReceiverThatCannotJoinLogsWhy(t *testing.T) {
	virtual.Test(t, testAReceiverThatCannotJoinLogsWhy)
}

func testAReceiverThatCannotJoinLogsWhy(t *testing.T) {
	f := newFleet(t, 1, 8)
	files := map[string]string{
		"belongs to another cluster": identitytest.New(t, 1).File(identity.Receiver, "stranger"),
		"receiver stolen is revoked": f.File(identity.Receiver, "stolen"),
	}
	f.Revoke("stolen")
	for cause, file := range files {
		log := make(logged, 64)
		f.loggingReceiver(file, log)
		f.awaitLine(log, cause)
	}
}
