package gossip

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/flow"
)

const (
	// trainPatience is how long a train that is still under way holds up the next.
	trainPatience = time.Second
	// A late neighbor needs all that its line has to spare, and its queue would spoil the timing.
	// It gets a filler only from a node that has just started, or has sent none for longestUntimed.
	longestUntimed = 16 * time.Second
	// A train has up to shortTrain fillers. A long one, whose fillers are small, has up to longestTrain.
	shortTrain, longestTrain = 4, 256
	leastLongTrainFiller     = leastTimedBytes / 4
)

// train is the latest fillers that went together, to several neighbors, so that no one's downlink passes for
// this uplink. They leave in any order, so only the last Ack shows that the uplink has sent them all.
type train struct {
	at            time.Duration
	fillers, left int
	ahead         flow.Ledger
	// took is what the last Ack but one gives for the whole train. The last may come from a slow neighbor.
	took time.Duration
	// shared is the longest queue that a neighbor has put down to its own line.
	shared time.Duration
	// ownWait is the longest that a filler has waited in this node.
	ownWait time.Duration
}

// MostTrainBytes bounds the fillers that go at once to so many neighbors.
func MostTrainBytes(length int) int {
	return max(shortTrain*MaxFillerBytes, min(length, longestTrain)*leastTimedBytes)
}

// trainLength returns how many neighbors share a train of so many bytes, at most.
func (m *Machine) trainLength(bytes int) int {
	if long := min(m.tuning.TrainLength, longestTrain, bytes/leastLongTrainFiller); long > shortTrain {
		return long
	}
	return min(shortTrain, 1+bytes/leastTimedBytes)
}

// sendTrain times the uplink with fillers, on short links that await no Ack.
func (m *Machine) sendTrain() {
	bytes, t := min(m.tuning.FillerBytes, MostTrainBytes(m.tuning.TrainLength)), &m.uplink.train
	underWay := t.left > 0 && m.wall-t.at < trainPatience
	if bytes <= 0 || underWay || m.overdueLinks() > 1+m.tuning.TrainLength/8 { // on a jammed uplink, it would hold up the links that are clear
		return
	}
	needed := m.isNew() || m.wall-t.at > longestUntimed
	idle := slices.DeleteFunc(slices.Clone(m.Peers), func(p *Peer) bool {
		busy := p.Samples < Greetings-1 || len(p.timed) > 0 || p.probedAt > 0
		return busy || (p.Far && bytes > leastTimedBytes) || (m.seemsLate(p) && !needed)
	})
	if len(idle) == 0 {
		return
	}
	m.random.Shuffle(len(idle), func(i, j int) { idle[i], idle[j] = idle[j], idle[i] })
	slices.SortStableFunc(idle, func(a, b *Peer) int { return cmp.Compare(m.unfitness(a), m.unfitness(b)) })
	idle = idle[:min(len(idle), m.trainLength(bytes))]
	for _, to := range slices.Backward(idle) {
		each := min(bytes/len(idle), MaxFillerBytes)
		m.book(to, Need{}, each)
		m.sendFiller(to, Need{}, each)
	}
	*t = train{at: m.wall, fillers: len(idle), left: len(idle), ahead: m.uplink.ledger}
}

// seemsLate reports a neighbor that says that one of its lanes lags, or is catching up.
func (m *Machine) seemsLate(p *Peer) bool {
	offers := p.Status.Offers
	return len(offers) > 0 && slices.ContainsFunc(offers[0][:], func(r Route) bool {
		return r.Lag > m.tuning.Slack/2 || (r.Fed && r.Pace < maxCount)
	})
}

func (m *Machine) sendFiller(to *Peer, need Need, bytes int) {
	m.time(to, need, flow.Ledger{})
	m.out.Send(to.conn, &Filler{Sent: m.wall, Bytes: bytes})
}

// overdueLinks counts the live neighbors that have owed an Ack for long.
func (m *Machine) overdueLinks() (count int) {
	for _, p := range m.Peers {
		if len(p.timed) > 0 && m.wall-p.timed[0].at > 2*p.Distance+m.tuning.Slack && m.Now-p.heardAt < deadAfter/2 {
			count++
		}
	}
	return count
}

// unfitness ranks a neighbor for a filler. It goes by powers of two, so that alike ones take turns.
func (m *Machine) unfitness(p *Peer) int {
	delay := p.Distance
	switch {
	case m.Source && p.Source && !p.Far && m.Load+100*Lanes > m.tuning.Most:
		return 0 // a source that seems nearly full may only have timed its receivers' lines or hosts
	case m.seemsLate(p):
		delay += maxLag
	case m.carriesStream(p): // pieces or their Acks would wait behind the filler
		delay += p.Distance + hopDelay
	}
	return bits.Len64(uint64(delay))
}

// acked turns the delivery of a train's last filler into that of the train. Among many neighbors some
// are always slow or dead, so a long train ends once three quarters have come.
func (t *train) acked(d *Delivery) {
	t.shared, t.left = max(t.shared, d.Shared), t.left-1
	t.ownWait = max(t.ownWait, d.OwnWait)
	d.OwnWait = t.ownWait
	whole := d.Took * time.Duration(t.fillers) / time.Duration(t.fillers-t.left)
	switch {
	case t.fillers > shortTrain && t.left == t.fillers/4:
		d.Ahead, d.Shared, d.Took, t.left = t.ahead, t.shared, whole, 0
	case t.left == 1:
		t.took = whole
	case t.left == 0:
		d.Ahead, d.Shared = t.ahead, t.shared
		if t.took > 0 {
			d.Took = min(d.Took, t.took)
		}
	}
}
