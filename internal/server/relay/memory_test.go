package relay

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/stream"
)

func TestStuckNeighborsTogetherPinBoundedMemory(t *testing.T) {
	cluster := identitytest.New(t, 1)
	deaf, err := node.New(node.Config{Credentials: cluster.Credentials(identity.Receiver, "deaf"), Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer deaf.Close()
	deaf.Handle(node.Gossip, func(conn *transport.Conn) { <-conn.Done() })
	deaf.Serve()

	r := &Relay{links: map[gossip.Conn]*link{}}
	for id := range gossip.Conn(6) {
		conn, err := node.Dial(t.Context(), cluster.Core(0), nil, deaf.Address(), node.Gossip)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		r.links[id] = &link{Conn: conn}
	}
	block := &stream.Piece{Signed: stream.Signed{Block: stream.Block{Body: make([]byte, 1<<20)}}}
	// fill queues what the machine allows for each neighbor, and
	// returns how many neighbors have been dropped.
	fill := func(links []*link, next func() *held) (shed int) {
		for range gossip.MaxUnackedBytes / len(block.Body) {
			for _, l := range links {
				r.queue(l, gossip.Envelope{}, next())
			}
		}
		for _, l := range links {
			if errors.Is(l.Err(), errBacklog) {
				shed++
			}
		}
		return shed
	}
	links := slices.Collect(maps.Values(r.links))
	shared := &held{Piece: block}
	if shed := fill(links, func() *held { return shared }); shed != 0 {
		t.Errorf("one block in many queues cost %d neighbors", shed)
	}
	if shed := fill(links, func() *held { return &held{Piece: block} }); shed == 0 || shed == len(links) {
		t.Errorf("different blocks in all queues cost %d of %d neighbors", shed, len(links))
	}
}
