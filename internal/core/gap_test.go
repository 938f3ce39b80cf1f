package core_test

// What a reader that takes snapshots is told of a gap in the log.

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/transport"
)

// poll calls Read for the first command.
func (c *cluster) poll(address string, use v1.SnapshotUse) (*v1.ReadResponse, error) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	client := transport.HTTPClientUntil(ctx, c.authority.Credentials(identity.Client, "reader"), nil, identity.Core, identity.Receiver)
	answer, err := tidewaterv1connect.NewSubscribeServiceClient(client, "https://"+address).Read(ctx, connect.NewRequest(&v1.ReadRequest{Snapshot: use}))
	if err != nil {
		return nil, err
	}
	return answer.Msg, nil
}

func TestReadTellsOfATrimThatNoSnapshotBridges(t *testing.T) {
	c := newCluster(t, 1)
	c.advance()
	c.must(c.trim(c.advance().Index, false))
	receiver := c.receiver()
	for address, use := range map[string]v1.SnapshotUse{c.addresses[0]: v1.SnapshotUse_SNAPSHOT_USE_IF_TRIMMED, receiver.Addr(): v1.SnapshotUse_SNAPSHOT_USE_NEWEST} {
		page, err := c.poll(address, use)
		for page.GetStale() {
			page, err = c.poll(address, use)
		}
		if connect.CodeOf(err) != connect.CodeOutOfRange {
			t.Errorf("%v gave the page {%v} and the error %v", use, page, err)
		}
	}
}

func TestAReaderThatCannotHearOfSnapshotsWaitsAtATrim(t *testing.T) {
	c := newCluster(t, 3)
	c.advance()
	c.advance()
	next := c.advance()
	c.must(c.trim(next.Index-1, false))
	receiver := c.receiver()
	c.checkNode(receiver.Addr(), next.Index-1)
	c.stop(0, 1, 2)
	for receiver.Status().GetWaitingFor() == "" && c.ctx.Err() == nil {
		time.Sleep(5 * time.Millisecond)
	}

	// For all that the receiver knows, the cores go on without it, and take a snapshot.
	ended := make(chan error, 2)
	for _, reader := range []tidewater.Reader{receiver.Reader, c.subscriber(receiver.Addr()).Reader} {
		go func() {
			_, err := c.first(reader.SnapshotIfTrimmed(func(tidewater.Snapshot, io.Reader) error { return nil }), tidewater.From(1))
			ended <- err
		}()
	}
	if page, err := c.poll(receiver.Addr(), v1.SnapshotUse_SNAPSHOT_USE_IF_TRIMMED); err != nil || !page.GetStale() {
		t.Errorf("Read gave the page {%v} and the error %v", page, err)
	}
	select {
	case err := <-ended:
		t.Fatalf("with no word from the cores, a reader ended with %v", err)
	case <-time.After(stream.Promise):
	}

	// Once they say that there is none, the gap is final.
	for i := range c.cores {
		c.start(i)
	}
	for range 2 {
		if _, trimmed := errors.AsType[*tidewater.TrimmedError](<-ended); !trimmed {
			t.Error("a reader was not told of the trim")
		}
	}
}
