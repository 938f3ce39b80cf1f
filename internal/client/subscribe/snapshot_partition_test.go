package subscribe_test

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/server/subscriptions"
	"tidewater.example/tidewater/internal/stream"
)

// cutOff has heard of no snapshot, and knows that it may have missed one.
type cutOff struct{ fixed }

func (c cutOff) OpenChunks() (subscribe.Cursor, error) { return c, nil }
func (cutOff) Line(context.Context, string) ([]subscribe.Snapshot, bool, error) {
	return nil, true, nil
}

func (cutOff) Block(_ context.Context, at subscribe.Position) (*stream.Signed, error) {
	return nil, &subscribe.TrimmedError{Index: at.Index}
}

func TestASnapshotLoadsThoughTheFirstCoresAreCutOff(t *testing.T) {
	cluster := identitytest.New(t, 1)
	core, app := cluster.Core(0), cluster.Credentials(identity.Client, "app")
	published := stream.Snapshot{Application: "locks", Index: 7, Size: 4, Hash: sha256.Sum256([]byte("open"))}
	chunk := stream.Sign(core.StreamSigner(), stream.Epoch{Number: 1}, stream.Block{Header: published.ChunkHeader(0), Body: []byte("open")})
	remote := &subscribe.Remote{HTTP: transport.HTTPClient(app, nil, identity.Core), Credentials: app, Logger: slog.New(slog.DiscardHandler), Life: t.Context()}
	for _, snapshots := range []subscribe.Snapshots{cutOff{}, cutOff{}, honest{offered{fixed{chunk}, published}}} {
		n, err := node.New(node.Config{Credentials: core, Listen: "127.0.0.1:0"})
		if err != nil {
			t.Fatal(err)
		}
		defer n.Close()
		subscriptions.Handler{Snapshots: snapshots, Stale: func() bool { return false }, Progress: progress.NewBoard()}.Mount(n)
		n.Serve()
		remote.URLs = append(remote.URLs, "https://"+n.Address())
	}
	s, _ := subscribe.Open(remote, subscribe.Position{})
	defer s.Close()
	s.UseSnapshots(remote, "locks", v1.SnapshotUse_SNAPSHOT_USE_NEWEST)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if run, err := s.Next(ctx); err != nil || run.Chunk == nil || string(run.Chunk.Data) != "open" {
		t.Errorf("got %+v, %v", run.Chunk, err)
	}
}
