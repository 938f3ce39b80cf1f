package agree

// A wait for a processor is no queue on a link, and no reason to hold clients back.
//
// Signal: this core's own host delay, and the pauses that the other cores' clocks show again and again.
// Action: so much of a link's queue has no price, commits may take that much longer before the throttle
// closes, and the core keeps open what comes meanwhile.
// Bound: an outage. One pause alone counts for nothing.
// It settles because none of this adds to the cores' work: a price would, by longer routes and more rounds.

import (
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
)

const (
	// A payload waits for a processor about payloadWaits times, from one core's machine to another's.
	payloadWaits = 4
	// A commit can meet commitStalls stalls in a row: at the leader, and at a core whose vote or copy it needs.
	commitStalls = 2
	// A core's pauses count for once to twice pauseMemory.
	pauseMemory = 4 * time.Second
)

// pauses holds the longest of one core's, in the present span of pauseMemory and in the one before.
type pauses struct {
	latest, before topTwo
	since          time.Duration
}

func (p *pauses) add(now, pause time.Duration) {
	p.age(now)
	p.latest.add(min(pause, outage))
}

func (p *pauses) age(now time.Duration) {
	switch {
	case now-p.since >= 2*pauseMemory:
		*p = pauses{since: now}
	case now-p.since >= pauseMemory:
		*p = pauses{before: p.latest, since: now}
	}
}

// repeated returns the longest pause that has come twice of late.
func (p *pauses) repeated(now time.Duration) time.Duration {
	p.age(now)
	both := p.latest
	both.add(p.before.first)
	both.add(p.before.second)
	return both.second
}

// excuseHosts tells each inlet how much of its queue may be a wait for a processor, and returns the most of that.
func (t *Tuner) excuseHosts(v *paxos.View) (longest time.Duration) {
	own := min(payloadWaits*v.Fleet.OwnDelay, outage)
	for c := range v.Others().All() {
		t.inlets[c].hostWait = max(own, t.links[c].pauses.repeated(v.Now))
		longest = max(longest, t.inlets[c].hostWait)
	}
	return longest
}
