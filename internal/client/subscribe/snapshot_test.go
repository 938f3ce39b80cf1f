package subscribe_test

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"testing"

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

// offered names one snapshot, and answers every request for a chunk with one block.
type offered struct {
	fixed
	newest stream.Snapshot
}

func (o offered) OpenChunks() (subscribe.Cursor, error) { return o.fixed, nil }
func (o offered) Line(context.Context, string) ([]subscribe.Snapshot, bool, error) {
	return []subscribe.Snapshot{{Snapshot: o.newest, Epoch: 1}}, false, nil
}

func TestAForgedSnapshotIsNeverRestored(t *testing.T) {
	cluster := identitytest.New(t, 1)
	core, app := cluster.Core(0), cluster.Credentials(identity.Client, "app")
	chunk := func(s stream.Snapshot, body string) *stream.Signed {
		return stream.Sign(core.StreamSigner(), stream.Epoch{Number: 1}, stream.Block{Header: s.ChunkHeader(0), Body: []byte(body)})
	}
	published := stream.Snapshot{Application: "locks", Index: 7, Size: 4, Hash: sha256.Sum256([]byte("open"))}
	invented := stream.Snapshot{Application: "locks", Index: 7, Size: 4, Hash: sha256.Sum256([]byte("shut"))}
	foreign := invented
	foreign.Application = "counter"
	genuine := chunk(published, "open")
	changed, renamed := *genuine, *genuine
	changed.Body = []byte("shut")
	renamed.Header, renamed.Body = invented.ChunkHeader(0), changed.Body
	for name, first := range map[string]offered{
		"other bytes":           {fixed{&changed}, published},
		"another application's": {fixed{chunk(foreign, "shut")}, foreign},
		"another snapshot":      {fixed{&renamed}, invented},
	} {
		t.Run(name, func(t *testing.T) {
			remote := &subscribe.Remote{HTTP: transport.HTTPClient(app, nil, identity.Core), Credentials: app, Logger: slog.New(slog.DiscardHandler), Life: t.Context()}
			for _, snapshots := range []subscribe.Snapshots{first, honest{offered{fixed{genuine}, published}}} {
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
			if run, err := s.Next(t.Context()); err != nil || string(run.Chunk.Data) != "open" || run.Chunk.Snapshot.Snapshot != published {
				t.Errorf("got %+v, %v", run.Chunk, err)
			}
		})
	}
}

// honest has no chunks but those of its own snapshot.
type honest struct{ offered }

func (h honest) OpenChunks() (subscribe.Cursor, error) { return h, nil }
func (h honest) Block(_ context.Context, at subscribe.Position) (*stream.Signed, error) {
	if at.Index != h.block.Number {
		return nil, &subscribe.TrimmedError{Index: at.Index}
	}
	return h.block, nil
}
