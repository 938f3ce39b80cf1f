package gossip

// Thrift says what a node goes without, to spare its uplink. Each step includes those before it.
type Thrift int

// The steps.
const (
	Talkative Thrift = iota
	// Terse greets without contacts, and sends ticks only to children.
	Terse
	// Reserved takes no more calls from receivers, and puts off heartbeats.
	Reserved
	// Mute answers at once only its parents and children.
	Mute
)

const (
	// These are about the bytes that talk takes on the wire.
	helloBytes, contactBytes, statusBytes, offerBytes, tickBytes = 90, 20, 85, 160, 130
	// A node with fewer than fewLinks takes any call.
	fewLinks = 2 * Lanes
)

// carriesStream reports a parent or a child, or a neighbor that was asked to be one.
func (m *Machine) carriesStream(p *Peer) bool {
	for l := range m.allLanes {
		for s := range l.subscriptions {
			if s.peer == p {
				return true
			}
		}
	}
	return p.Children > 0
}

// isLeaf reports a node that is nobody's choice but as a last resort. Offers are two thirds of
// a Status, so it makes them only when asked, as it is by a neighbor that has no other.
func (m *Machine) isLeaf() bool { return !m.Source && m.tuning.Share < m.tuning.LeafShare }
