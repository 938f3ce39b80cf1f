package gossip_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/rigs/forced"
	"tidewater.example/tidewater/internal/stream"
)

// stage is one receiver, with a reader, among relays that the test plays. No source is in reach.
type stage struct {
	*rig
	node   *rigNode
	reader *rigReader
	relays []*relay
	// parent feeds all lanes at first.
	parent *relay
}

// relay is a puppet that serves the stream as a real neighbor would.
type relay struct {
	*puppet
	// path ends with its own name, and delay is that of the path.
	path  []gossip.Name
	delay time.Duration
	// has is its last block. While it is stalled, it gets no more. It advertises claims, if that is later.
	has, claims uint64
	stalled     bool
	// refuses says that it answers each pull with a no.
	refuses bool
	// lend, if set, is what it does in place of sending a piece that was pulled.
	lend  func(gossip.ID, gossip.Piece)
	feeds []*relayFeed
	// pulls counts those that it was sent.
	pulls int
}

type relayFeed struct {
	id     gossip.ID
	lane   int
	next   uint64
	pulled bool
}

// forSeeds runs a test on several seeds.
func forSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { test(t, seed) })
	}
}

func withSettings(values map[string]float64) func(*rig) {
	return func(r *rig) { r.settings = forced.Settings{Mode: forced.Fixed, Values: values} }
}

func withOnePieceBlocks() func(*rig) { return withBodies(func(uint64) int { return 1 << 10 }) }

func newStage(t *testing.T, seed uint64, options ...func(*rig)) *stage {
	s := &stage{rig: newRig(t, 0, append(options, withOnePieceBlocks())...)}
	s.seed, s.source.gone = seed, true
	s.node = s.add()
	s.parent = s.addRelay(0, 1, 2)
	s.announce()
	s.reader = s.node.open(1, 1)
	s.flow(time.Second)
	s.expectParent(s.parent)
	return s
}

// addRelay adds a neighbor that gets the stream through some nodes, after a delay.
func (s *stage) addRelay(delay time.Duration, above ...gossip.Name) *relay {
	r := &relay{puppet: s.addPuppet(s.node), delay: delay}
	peer := s.node.Peers[slices.IndexFunc(s.node.Peers, func(p *gossip.Peer) bool { return p.Address == r.node.name })]
	r.path, r.onMessage = append(slices.Clone(above), peer.Name), r.handle
	s.relays = append(s.relays, r)
	r.reach(s.archive.Last)
	r.tell()
	return r
}

// addLender adds a neighbor that is no match for the parent, by the delay of its path.
func (s *stage) addLender(above ...gossip.Name) *relay {
	return s.addRelay(500*time.Millisecond, above...)
}

// announce tells the node of the stream's head.
func (s *stage) announce() {
	s.node.ReceiveTick(s.Now(), gossip.Tick{Stamp: uint64(s.Now()), Number: s.archive.Last, NextIndex: firstIndexOf(s.archive.Last + 1)})
}

// flow lets the stream run for some time, and returns the longest that the reader waited for a block.
func (s *stage) flow(d time.Duration) time.Duration { return s.flowEvery(d, blockGap) }

func (s *stage) flowEvery(d, gap time.Duration) time.Duration {
	s.reader.longestGap = 0
	for range d / gap {
		s.archive.Last++
		s.announce()
		for _, r := range s.relays {
			if !r.stalled {
				r.reach(s.archive.Last)
			}
		}
		s.run(gap)
	}
	return max(s.reader.longestGap, s.Now()-s.reader.readAt)
}

// stall stops some relays for a time, and returns the longest that the reader waited.
func (s *stage) stall(d time.Duration, relays ...*relay) time.Duration {
	for _, r := range relays {
		r.stalled = true
		defer func() { r.stalled = false }()
	}
	return s.flow(d)
}

// expectParent checks that a relay alone feeds the node, and that the reader has the whole stream.
func (s *stage) expectParent(parent *relay) {
	s.t.Helper()
	for i, r := range s.relays {
		want := 0
		if r == parent {
			want = gossip.Lanes
		}
		if len(r.feeds) != want {
			s.t.Errorf("relay %d feeds %d lanes, not %d: %v", i, len(r.feeds), want, s.node.report().Decisions)
		}
	}
	s.node.expect(1, 1, s.archive.Last)
}

// tell has the relay send a Status now.
func (r *relay) tell() { r.receive(&gossip.Status{Sent: -1}) }

func (r *relay) reach(number uint64) {
	route := gossip.Route{From: positionOf(1), Next: positionOf(number + 1), Fed: true, Path: r.path, Delay: r.delay}
	r.has, r.offers = number, []gossip.Offer{{route, route, route, route}}
	r.serve()
}

func (r *relay) handle(message gossip.Message) {
	switch message := message.(type) {
	case *gossip.Subscribe:
		r.send(&gossip.Verdict{ID: message.ID, Accepted: true})
		r.feeds = append(r.feeds, &relayFeed{id: message.ID, lane: message.Lane, next: numberAt(message.From)})
	case *gossip.Pull:
		if r.pulls++; r.refuses {
			r.send(&gossip.Verdict{ID: message.ID})
		} else {
			r.feeds = append(r.feeds, &relayFeed{id: message.ID, lane: message.Lane, next: numberAt(message.From), pulled: true})
		}
	case *gossip.Credit:
		for _, f := range r.feeds {
			if f.id == message.ID {
				f.next = max(f.next, numberAt(message.From))
			}
		}
	case *gossip.Unsubscribe:
		r.feeds = slices.DeleteFunc(r.feeds, func(f *relayFeed) bool { return f.id == message.ID })
	}
	r.serve()
}

func (r *relay) serve() {
	for _, f := range r.feeds {
		for ; f.next <= r.has; f.next++ {
			if stream.Lane(f.next, 0) != f.lane {
				continue
			}
			if piece := r.node.rig.block(f.next)[0]; f.pulled && r.lend != nil {
				r.lend(f.id, piece)
			} else {
				r.push(f.id, piece)
			}
		}
	}
}

// push sends a piece, with an advert.
func (r *relay) push(id gossip.ID, piece gossip.Piece) {
	next := positionOf(max(r.has, r.claims) + 1)
	r.node.SendPiece(r.conn, gossip.Envelope{Subscription: id, Sent: r.node.rig.Now(), Has: [...]gossip.Position{next, next, next, next}}, piece)
}

// claim has the relay advertise all blocks up to one, at first on a piece that nobody needs.
func (r *relay) claim(number uint64) {
	r.claims = number
	r.push(0, r.node.rig.block(1)[0])
}

func numberAt(p gossip.Position) uint64 { return uint64(p / positionOf(1)) }
