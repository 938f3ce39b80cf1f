package relay_test

import (
	"context"
	"errors"
	"os"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/relay"
	"tidewater.example/tidewater/internal/stream"
)

// lonely is a receiver that reaches no core.
type lonely struct {
	*relay.Relay
	address string
}

func (f *fleet) lonely() lonely {
	n := f.neighbor()
	r, err := relay.Start(f.ctx, relay.Config{Node: n, Seeds: []string{f.neighbor().Address()}}) // that one never serves
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(r.Close)
	n.Serve()
	return lonely{r, n.Address()}
}

// repeat calls step until the test ends.
func (f *fleet) repeat(step func(context.Context)) {
	ctx, stop := context.WithCancel(f.ctx)
	var running sync.WaitGroup
	f.t.Cleanup(func() { stop(); running.Wait() })
	running.Go(func() {
		for step(ctx); wake.After(ctx, stream.DeliveryDeadline/20) == nil; {
			step(ctx)
		}
	})
}

// stalled returns a receiver that keeps hearing the cores say that index 1 exists, and gets no block.
func (f *fleet) stalled(snapshots ...stream.Offer) lonely {
	r, n, core := f.lonely(), f.neighbor(), f.Core(0)
	warrant := f.warrantFrame(core)
	var conn *transport.Conn
	f.repeat(func(ctx context.Context) {
		if conn == nil || conn.Err() != nil {
			if conn, _ = n.Dial(ctx, r.address, node.Gossip); conn == nil {
				return
			}
			conn.Send(warrant)
			go func(conn *transport.Conn) {
				for err := error(nil); err == nil; {
					_, err = conn.Receive(nil)
				}
			}(conn)
		}
		tick := stream.Tick{Epoch: stream.Epoch{Number: 1, FirstIndex: 1}, Last: 1, NextIndex: 2, Stamp: uint64(time.Now().UnixNano())}
		tick.Catalog = stream.NewCatalog(0, snapshots)
		conn.Send(relay.TickFrame(stream.SignTick(core.StreamSigner(), tick)))
	})
	return r
}

// hurry lets an hour pass for each late wait, again and again.
func (f *fleet) hurry(r lonely) { f.repeat(func(context.Context) { r.AgeStalls(time.Hour) }) }

func (f *fleet) api(address string, option connect.ClientOption) tidewaterv1connect.SubscribeServiceClient {
	client := transport.HTTPClient(f.Credentials(identity.Client, f.name()), f.Network, identity.Receiver)
	f.t.Cleanup(client.CloseIdleConnections)
	return tidewaterv1connect.NewSubscribeServiceClient(client, "https://"+address, option)
}

func TestASubscriberLeavesAStalledNode(t *testing.T) {
	virtual.Test(t, testASubscriberLeavesAStalledNode)
}

func testASubscriberLeavesAStalledNode(t *testing.T) {
	f := newFleet(t, 1, 8)
	f.commit(1, 1)
	f.app(f.subscriber(f.stalled().address, f.receiver().Addr()), tidewater.From(1)).readTo(1, 1)
}

func TestASubscriberLeavesACoreWhoseDiskHangsOnReads(t *testing.T) {
	virtual.Test(t, testASubscriberLeavesACoreWhoseDiskHangsOnReads)
}

func testASubscriberLeavesACoreWhoseDiskHangsOnReads(t *testing.T) {
	f := newFleet(t, 3, 8)
	f.commit(1, 1)
	f.Stop() // so that the block is only on the disks
	f.Resume()
	resume := f.HangFirstDisk()
	defer resume()
	f.app(f.subscriber(f.Addresses...), tidewater.From(1)).readTo(1, 1)

	time.AfterFunc(3*time.Second, resume) // with nowhere to go, it outwaits the disk
	f.app(f.subscriber(f.Addresses[0]), tidewater.From(1)).readTo(1, 1)
}

func TestASubscriberEndsOnceAllNodesHaveStalled(t *testing.T) {
	virtual.Test(t, testASubscriberEndsOnceAllNodesHaveStalled)
}

func testASubscriberEndsOnceAllNodesHaveStalled(t *testing.T) {
	f := newFleet(t, 1, 8)
	a, b := f.stalled(), f.stalled()
	f.hurry(a)
	f.hurry(b)
	if err := f.app(f.subscriber(a.address, b.address), tidewater.From(1)).failure(); !errors.Is(err, tidewater.ErrStalled) {
		t.Errorf("got %v", err)
	}
}

func TestAStallEndsOnlyTheReadersWhoseCommandExists(t *testing.T) {
	virtual.Test(t, testAStallEndsOnlyTheReadersWhoseCommandExists)
}

func testAStallEndsOnlyTheReadersWhoseCommandExists(t *testing.T) {
	f := newFleet(t, 1, 8)
	r := f.stalled()
	f.hurry(r)
	ctx, stop := context.WithCancel(f.ctx)
	defer stop()
	read := func(index uint64) chan error {
		ended := make(chan error, 1)
		go func() {
			s, err := subscribe.Open(r, subscribe.Position{Index: index})
			if err == nil {
				_, err = s.Next(ctx)
				s.Close()
			}
			ended <- err
		}()
		return ended
	}
	early := read(2)
	if err := <-read(1); !errors.Is(err, subscribe.ErrStalled) {
		t.Errorf("for a command that exists: %v", err)
	}
	stop()
	if err := <-early; !errors.Is(err, context.Canceled) {
		t.Errorf("for one that does not: %v", err)
	}
}

func TestTheAPIsTellAStallAndThenGiveUp(t *testing.T) {
	virtual.Test(t, testTheAPIsTellAStallAndThenGiveUp)
}

func testTheAPIsTellAStallAndThenGiveUp(t *testing.T) {
	f := newFleet(t, 1, 8)
	r := f.stalled()
	json := f.api(r.address, connect.WithProtoJSON())
	read := func() (*connect.Response[v1.ReadResponse], error) {
		return json.Read(f.ctx, connect.NewRequest(&v1.ReadRequest{FromIndex: 1}))
	}
	f.await("Read to tell", func() bool {
		res, err := read()
		return err == nil && res.Msg.GetStale() && res.Msg.GetStalled()
	})
	call, err := f.api(r.address, connect.WithGRPC()).Subscribe(f.ctx, connect.NewRequest(&v1.SubscribeRequest{FromIndex: 1}))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = call.Close() }()
	f.await("Subscribe to tell", func() bool { return call.Receive() && call.Msg().GetStale() && call.Msg().GetStalled() })
	f.hurry(r)
	f.await("Subscribe to end", func() bool { return !call.Receive() })
	f.await("Read to fail", func() bool { // On a machine that is far too busy, not even a ping is answered, and the client hangs up.
		_, err = read()
		return err != nil && (connect.IsWireError(err) || !errors.Is(err, os.ErrDeadlineExceeded))
	})
	for _, err := range []error{call.Err(), err} {
		if e, ok := errors.AsType[*connect.Error](err); !ok || e.Code() != connect.CodeUnavailable || len(e.Details()) != 1 || e.Details()[0].Type() != "tidewater.v1.Stalled" {
			t.Errorf("got %v", err)
		}
	}
}

func TestReadTellsAPartitionFromAnIdleStreamAndWaitsThroughIt(t *testing.T) {
	virtual.Test(t, testReadTellsAPartitionFromAnIdleStreamAndWaitsThroughIt)
}

func testReadTellsAPartitionFromAnIdleStreamAndWaitsThroughIt(t *testing.T) {
	f := newFleet(t, 1, 8)
	cutOff := f.lonely()
	f.hurry(cutOff)
	for address, stale := range map[string]bool{cutOff.address: true, f.receiver().Addr(): false} {
		api := f.api(address, connect.WithProtoJSON())
		f.await("an empty page that tells", func() bool {
			res, err := api.Read(f.ctx, connect.NewRequest(&v1.ReadRequest{FromIndex: 1}))
			if err != nil || res.Msg.GetStalled() {
				t.Fatalf("got %v, %v", res, err)
			}
			return res.Msg.GetStale() == stale
		})
	}
}

func TestAStallInASnapshotEndsItsReader(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f, offer := newFleet(t, 1, 8), stream.Offer{Snapshot: stream.Snapshot{Index: 1, Size: 1}}
		ctx, cancel := context.WithTimeout(t.Context(), 7*time.Minute)
		defer cancel()
		f.ctx = ctx
		chunks, err := f.stalled(offer).OpenChunks()
		if err != nil {
			t.Fatal(err)
		}
		defer chunks.Close()
		if _, err := chunks.Block(ctx, subscribe.Position{Index: offer.ChunkHeader(0).Number}); !errors.Is(err, subscribe.ErrStalled) {
			t.Errorf("got %v", err)
		}
	})
}
