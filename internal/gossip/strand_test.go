package gossip_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

// The connections of a rig with one receiver, in the order in which they open.
const firstConn, firstStrand gossip.Conn = 1, 2

// newLongLink returns a rig whose one receiver has met a lost packet, and has strands since.
func newLongLink(t *testing.T, seed uint64, strandSlowerBy time.Duration) (*rig, *rigNode) {
	r := newRig(t, 1, func(r *rig) {
		r.seed, r.delay, r.slower = seed, 75*time.Millisecond, map[gossip.Conn]time.Duration{firstStrand: strandSlowerBy}
	})
	n := r.receivers()[0]
	n.open(1, 1)
	r.publish(100)
	r.source.uplinkFreeAt = r.Now() + 2*r.delay
	r.source.uplink = 1 << 40
	r.publish(200)
	if r.pieces[firstStrand] == 0 {
		t.Fatalf("the pieces took the connections %v", r.pieces)
	}
	return r, n
}

func TestALongLinkThatHoldsUpPiecesGetsStrandsAndKeepsItsOrder(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		r, n := newLongLink(t, seed, 10*blockGap)
		clear(r.pieces)
		r.publish(200)
		r.run(time.Second)
		n.expect(1, 1, r.archive.Last)
		if r.pieces[firstConn] > 0 || len(r.pieces) < 8 || r.pieces[firstStrand] > r.pieces[firstStrand+1]*2/3 {
			t.Errorf("the pieces took the connections %v, of which the first strand is slow", r.pieces)
		}
		if c := n.Counters(); c.DuplicateBytes > 0 || c.Switches > 0 {
			t.Errorf("%+v", c)
		}
	})
}

func TestASlowStreamGoesBackToOneConnection(t *testing.T) {
	r, n := newLongLink(t, 0, 0)
	r.publishEvery(2000, 10*blockGap)
	clear(r.pieces)
	r.publishEvery(10, 10*blockGap)
	r.run(time.Second)
	n.expect(1, 1, r.archive.Last)
	if r.pieces[firstConn] == 0 || len(r.pieces) > 1 {
		t.Errorf("the pieces took the connections %v", r.pieces)
	}
}

// expectToRecover lets the stream run on, and checks that the reader gets all of it with no wait beyond the promise.
func (n *rigNode) expectToRecover() {
	r, reader := n.rig, n.readers[1]
	r.t.Helper()
	reader.longestGap = 0
	r.publish(400)
	r.run(time.Second)
	if reader.longestGap > stream.DeliveryDeadline {
		r.t.Errorf("the reader waited %v", reader.longestGap)
	}
	n.expect(1, 1, r.archive.Last)
}

func TestAStrandThatFailsCostsOnlyTime(t *testing.T) {
	for name, closed := range map[string]bool{"closed": true, "forgotten": false} {
		t.Run(name, func(t *testing.T) {
			forSeeds(t, func(t *testing.T, seed uint64) {
				r, n := newLongLink(t, seed, 0)
				if r.forgotten = map[gossip.Conn]bool{firstStrand: true}; closed {
					n.Closed(r.Now(), firstStrand)
					r.source.Closed(r.Now(), firstStrand)
				}
				n.expectToRecover()
			})
		})
	}
}

func TestAStrandWhoseEndWasNotHeardOfCostsOnlyTime(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		r, n := newLongLink(t, seed, 0)
		r.publishEvery(30, 10*blockGap)
		r.forgotten = map[gossip.Conn]bool{firstStrand: true}
		r.publishEvery(50, 10*blockGap)
		n.expectToRecover()
	})
}

func TestAStrangerCannotPassForAStrand(t *testing.T) {
	r := newRig(t, 1)
	r.conns++
	stranger := &puppet{conn: r.conns}
	stranger.node = &rigNode{rig: r, puppet: stranger, peers: map[gossip.Conn]*rigNode{stranger.conn: r.source}}
	r.source.peers[stranger.conn] = stranger.node
	r.source.Connected(r.Now(), stranger.conn, "", "", false)
	stranger.send(&gossip.Hello{Address: r.receivers()[0].name, Strand: 1})
	r.run(10 * r.delay)
	if neighbor, _ := r.source.neighbor(r.receivers()[0]); !stranger.closed || neighbor.Conn != firstConn {
		t.Errorf("the stranger's connection is closed: %v, and the link has connection %d", stranger.closed, neighbor.Conn)
	}
}

// hoard has a new neighbor open a strand, and returns what sends a piece on it, each one further before a gap.
func (r *rig) hoard(n *rigNode) (push func(bytes int)) {
	var key uint64
	r.conns++
	liar := &puppet{conn: r.conns, onMessage: func(message gossip.Message) {
		if hello, ok := message.(*gossip.Hello); ok {
			key = hello.Key
		}
	}}
	liar.node = &rigNode{rig: r, name: "liar", puppet: liar, peers: map[gossip.Conn]*rigNode{liar.conn: n}}
	n.peers[liar.conn] = liar.node
	n.Connected(r.Now(), liar.conn, "", "", false)
	liar.send(&gossip.Hello{Address: liar.node.name, Key: 1})
	r.publish(40)
	r.conns++
	n.peers[r.conns] = &rigNode{rig: r, gone: true}
	n.Connected(r.Now(), r.conns, "", "", false)
	n.Receive(r.Now(), r.conns, &gossip.Hello{Strand: key})
	sequence := uint64(1 << 40)
	return func(bytes int) {
		piece := r.block(1)[0]
		piece.Size, sequence = bytes, sequence-1
		n.ReceivePiece(r.Now(), liar.conn, gossip.Envelope{Sequence: sequence, Sent: r.Now()}, n.hold(piece)[0], 0)
	}
}

func TestANeighborThatHoardsEarlyPiecesDisturbsNoOtherLink(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		r, n := newLongLink(t, seed, 7*blockGap)
		// With uneven pieces, a lane's own take several connections.
		r.bodyBytes = func(number uint64) int { return blockBytes - int(number*number%7)*(8<<10) }
		push := r.hoard(n)
		r.run(30 * blockGap) // so that all the room for early pieces is the liar's
		before := n.Counters()
		for range gossip.MaxHeldBytes / 4 / blockBytes {
			push(blockBytes)
		}
		for range 60 {
			push(100)
			r.publish(25)
		}
		r.run(time.Second)
		n.expect(1, 1, r.archive.Last)
		if wasted := n.Counters().DuplicateBytes - before.DuplicateBytes; wasted > gossip.MaxHeldBytes/4 {
			t.Errorf("%d bytes were of no use, which is more than the liar sent", wasted)
		}
	})
}

func TestALateDialDoesNotReplaceAWorkingLink(t *testing.T) {
	r := newRig(t, 1)
	n := r.receivers()[0]
	n.Dial(r.source.name)
	r.run(time.Second)
	for from, to := range map[*rigNode]*rigNode{n: r.source, r.source: n} {
		if neighbor, _ := from.neighbor(to); neighbor.Conn != firstConn {
			t.Errorf("%s has connection %d to %s", from.name, neighbor.Conn, to.name)
		}
	}
}

func TestARelayThatOwesItsChildrenStatusesStillAsksForStrands(t *testing.T) {
	r := newRig(t, 1, func(r *rig) { r.delay = 75 * time.Millisecond })
	n := r.receivers()[0]
	n.open(1, 1)
	r.publish(100)
	child := r.addPuppet(n)
	child.amend = func(s *gossip.Status) { s.Probe = true }
	for range 20 { // so many probes are under way from now on
		child.receive(&gossip.Status{Sent: -1})
		r.publish(1)
	}
	r.publish(100)
	n.hear(r.source, &gossip.Subscribe{ID: 1}) // its refusal brings a Status, so that no heartbeat is due
	r.source.uplinkFreeAt, r.source.uplink = r.Now()+2*r.delay, 1<<40
	if r.publish(100); r.source.Peers[0].Status.Strands == 0 {
		t.Error("a second after a lost packet, the parent has not been asked")
	}
}

func TestARelayThatOwesItsChildrenStatusesKeepsItsOtherLinks(t *testing.T) {
	r := newRig(t, 1, func(r *rig) { r.delay = 5 * time.Millisecond })
	idle, child := r.addPuppet(r.nodes[1]), r.addPuppet(r.nodes[1])
	child.amend = func(s *gossip.Status) { s.Probe = true }
	heardAt := r.Now()
	idle.onMessage = func(message gossip.Message) {
		if _, ok := message.(*gossip.Status); ok {
			heardAt = r.Now()
		}
	}
	for range 20 {
		if r.run(time.Second); r.Now()-heardAt > 7*time.Second {
			t.Fatal("an idle neighbor is about to take it for dead")
		}
	}
}
