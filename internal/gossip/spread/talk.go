package spread

// Talk is what a node sends besides the stream: greetings, statuses, contacts and ticks. On a thin uplink it can
// fill the line by itself. Then every neighbor seems silent or far, which calls for more probes and more dials.
//
// Signal: how far the node's talk has run ahead of talkShare of its uplink.
// Action: the further, the more it goes without, in the order of gossip.Thrift. It also keeps no more
// links than it can afford heartbeats for.
// Bound: what parents and children need is never held back, and fewestLinks stay.
// It settles because each step sends less, and the debt is paid off at a fixed rate.

import (
	"time"

	"tidewater.example/tidewater/internal/gossip"
)

const (
	talkShare = 0.125
	// Each step of thrift is a debt of what the budget pays in talkAhead, and of leastTalkStep bytes at least.
	talkAhead, leastTalkStep = 500 * time.Millisecond, 2000
	// Each link is allowed linkRate bytes a second. At rest it takes two fifths of that.
	linkRate                = 500
	fewestNear, fewestLinks = 5, 8
)

// talk is the debt, in bytes, as of the time at.
type talk struct {
	debt float64
	at   time.Duration
}

// talkBudget is in bytes a second.
func (p *Policy) talkBudget() float64 { return talkShare * max(p.uplink.capacity, firstGuess) }

// statusEvery returns the time between statuses that can wait. Each neighbor gets its turn as soon in a hub's large view as in a usual one.
func (p *Policy) statusEvery(v *gossip.View) time.Duration {
	least := leastStatusEvery
	if v.HasGuests {
		least = least * usualLinks / time.Duration(max(len(v.Peers), usualLinks))
	}
	return min(max(time.Duration(float64(time.Second)*statusBytes/statusShare/p.uplink.capacity), least), mostStatusEvery)
}

func (p *Policy) tuneTalk(v *gossip.View, t *gossip.Tuning) {
	if v.Source { // everybody's last resort turns nobody away
		return
	}
	budget := p.talkBudget()
	step := max(budget*talkAhead.Seconds(), leastTalkStep)
	debt := p.talk.debt + float64(v.TalkedBytes) - budget*(v.Now-p.talk.at).Seconds()
	p.talk = talk{min(max(debt, 0), float64(gossip.Mute+1)*step), v.Now}
	t.Thrift = min(gossip.Thrift(p.talk.debt/step), gossip.Mute)

	o := &t.Overlay
	o.Content = t.Thrift >= gossip.Terse && len(v.Peers) >= gossip.Lanes
	if v.ShortOfTime && len(v.Peers) >= nearNeighbors { // a handshake costs as much as dozens of pieces
		o.Content = true
	}
	links := int(budget / linkRate)
	o.Near, o.Most = min(o.Near, max(links/2, fewestNear)), min(o.Most, max(links, fewestLinks))
}
