package gossip

import "time"

const (
	// A delay must stand for debtStep to count in full.
	debtStep = 200 * time.Millisecond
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

// add records the delay of a piece. One that is excused is no fault of the parent's.
func (d *debt) add(now, delay time.Duration, excused bool) {
	if d.at == 0 {
		d.at, d.steppedAt, d.least, d.standing = now, now, delay, delay
	}
	d.least = min(d.least, delay)
	if excused {
		d.standing = max(d.standing, delay)
	}
	if elapsed := now - d.steppedAt; elapsed >= debtStep {
		change := d.least - d.standing + elapsed/repayShare
		if change < 0 {
			change *= forgiveness
		}
		d.owed, d.standing, d.least, d.steppedAt = clamp(d.owed+change, 0, d.least), d.least, delay, now
	}
	passing := d.owed + clamp(delay-d.standing, 0, debtStep*3/2)
	d.mean += time.Duration(float64(passing-d.mean) * min(float64(now-d.at)/float64(meanMemory), 0.25))
	d.delay, d.at = delay, now
}
