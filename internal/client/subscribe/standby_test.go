package subscribe_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/server/subscriptions"
	"tidewater.example/tidewater/internal/stream"
)

// oneAnswer is a Source whose cursors each give one block or error, and then nothing.
type oneAnswer struct {
	block *stream.Signed
	err   error
}

func (o oneAnswer) Open() (subscribe.Cursor, error) { return &o, nil }
func (*oneAnswer) Close()                           {}

func (o *oneAnswer) Block(ctx context.Context, _ subscribe.Position) (*stream.Signed, error) {
	answer := *o
	if *o = (oneAnswer{}); answer.block == nil && answer.err == nil {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return answer.block, answer.err
}

func TestACutOffStandbysLastEmptyBlockHidesNoTrim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for what is still on the lines
		cluster, network := identitytest.New(t, 1), lines{}
		core, app := cluster.Core(0), cluster.Credentials(identity.Client, "app")
		idle := stream.Sign(core.StreamSigner(), stream.Epoch{Number: 1}, stream.Block{Header: stream.Header{Number: 1, FirstIndex: 1, Time: 7}})
		warrant, err := core.Warrant(idle.Signer)
		if err != nil {
			t.Fatal(err)
		}
		tick := stream.SignTick(core.StreamSigner(), stream.Tick{Epoch: idle.Epoch, Trim: stream.Trim{Oldest: 9}})
		evidence := func(error) stream.Tick { return tick }
		remote := &subscribe.Remote{HTTP: transport.HTTPClient(app, network, identity.Receiver), Credentials: app, Logger: slog.New(slog.DiscardHandler), Life: t.Context()}
		for name, source := range map[string]oneAnswer{"healthy": {err: &subscribe.TrimmedError{Oldest: 9}}, "standby": {block: idle}} {
			l, credentials := &line{bitsPerSecond: 1e8, arrivals: make(chan net.Conn, 16)}, cluster.Credentials(identity.Receiver, name)
			n, err := node.New(node.Config{Credentials: credentials, Network: l})
			if err := errors.Join(err, credentials.AddWarrant(warrant)); err != nil {
				t.Fatal(err)
			}
			t.Cleanup(n.Close)
			subscriptions.Handler{Source: source, Stale: func() bool { return source.err == nil }, Evidence: evidence, Progress: progress.NewBoard()}.Mount(n)
			n.Serve()
			network[name+":1"], remote.URLs = l, append(remote.URLs, "https://"+name+":1")
		}
		s, err := subscribe.Open(remote, subscribe.Position{})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		for err == nil {
			_, err = s.Next(ctx)
		}
		if _, trimmed := errors.AsType[*subscribe.TrimmedError](err); !trimmed {
			t.Errorf("got %v", err)
		}
	})
}
