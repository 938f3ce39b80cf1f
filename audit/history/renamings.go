package history

import (
	"math"
	"slices"
)

// Renaming is a stretch of indexes that readers got in two epochs. An unsettled blackout may do that to the
// commands of its last moment. That they are the same commands is for the readings to show.
type Renaming struct{ First, Last uint64 }

// recoveryLimit is how long after a power cut a core may still count towards a blackout, as one that is unsure of its disk.
const recoveryLimit = 5 * DeliveryLimit

func (c *checker) checkRenamings() {
	for _, r := range c.Renamings {
		if c.unread(r.First) || c.unread(r.Last) {
			continue
		}
		first, hasFirst := c.order[r.First]
		last, hasLast := c.order[r.Last]
		if !hasFirst || !hasLast || !c.inLastMoment(first.Stamp, last.Stamp, math.MaxInt64) {
			c.breach(KeptEpoch, "indexes %d to %d, ordered from %s to %s, were read in two epochs", r.First, r.Last, clock(first.Stamp), clock(last.Stamp))
		}
		c.Renamed = max(c.Renamed, int(r.Last-r.First+1))
	}
}

// inLastMoment reports whether an unsettled blackout has closely followed the commands that were ordered between two times, and began by a third.
func (c *checker) inLastMoment(first, last, by Time) bool {
	return slices.ContainsFunc(c.History.Faults, func(f Fault) bool { // a time may lead the recorder's by an eighth of the limit
		return last <= f.From+DeliveryLimit/4 && f.From <= min(first+DeliveryLimit, by) && f.Unsettled && c.isBlackout(f)
	})
}

// wasRenamed reports whether a command has come back under a new epoch, by a blackout before some time. A position after it cannot be proved.
func (c *checker) wasRenamed(index uint64, by Time) bool {
	command, read := c.order[index]
	holds := func(r Renaming) bool { return r.First <= index && index <= r.Last }
	return read && c.inLastMoment(command.Stamp, command.Stamp, by) && slices.ContainsFunc(c.Renamings, holds)
}

// isBlackout reports whether a fault cuts the power of some cores, and so leaves most of them unsure of their disks.
func (c *checker) isBlackout(cut Fault) bool {
	unsure := map[string]bool{}
	for _, f := range c.History.Faults {
		if f.From <= cut.From && cut.From-f.From < recoveryLimit {
			for _, core := range f.Unpowered {
				unsure[core] = true
			}
		}
	}
	return len(cut.Unpowered) > 0 && len(unsure) > len(c.Cores)/2
}
