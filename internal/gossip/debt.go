package gossip

import (
	"time"

	"tidewater.example/tidewater/internal/estimate"
)

const (
	// repayShare is how fast a backlog must shrink to be no fault of the parent:
	// by one part in so many of the time that passes.
	repayShare = 8
	// debtMemory is how long a debt must stand to count. A burst passes sooner.
	debtMemory = 200 * time.Millisecond
	meanMemory = 2 * time.Second
)

// debt tells a hop that is slow from one that is only making up a backlog. It
// rises with the delay of the hop, and with time while that delay stands; it falls
// with the delay. So for a node that is current it is the hop's queue, and for one
// that gains on the stream it is 0, however far behind that node is.
type debt struct {
	// delay is that of the latest piece, which came at the time at.
	delay, at time.Duration
	// owed is the debt then, and recent the least of late, and mean its mean.
	owed, recent, mean time.Duration
	least              estimate.Least
}

// add records the delay of a piece: its wait at the parent, and in queues. While
// the child withholds credit, the wait is its own doing.
func (d *debt) add(now, delay time.Duration, starved bool) {
	if d.at > 0 {
		elapsed := now - d.at
		change := delay - d.delay + elapsed/repayShare
		if starved {
			change = min(change, 0)
		}
		d.owed = clamp(d.owed+change, 0, delay)
		d.mean += time.Duration(float64(d.owed-d.mean) * min(float64(elapsed)/float64(meanMemory), 0.25))
		d.recent = d.least.Add(now, d.owed, debtMemory)
	}
	d.delay, d.at = delay, now
}

// addDelay records the delay of a piece from a lane's parent.
func (l *lane) addDelay(now, delay time.Duration, starved bool) {
	l.debt.add(now, delay, starved)
	t := l.track
	for i := range t.lanes {
		delay = min(delay, t.lanes[i].debt.delay)
	}
	t.debt.add(now, delay, starved)
}

// restartDebt begins anew for another parent, with what is the node's own slowness.
func (l *lane) restartDebt() {
	own := &l.track.debt
	l.debt = debt{delay: l.debt.delay, owed: own.owed, recent: own.recent, mean: own.mean}
}

// urgency is what a debt counts for in a price. Once it is more than a burst, it
// soon outweighs any toll.
func urgency(debt time.Duration) time.Duration { return debt + 4*max(debt-maxQueue, 0) }
