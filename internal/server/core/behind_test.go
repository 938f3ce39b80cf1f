package core_test

// What a core may say of snapshots while it is behind the others.

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/stream"
)

// checkSnapshot asks a core whether it would take a snapshot, and waits for so long.
func (c *cluster) checkSnapshot(i int, next tidewater.Position, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(c.ctx, patience)
	defer cancel()
	client := transport.HTTPClientUntil(ctx, c.authority.Credentials(identity.Client, "publisher"), c.net, identity.Core)
	_, err := tidewaterv1connect.NewPublishServiceClient(client, "https://"+c.addresses[i]).
		Check(ctx, connect.NewRequest(&v1.CheckRequest{Index: next.Index - 1, Epoch: next.Epoch}))
	return err
}

func TestOnlyAMajorityCanTellThatASnapshotIsAhead(t *testing.T) {
	t.Parallel() // In real time, since the disk may hang under the store's mutex.
	for _, fault := range []string{"disk", "network"} {
		c := newCluster(t, 3)
		c.advance()
		c.stop(2)
		held, network, config := new(virtual.Gate), &heldNetwork{Network: c.net}, c.config(2)
		config.FS, config.Node.Network = heldDisk(c.disks[2], held), network
		var err error
		c.cores[2], err = core.Start(c.ctx, config)
		c.must(err)
		c.awaitReady(2)
		client, err := tidewater.Dial(c.ctx, c.authority.File(identity.Client, "client"), c.addresses[:2], coretest.ClientOn(c.net))
		c.must(err)
		t.Cleanup(client.Close)

		// The third core falls behind, and nothing yet tells it so.
		if fault == "network" {
			held = network.soFar()
		}
		held.Shut()
		c.submit(client, 1, 1)
		err = c.checkSnapshot(2, c.after(2), stream.DeliveryDeadline/4)
		held.Open()
		if code := connect.CodeOf(err); err != nil && code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded {
			t.Errorf("behind its %s, at an index that was acknowledged: %v", fault, err)
		}
		for c.ctx.Err() == nil && (connect.CodeOf(err) == connect.CodeUnavailable || connect.CodeOf(err) == connect.CodeDeadlineExceeded) {
			err = c.checkSnapshot(2, c.after(2), time.Minute)
		}
		c.must(err)

		c.stop(2)
		if _, err := client.PublishSnapshot(c.ctx, c.after(3), strings.NewReader("x")); !errors.Is(err, tidewater.ErrSnapshotAhead) {
			t.Errorf("past the last index, with one core down: %v", err)
		}
	}
}

// heldNetwork can keep a node from hearing the connections that it has so far.
type heldNetwork struct {
	transport.Network
	reads atomic.Pointer[virtual.Gate]
}

func (n *heldNetwork) soFar() *virtual.Gate { return n.reads.Swap(new(virtual.Gate)) }

func (n *heldNetwork) hold(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	n.reads.CompareAndSwap(nil, new(virtual.Gate))
	return heldConn{conn, n.reads.Load()}, nil
}

func (n *heldNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.hold(n.Network.Dial(ctx, address))
}

func (n *heldNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return heldListener{listener, n}, err
}

type heldListener struct {
	net.Listener
	network *heldNetwork
}

func (l heldListener) Accept() (net.Conn, error) { return l.network.hold(l.Listener.Accept()) }

type heldConn struct {
	net.Conn
	reads *virtual.Gate
}

func (c heldConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.reads.Pass()
	return n, err
}

func TestACoreThatMissedAWithdrawalNeverOffersTheSnapshot(t *testing.T) {
	virtual.Test(t, testACoreThatMissedAWithdrawalNeverOffersTheSnapshot)
}

func testACoreThatMissedAWithdrawalNeverOffersTheSnapshot(t *testing.T) {
	c := newCluster(t, 3)
	good := c.advance()
	c.publishAt(good)
	wrong := c.advance()
	c.publishAt(wrong)
	c.stop(2)
	operator := admin.Client{Credentials: c.authority.Credentials(identity.Operator, "operator"), Network: c.net}
	c.must(operator.ChangeSnapshots(c.ctx, c.addresses[:2], func(ctx context.Context, core tidewaterv1connect.SnapshotAdminServiceClient) error {
		_, err := core.WithdrawSnapshot(ctx, connect.NewRequest(&v1.WithdrawSnapshotRequest{Index: wrong.Index - 1}))
		return err
	}))
	c.stop(0, 1)
	c.start(2)
	var readers sync.WaitGroup
	for _, address := range []string{c.addresses[2], c.receiver().Addr()} {
		readers.Go(func() { c.wantLeap(address, tidewater.Position{}, good) })
	}
	time.Sleep(stream.DeliveryDeadline / 4) // in which it hears nobody
	c.start(0)
	c.start(1)
	readers.Wait()
}

func TestAReplacedCoreDoesNotDenyTheSnapshotThatItIsFetching(t *testing.T) {
	virtual.Test(t, testAReplacedCoreDoesNotDenyTheSnapshotThatItIsFetching)
}

func testAReplacedCoreDoesNotDenyTheSnapshotThatItIsFetching(t *testing.T) {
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
	time.AfterFunc(3*stream.DeliveryDeadline/2, hurry) // longer than a reader keeps looking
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
