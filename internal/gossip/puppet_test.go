package gossip_test

import (
	"fmt"
	"time"

	"tidewater.example/tidewater/internal/gossip"
)

// puppet is a neighbor that a test plays. By itself it only keeps its link alive,
// and acknowledges pieces.
type puppet struct {
	node *rigNode
	conn gossip.Conn
	// offers go with each of its statuses.
	offers []gossip.Offer
	// amend, if set, changes each of its statuses.
	amend func(*gossip.Status)
	// deaf says that it acknowledges nothing.
	deaf bool
	// crowded goes with each of its Acks.
	crowded bool
	// onMessage, if set, sees all that it gets.
	onMessage func(gossip.Message)
	pieces    []gossip.Piece
	closed    bool
}

// addPuppet links a puppet to a node, and waits until that has timed the link.
func (r *rig) addPuppet(to *rigNode, offers ...gossip.Offer) *puppet {
	return r.addPuppetThat(to, nil, offers...)
}

// addPuppetThat is addPuppet for one whose onMessage sees the greetings too.
func (r *rig) addPuppetThat(to *rigNode, onMessage func(gossip.Message), offers ...gossip.Offer) *puppet {
	r.conns++
	p := &puppet{conn: r.conns, offers: offers, onMessage: onMessage}
	p.node = &rigNode{rig: r, name: fmt.Sprint("puppet-", p.conn), puppet: p, peers: map[gossip.Conn]*rigNode{p.conn: to}}
	to.peers[p.conn] = p.node
	to.Connected(r.Now(), p.conn, "", "", false)
	p.send(&gossip.Hello{Address: p.node.name})
	r.run(10 * r.delay)
	return p
}

func (p *puppet) send(message gossip.Message) { p.node.Send(p.conn, message) }

func (p *puppet) push(id gossip.ID, piece gossip.Piece) {
	p.node.SendPiece(p.conn, gossip.Envelope{Subscription: id, Sent: p.node.rig.Now()}, piece)
}

// subscribe asks for all lanes from a block on, at any price and with all the credit there is.
func (p *puppet) subscribe(firstID gossip.ID, number uint64) {
	for lane := range gossip.Lanes {
		p.send(&gossip.Subscribe{
			ID: firstID + gossip.ID(lane), Lane: lane, From: positionOf(number), Until: 1 << 58, Credit: 1 << 60, Weight: 1, Limit: time.Hour,
		})
	}
}

func (p *puppet) receive(message gossip.Message) {
	switch message := message.(type) {
	case *gossip.Status:
		const plenty = 1 << 30
		status := &gossip.Status{Sent: p.node.rig.Now(), Echo: message.Sent + 1, Wanted: true, Share: plenty, Most: plenty, Offers: p.offers}
		if p.amend != nil {
			p.amend(status)
		}
		p.send(status)
	case *gossip.Filler:
		p.acknowledge()
	}
	if p.onMessage != nil {
		p.onMessage(message)
	}
}

func (p *puppet) receivePiece(envelope gossip.Envelope, piece gossip.Piece) {
	if p.pieces = append(p.pieces, piece); envelope.Timed {
		p.acknowledge()
	}
}

func (p *puppet) acknowledge() {
	if p.crowded {
		p.send(&gossip.Crowded{})
	}
	if !p.deaf {
		p.send(&gossip.Ack{Sent: p.node.rig.Now()})
	}
}

// positionOf returns the position of a block's first part.
func positionOf(number uint64) gossip.Position { return gossip.Position(number << 5) }

// wholeStream offers every block there will ever be, at no delay, by a path.
func wholeStream(path ...gossip.Name) gossip.Offer {
	route := gossip.Route{From: positionOf(1), Next: positionOf(1 << 40), Fed: true, Path: path}
	return gossip.Offer{route, route, route, route}
}
