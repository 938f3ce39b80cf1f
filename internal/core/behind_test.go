package core_test

// What a core may say of snapshots while it is behind the others.

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/core"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/snapshot"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/vfs"
)

func TestOnlyAMajorityCanTellThatASnapshotIsAhead(t *testing.T) {
	c := newCluster(t, 3)
	c.advance()
	c.stop(2)
	c.submit(c.dial(), 1, 1)
	c.check(0, 1)

	// The third core has just woken from a pause: nothing yet tells it that it is behind.
	id := store.Identity{Cluster: c.authority.Core(2).Cluster(), Core: record.Core(2), Cores: 3}
	log, state, err := store.Open(store.Config{FS: c.disks[2], Dir: dataDir, MarkDir: markDir, Identity: id})
	c.must(err)
	defer func() { c.must(log.Close()) }()
	woken, err := node.New(node.Config{Credentials: c.authority.Core(2), Listen: "127.0.0.1:0"})
	c.must(err)
	defer woken.Close()
	snapshot.New(snapshot.Config{
		Node: woken, Log: log, Self: woken.Address(), Peers: c.addresses[:2],
		Away: func() string { return "" }, Announce: func(store.Commit, bool) {},
		Progress: func() paxos.Progress {
			return paxos.Progress{Applied: state.Last.LastSlot, Accepted: state.Last.LastSlot, LastIndex: state.Last.NextIndex() - 1, Sure: true}
		},
	}).Mount()
	woken.Serve()

	client := transport.HTTPClient(c.authority.Credentials(identity.Client, "publisher"), nil, identity.Core)
	defer client.CloseIdleConnections()
	_, err = tidewaterv1connect.NewPublishServiceClient(client, "https://"+woken.Address()).
		Check(c.ctx, connect.NewRequest(&v1.CheckRequest{Index: 2, Epoch: c.after(2).Epoch}))
	if connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("at an index that was acknowledged: %v", err)
	}
	if _, err := c.dial().PublishSnapshot(c.ctx, c.after(3), strings.NewReader("x")); !errors.Is(err, tidewater.ErrSnapshotAhead) {
		t.Errorf("past the last index, with one core down: %v", err)
	}
}

func TestAReplacedCoreDoesNotDenyTheSnapshotThatItIsFetching(t *testing.T) {
	c := newCluster(t, 3)
	c.advance()
	next := c.advance()
	c.publishAt(next)
	c.must(c.trim(next.Index, false))
	c.stop(2)
	c.disks[2].Replace(dataDir, nil)
	slow, hurry := context.WithCancel(c.ctx)
	defer hurry()
	config := c.config(2)
	config.FS = slowSnapshots{config.FS, slow.Done()}
	var err error
	c.cores[2], err = core.Start(c.ctx, config)
	c.must(err)
	c.awaitWaiting(2, "fetching the snapshot")
	time.AfterFunc(3*stream.Promise/2, hurry) // longer than a reader keeps looking
	c.wantLeap(c.addresses[2], tidewater.Position{}, next)
}

// slowSnapshots is a disk that takes no snapshot until it is told to.
type slowSnapshots struct {
	vfs.FS
	until <-chan struct{}
}

func (s slowSnapshots) Create(name string) (vfs.File, error) {
	if strings.Contains(name, ".snapshot") {
		<-s.until
	}
	return s.FS.Create(name)
}
