package gossip

import "time"

const (
	// A delay must stand for debtStep to count. One of up to burst is no sign of trouble.
	debtStep = 200 * time.Millisecond
	burst    = 150 * time.Millisecond
	// A backlog must shrink by one part in repayShare of the time that passes, and what
	// is repaid beyond that counts forgiveness times.
	repayShare, forgiveness = 32, 4
	// meanMemory is how far back the mean of a debt reaches.
	meanMemory = 2 * time.Second
)

// debt tells a delay that calls for action from a backlog that is being made up. It
// rises with the standing delay, and slowly with time; it falls faster than the delay.
// So for a node that is current it is the queue, and for one that gains on the stream
// it is 0, however far behind that node is.
type debt struct {
	// delay is that of the latest piece, which came at the time at.
	delay, at time.Duration
	// least is the least delay since steppedAt, and standing that of the step before.
	least, standing, steppedAt time.Duration
	// owed is the debt. mean also counts the delays that pass within a step.
	owed, mean time.Duration
}

// add records the delay of a piece. While the child withholds credit, a wait is its own doing.
func (d *debt) add(now, delay time.Duration, starved bool) {
	if d.at == 0 {
		d.at, d.steppedAt, d.least, d.standing = now, now, delay, delay
	}
	if d.least = min(d.least, delay); starved {
		d.standing = max(d.standing, delay)
	}
	if elapsed := now - d.steppedAt; elapsed >= debtStep {
		change := d.least - d.standing + elapsed/repayShare
		if change < 0 {
			change *= forgiveness
		}
		d.owed, d.standing, d.least, d.steppedAt = clamp(d.owed+change, 0, d.least), d.least, delay, now
	}
	passing := d.owed + clamp(delay-d.standing, 0, 2*burst)
	d.mean += time.Duration(float64(passing-d.mean) * min(float64(now-d.at)/float64(meanMemory), 0.25))
	d.delay, d.at = delay, now
}

// commonDebt returns the debt that all lanes have, under more than one parent. It is
// the node's own slowness, which no other parent would cure.
func (t *track) commonDebt() time.Duration {
	least, several := never, false
	for i := range t.lanes {
		l, first := &t.lanes[i], t.lanes[0].parent
		least = min(least, l.debt.owed)
		several = several || first == nil || l.parent == nil || l.parent.peer != first.peer
	}
	if !several {
		return 0
	}
	return least
}

func (t *track) leastDelay() time.Duration {
	least := maxSpan
	for i := range t.lanes {
		least = min(least, t.lanes[i].debt.delay)
	}
	return least
}

// urgency is what a debt counts for in a price. Once it is more than a burst, it
// soon outweighs any toll.
func urgency(debt time.Duration) time.Duration { return debt + 4*max(debt-burst, 0) }
