package relay_test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	view "tidewater.example/tidewater/internal/fleet"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/server/relay"
	"tidewater.example/tidewater/internal/stream"
)

// neighbor is a node with a receiver's credentials that does as the test says.
func (f *fleet) neighbor() *node.Node {
	f.t.Helper()
	n, err := node.New(node.Config{Credentials: f.Credentials(identity.Receiver, f.name()), Listen: "127.0.0.1:0", Network: f.Network})
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(n.Close)
	return n
}

func TestWhatTheCoresDidNotSignIsNeverDelivered(t *testing.T) {
	virtual.Test(t, testWhatTheCoresDidNotSignIsNeverDelivered)
}

func testWhatTheCoresDidNotSignIsNeverDelivered(t *testing.T) {
	f := newFleet(t, 1, 8)
	r := f.receiver()
	a := f.app(r, tidewater.From(1))
	f.commit(1, 1)
	a.readTo(1, 1)

	core := f.Core(0)
	key, epoch := core.StreamSigner(), stream.Epoch{Number: 1, FirstIndex: 1}
	next := stream.Block{
		Header: stream.Header{Number: 2, FirstIndex: 2, Count: 1, LastClient: 1},
		Body:   stream.AppendEntry(nil, stream.Entry{Client: 1, Seq: 2, Data: f.data(2, 1)}),
	}
	altered := stream.Sign(key, epoch, next)
	altered.Body = append(bytes.Clone(next.Body[:len(next.Body)-1]), 0xff)
	redated := stream.Sign(key, epoch, next)
	redated.Epoch.Number++
	tick := stream.SignTick(key, stream.Tick{Epoch: epoch, Last: 1, NextIndex: 2})
	tick.Epoch.Number++
	frames := [][]byte{relay.BlockFrame(altered), relay.BlockFrame(redated), relay.TickFrame(tick), {}, {2}, {0, 0xff},
		relay.BlockFrame(stream.Sign(f.Core(0).StreamSigner(), epoch, next)), relay.WarrantFrame([]byte("no warrant"))}

	n := f.neighbor()
	for i, frame := range frames {
		conn, err := n.Dial(f.ctx, r.Addr(), node.Gossip)
		if err != nil {
			t.Fatal(err)
		}
		conn.Send(f.warrantFrame(core))
		conn.Send(frame)
		for err == nil { // until the receiver hangs up
			_, err = conn.Receive(nil)
		}
		f.await("the refusal to be counted", func() bool { return r.Status().GetCounters().GetRefusals() == uint64(i+1) })
	}
	f.commit(2, 1)
	a.readTo(f.last, 1)
	if a.at.Epoch != 1 {
		t.Errorf("the receiver moved to epoch %d", a.at.Epoch)
	}
}

func TestADecisionNamesANeighborThatHasGone(t *testing.T) {
	virtual.Test(t, testADecisionNamesANeighborThatHasGone)
}

func testADecisionNamesANeighborThatHasGone(t *testing.T) {
	f := newFleet(t, 1, 8)
	r, n := f.receiver(), f.neighbor()
	conn, err := n.Dial(f.ctx, r.Addr(), node.Gossip)
	if err != nil {
		t.Fatal(err)
	}
	conn.Send(relay.MessageFrame(&gossip.Hello{Address: n.Address()}))
	conn.Send(relay.WarrantFrame([]byte("no warrant")))
	f.await("a decision with the name", func() bool {
		return slices.ContainsFunc(r.Status().GetDecisions(), func(d *v1.Decision) bool { return strings.HasPrefix(d.GetText(), "shunned "+n.Name()+":") })
	})
}

func TestTheFleetsViewFindsTheUplinkAmongTheReadings(t *testing.T) {
	virtual.Test(t, testTheFleetsViewFindsTheUplinkAmongTheReadings)
}

func testTheFleetsViewFindsTheUplinkAmongTheReadings(t *testing.T) {
	f := newFleet(t, 1, 8)
	r := f.receiver()
	f.await("a reading of the uplink", func() bool { return view.UplinkOf(r.Status()) > 0 })
}

// stickyNetwork is a network whose connections stop moving, both ways, on demand.
type stickyNetwork struct {
	transport.Network
	stuck virtual.Gate
}

type stickyConn struct {
	net.Conn
	network *stickyNetwork
}

func (c stickyConn) Read(p []byte) (int, error) {
	defer c.network.stuck.Pass()
	return c.Conn.Read(p)
}

func (c stickyConn) Write(p []byte) (int, error) {
	c.network.stuck.Pass()
	return c.Conn.Write(p)
}

func (n *stickyNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return stickyConn{conn, n}, nil
}

type stickyListener struct {
	net.Listener
	network *stickyNetwork
}

func (l stickyListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return stickyConn{conn, l.network}, nil
}

func (n *stickyNetwork) Listen(addr string) (net.Listener, error) {
	l, err := n.Network.Listen(addr)
	return stickyListener{l, n}, err
}

func TestStuckNeighborsAreRoutedAround(t *testing.T) {
	virtual.Test(t, testStuckNeighborsAreRoutedAround)
}

func testStuckNeighborsAreRoutedAround(t *testing.T) {
	f := newFleet(t, 1, 32<<10)
	network := &stickyNetwork{Network: f.Network}
	var sticky, healthy []*app
	join := func(apps *[]*app, on transport.Network) {
		r, err := tidewater.StartReceiver(f.ctx, tidewater.ReceiverConfig{
			Credentials: f.File(identity.Receiver, f.name()), Seeds: f.Addresses, Listen: "127.0.0.1:0",
		}, coretest.ReceiverOn(on))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = r.Close() })
		*apps = append(*apps, f.app(r, tidewater.From(1)))
	}
	flow := func(rounds int, apps []*app) {
		for range rounds {
			f.commit(4, 1)
			for _, a := range apps {
				a.readTo(f.last, 1)
			}
		}
	}
	for range 5 { // they come first, so that the others hang from them
		join(&sticky, network)
	}
	flow(5, sticky)
	for range 5 {
		join(&healthy, f.Network)
	}
	flow(5, append(healthy, sticky...))
	func() {
		network.stuck.Shut()
		defer network.stuck.Open()
		flow(20, healthy)
	}()
	flow(1, sticky)
}

func TestCoresCatchUpWithATickFromAClockThatRanAhead(t *testing.T) {
	virtual.Test(t, testCoresCatchUpWithATickFromAClockThatRanAhead)
}

func testCoresCatchUpWithATickFromAClockThatRanAhead(t *testing.T) {
	f := newFleet(t, 3, 8)
	r := f.receiver()
	f.commit(1, 1)
	f.app(r, tidewater.From(1)).readTo(1, 1)

	n, ahead := f.neighbor(), uint64(time.Now().Add(time.Hour).UnixNano())
	dial := func(address string) *transport.Conn {
		conn, err := n.Dial(f.ctx, address, node.Gossip)
		if err != nil {
			t.Fatal(err)
		}
		return conn
	}
	tick := stream.Tick{Epoch: stream.Epoch{Number: 1, FirstIndex: 1}, Last: 1, NextIndex: 2, Stamp: ahead}
	core, conn := f.Core(0), dial(r.Addr())
	conn.Send(f.warrantFrame(core))
	conn.Send(relay.TickFrame(stream.SignTick(core.StreamSigner(), tick)))

	for _, address := range append(f.Addresses, r.Addr()) {
		f.await(address+" to have a later tick", func() bool {
			conn := dial(address)
			defer conn.Close()
			for {
				frame, err := conn.Receive(nil)
				if err != nil {
					t.Fatal(err)
				}
				message, _ := gossip.ParseMessage(frame[1:])
				if status, ok := message.(*gossip.Status); ok {
					return status.TickStamp > ahead
				}
			}
		})
	}
}
