package agreement

import (
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

const (
	// maxHeld bounds what a stalled link keeps, as a socket's buffer does.
	maxHeld = 64
	// Most links have no limit on their rate, so these stop messages that multiply.
	maxInFlight, maxMessages = 200_000, 20_000_000
)

// network carries messages between cores.
type network struct {
	w     *world
	links [record.MaxCores][record.MaxCores]link
	weather
	// buffer, unless 0, is the queue at which a pipe drops. Messages then travel by TCP.
	buffer time.Duration
	// statusBytes is as in Thin.
	statusBytes int
	// crossedBytes counts the payloads sent on long links.
	crossedBytes int
}

// weather is what befalls the messages on all links.
type weather struct {
	loss, repeats, stragglers float64 // shares of messages
	jitter                    time.Duration
}

// link is one direction between two cores.
type link struct {
	delay, extra time.Duration
	// cuts lose all messages. stalls keep the first few until the last one ends.
	cuts, stalls int
	held         []func()
	// pipes limit its rate.
	pipes []*pipe
	// These are for TCP. The last connection is for messages without a payload.
	connections [payloadConnections + 1]connection
	dealt       int
	packetLoss  float64
	jitter      time.Duration
}

// lay puts the cores into up to three regions.
func (n *network) lay(w *world) {
	n.w = w
	var region [record.MaxCores]int
	for c := range region {
		region[c] = w.rng.IntN(3)
	}
	for a := range region {
		for b := range a {
			delay := w.shape.beat/8 + w.upTo(w.shape.beat/4)
			if region[a] == region[b] {
				delay /= 10
			}
			n.links[a][b].delay, n.links[b][a].delay = delay, delay
		}
	}
}

func (n *network) send(from *process, to paxos.Set, m paxos.Message) {
	if n.w.shape.encoded {
		payload, _ := paxos.Payload(m)
		decoded, err := paxos.Decode(append(m.Append(nil), payload...))
		if err != nil {
			n.w.fail(NoFailure, "decoding %+v: %v", m, err)
		}
		m = decoded
	}
	for c := range (to & from.node.View().All).All() {
		n.carry(from.core, from.dialed(c), m)
	}
}

func (n *network) carry(from, to *core, m paxos.Message) {
	w, l := n.w, &n.links[from.id][to.id]
	if l.cuts > 0 || w.chance(n.loss) {
		return
	}
	if l.stalls > 0 {
		if len(l.held) < maxHeld {
			l.held = append(l.held, func() { n.carry(from, to, m) })
		}
		return
	}
	if payload, _ := paxos.Payload(m); l.delay > nearDelay {
		n.crossedBytes += len(payload)
	}
	if n.buffer > 0 {
		w.result.Messages++
		n.transmit(l, m, func() { to.receive(from, m) })
		return
	}
	for again := true; again; again = w.chance(n.repeats) {
		delay := l.delay + l.extra + w.upTo(n.jitter)
		if _, bulk := paxos.Payload(m); bulk {
			delay += l.delay / 8
		}
		if w.chance(n.stragglers) {
			delay += w.between(w.shape.beat, 3*time.Second)
		}
		if w.result.Messages++; w.Len() > maxInFlight || w.result.Messages > maxMessages {
			w.fail(Progress, "a storm: %d events wait, %d messages were sent, the last %+v\n%s", w.Len(), w.result.Messages, m, w.describe())
		}
		l.squeeze(m, l.pipes, func() { w.After(delay, func() { to.receive(from, m) }) })
	}
}

// block cuts or stalls a link, and returns what undoes that.
func (n *network) block(from, to record.Core, stall bool) (undo func()) {
	l := &n.links[from][to]
	if !stall {
		l.cuts++
		return func() { l.cuts-- }
	}
	l.stalls++
	return func() {
		if l.stalls--; l.stalls == 0 {
			held := l.held
			l.held = nil
			for _, carry := range held {
				carry()
			}
		}
	}
}
