package core

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/stream"
)

// trickle is a network on which no large write ends, though the test can have bytes acknowledged.
type trickle struct {
	transport.TCP
	life         context.Context
	acknowledged atomic.Uint64
}

type trickleConn struct {
	net.Conn
	network *trickle
}

func (n *trickle) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := n.TCP.Dial(ctx, addr)
	return trickleConn{conn, n}, err
}

func (c trickleConn) Write(p []byte) (int, error) {
	if len(p) > 64<<10 {
		<-c.network.life.Done()
	}
	return c.Conn.Write(p)
}

func (c trickleConn) Outflow() transport.Outflow {
	return transport.Outflow{Acknowledged: c.network.acknowledged.Load()}
}

func (n *trickle) connect(t *testing.T) *transport.Conn {
	cluster := identitytest.New(t, 3)
	far, err := node.New(node.Config{Credentials: cluster.Core(1), Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(far.Close)
	far.Handle(node.Payload, func(conn *transport.Conn) { _, _ = conn.Receive(nil) })
	far.Serve()
	conn, err := node.Dial(t.Context(), cluster.Core(0), n, far.Address(), node.Payload)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(conn.Close)
	return conn
}

func TestABatchDoesNotQueueBehindALargeBlock(t *testing.T) {
	network, p := &trickle{life: t.Context()}, newPeer(nil, 1, []int{2}, nil)
	first, second := network.connect(t), network.connect(t)
	p.payload[0].conn.Store(first)
	p.payload[1].conn.Store(second)
	batch := paxos.Send{Message: paxos.Batch{}}
	for number, want := range []*transport.Conn{second, first} {
		p.sendPayload(paxos.Send{Message: paxos.Block{Block: stream.Block{Header: stream.Header{Number: uint64(number)}}}}, nil, make([]byte, 1<<20))
		if _, conn := p.connFor(batch); conn != want {
			t.Errorf("with %d of 2 connections full, a batch takes the wrong one", number+1)
		}
	}
}

func TestASlowConnectionIsKeptAndItsBatchIsNotSentAgainUntilItIsStuck(t *testing.T) {
	network := &trickle{life: t.Context()}
	conn := network.connect(t)
	p, payload := newPeer(nil, 1, []int{leastWidth}, nil), make([]byte, 1<<20)
	p.payload[0].conn.Store(conn)
	send := func(seq uint64, again bool) (copies int) {
		p.sendPayload(paxos.Send{Message: paxos.Batch{Batch: record.Batch{ID: record.BatchID{Seq: seq}}}, Again: again}, nil, payload)
		return conn.Queued() / len(payload)
	}
	var now time.Duration
	pass := func(d time.Duration, flowing bool) {
		for end := now + d; now < end; now += lookEvery / 5 {
			if flowing {
				network.acknowledged.Add(1)
			}
			p.watch(now, true)
		}
	}
	send(1, false)
	if pass(time.Minute, true); conn.Err() != nil || send(1, true) != 1 || send(2, true) != 2 {
		t.Errorf("while it flows, it has %d bytes queued: %v", conn.Queued(), conn.Err())
	}
	if pass(2*lookEvery, false); send(1, true) != 3 {
		t.Errorf("once it stands still, it has %d bytes queued", conn.Queued())
	}
	if pass(minStuckFor, false); conn.Err() == nil {
		t.Error("a stuck connection is kept")
	}
}
