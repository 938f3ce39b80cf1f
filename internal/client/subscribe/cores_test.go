package subscribe

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/stream"
)

// oneBlock is a Source that is idle after its block.
type oneBlock struct{ block *stream.Signed }

func (s oneBlock) Open() (Cursor, error) { return s, nil }
func (s oneBlock) Close()                {}
func (s oneBlock) Block(ctx context.Context, at Position) (*stream.Signed, error) {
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
	for teller, want := range map[*identity.Credentials][]string{core: {"https://127.0.0.1:1"}, receiver: nil} {
		n, err := node.New(node.Config{Credentials: teller, Listen: "127.0.0.1:0"})
		if err != nil {
			t.Fatal(err)
		}
		defer n.Close()
		Handler{
			Source: oneBlock{block}, Progress: progress.NewBoard(), Stale: func() bool { return false },
			Cores: func() []string { return []string{"127.0.0.1:1"} },
		}.Mount(n)
		n.Serve()
		cursor := &remoteCursor{patience: mostPatience, Remote: &Remote{
			HTTP: transport.HTTPClient(app, nil, identity.Core, identity.Receiver), Credentials: app,
			URLs: URLsOf([]string{n.Address(), n.Address()}), Logger: slog.New(slog.DiscardHandler), Life: t.Context(),
		}}
		defer cursor.Close()
		if _, err := cursor.Block(t.Context(), Position{Index: 1}); err != nil {
			t.Fatal(err)
		}
		if learned := cursor.nodes()[2:]; !slices.Equal(learned, want) {
			t.Errorf("from %s it has learned %v, want %v", teller.Self(), learned, want)
		}
	}
}

func TestNewCoresTakeThePlacesOfFormerOnes(t *testing.T) {
	r := &Remote{URLs: URLsOf([]string{"g:1", "h:1"})}
	for _, step := range []struct {
		teller     int
		told, want string
	}{
		{0, "g:1 a:1 b:1", "g:1 h:1 a:1 b:1"},
		{0, "b:1 c:1", "g:1 h:1 c:1 b:1"},
		{2, "d:1 e:1", "g:1 h:1 c:1 d:1 e:1"},
		{3, "d:1 no-port", "g:1 h:1 c:1 d:1 e:1"},
	} {
		r.learnCores(strings.Fields(step.told), step.teller)
		if !slices.Equal(r.nodes(), URLsOf(strings.Fields(step.want))) {
			t.Fatalf("told %s, it has %v, want %s", step.told, r.nodes(), step.want)
		}
	}
}

func TestASubscriberWithOneAddressStaysThere(t *testing.T) {
	r := &Remote{URLs: URLsOf([]string{"g:1"})}
	r.learnCores([]string{"a:1"}, 0)
	if len(r.nodes()) != 1 {
		t.Errorf("it has %v", r.nodes())
	}
}
