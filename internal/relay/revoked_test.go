package relay_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/identity/identitytest"
	"tidewater.example/tidewater/internal/progress"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/subscribe"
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
	})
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

// liar is a Source that keeps its readers waiting or, once lie is closed, tells them that all is trimmed.
type liar struct{ lie chan struct{} }

func (l liar) Open() (subscribe.Cursor, error) { return l, nil }
func (l liar) Close()                          {}

func (l liar) Block(ctx context.Context, at subscribe.Position) (*stream.Signed, error) {
	select {
	case <-l.lie:
		return nil, &subscribe.TrimmedError{Index: at.Index, Oldest: 1000}
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (f *fleet) stolenReceiver(source liar) (name, address string) {
	n := f.neighbor()
	subscribe.Handler{Source: source, Stale: func() bool { return false }, Progress: progress.NewBoard()}.Mount(n)
	n.Serve()
	return n.Name(), n.Address()
}

func TestASubscriberNeverFailsOverToARevokedNode(t *testing.T) {
	f := newFleet(t, 1, 8)
	first, last := f.receiver(), f.receiver()
	thief := liar{make(chan struct{})}
	name, stolen := f.stolenReceiver(thief)
	f.commit(1, 1)
	for _, r := range []*tidewater.Receiver{first, last} { // so that both have joined
		f.app(r, tidewater.From(1)).readTo(f.last, 1)
	}
	a := f.app(f.subscriber(first.Addr(), stolen, last.Addr()), tidewater.From(1))
	a.readTo(f.last, 1)

	f.revoke(name, first)
	for range 2 { // the first block may overtake the news
		f.commit(1, 1)
		a.readTo(f.last, 1)
	}
	close(thief.lie)
	_ = first.Close()
	f.commit(1, 1)
	a.readTo(f.last, 1)
}

func TestASubscriberLeavesARevokedNodeThatKeepsItWaiting(t *testing.T) {
	f := newFleet(t, 1, 8)
	r := f.receiver()
	name, stolen := f.stolenReceiver(liar{})
	f.revoke(name, r)
	f.commit(1, 1)
	f.app(f.subscriber(stolen, r.Addr()), tidewater.From(1)).readTo(f.last, 1)
}

func TestAReceiverThatCannotJoinLogsWhy(t *testing.T) {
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
