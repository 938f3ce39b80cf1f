package subscribe_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/server/subscriptions"
	"tidewater.example/tidewater/internal/stream"
)

// oneBlock is a Source that is idle after its block.
type oneBlock struct{ block *stream.Signed }

func (s oneBlock) Open() (subscribe.Cursor, error) { return s, nil }
func (s oneBlock) Close()                          {}
func (s oneBlock) Block(ctx context.Context, at subscribe.Position) (*stream.Signed, error) {
	if at.Index == 1 {
		return s.block, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestOnlyACoreCanTellASubscriberOfOtherCores(t *testing.T) {
	cluster := identitytest.New(t, 1)
	core, app := cluster.Core(0), cluster.Credentials(identity.Client, "app")
	block := stream.Sign(core.StreamSigner(), stream.Epoch{Number: 1}, stream.Block{
		Header: stream.Header{Number: 1, FirstIndex: 1, Count: 1}, Body: stream.AppendEntry(nil, stream.Entry{}),
	})
	receiver := cluster.Credentials(identity.Receiver, "depot")
	warrant, _ := core.Warrant(block.Signer)
	if err := receiver.AddWarrant(warrant); err != nil {
		t.Fatal(err)
	}
	for teller, want := range map[*identity.Credentials][]string{core: {"127.0.0.1:1"}, receiver: nil} {
		n, err := node.New(node.Config{Credentials: teller, Listen: "127.0.0.1:0"})
		if err != nil {
			t.Fatal(err)
		}
		defer n.Close()
		subscriptions.Handler{
			Source: oneBlock{block}, Progress: progress.NewBoard(), Stale: func() bool { return false },
			Cores: func() []string { return []string{"127.0.0.1:1"} },
		}.Mount(n)
		n.Serve()
		remote := &subscribe.Remote{
			HTTP: transport.HTTPClient(app, nil, identity.Core, identity.Receiver), Credentials: app,
			URLs: subscribe.URLsOf([]string{n.Address(), n.Address()}), Logger: slog.New(slog.DiscardHandler), Life: t.Context(),
		}
		cursor := remote.OpenPatiently()
		defer cursor.Close()
		if _, err := cursor.Block(t.Context(), subscribe.Position{Index: 1}); err != nil {
			t.Fatal(err)
		}
		if learned := remote.Addresses()[2:]; !slices.Equal(learned, want) {
			t.Errorf("from %s it has learned %v, want %v", teller.Self(), learned, want)
		}
	}
}
