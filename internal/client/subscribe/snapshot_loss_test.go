package subscribe_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/stream"
)

// damaged is a log that has lost what comes before an index.
type damaged struct{ next uint64 }

func (d damaged) Open() (subscribe.Cursor, error) { return d, nil }
func (damaged) Close()                            {}
func (d damaged) Block(_ context.Context, at subscribe.Position) (*stream.Signed, error) {
	return nil, &subscribe.LostError{Index: at.Index, Next: d.next}
}

func TestOnlyALossOfCommandsIsLeaptOver(t *testing.T) {
	published := stream.Snapshot{Application: "locks", Index: 7, Size: 4, Hash: sha256.Sum256([]byte("open"))}
	chunk := stream.Sign(identitytest.New(t, 1).Core(0).StreamSigner(), stream.Epoch{Number: 1}, stream.Block{Header: published.ChunkHeader(0), Body: []byte("open")})
	read := func(log damaged) (subscribe.Run, error) {
		s, _ := subscribe.Open(log, subscribe.Position{Index: 3})
		defer s.Close()
		s.UseSnapshots(offered{fixed{chunk}, published}, "locks", v1.SnapshotUse_SNAPSHOT_USE_IF_TRIMMED)
		return s.Next(t.Context())
	}
	if run, err := read(damaged{4}); err != nil || run.Chunk == nil {
		t.Errorf("with a command lost: %+v, %v", run, err)
	}
	run, err := read(damaged{3})
	if _, lost := errors.AsType[*subscribe.LostError](err); !lost {
		t.Errorf("with no command lost: %+v, %v", run, err)
	}
}
