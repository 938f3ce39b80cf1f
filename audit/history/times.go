package history

import (
	"sort"
	"time"
)

const (
	// maxLead is how far the stream's time may be ahead of the true one: the documented
	// 250 ms, and room for the recorder's clock to drift from the system's.
	maxLead = 300 * time.Millisecond
	// maxLag is how far it may be behind. It can stand still for as long as a fault
	// lasts, so this is only well below the errors that a wrong clock is given.
	maxLag = 2 * time.Minute
)

// Sighting is the stream's time as a subscriber saw it, apart from any command.
type Sighting struct {
	// Next is the index of the first command after it.
	Next      uint64
	Stamp, At Time
}

// checkTimes holds the times of the order against each other, and against the recorder's clock.
func (c *checker) checkTimes() {
	for _, r := range c.Readings {
		for _, d := range r.Deliveries {
			if first := c.order[d.Index]; d.Stamp != first.Stamp {
				c.breach(AgreedTime, "index %d is of %s for %s, and of %s for another", d.Index, clock(d.Stamp), r.Reader, clock(first.Stamp))
			}
		}
	}
	var previous Time
	for _, index := range c.indexes {
		d := c.order[index]
		if d.Stamp < previous {
			c.breach(AgreedTime, "index %d is of %s, after one of %s", index, clock(d.Stamp), clock(previous))
		}
		previous = d.Stamp
		if d.Stamp > d.At+maxLead {
			c.breach(AgreedTime, "index %d was delivered %v before its time", index, d.Stamp-d.At)
		}
		if cmd := c.at[index]; cmd != nil {
			lag := cmd.first.Call - d.Stamp
			if c.TimeLag = max(c.TimeLag, lag); lag > maxLag {
				c.breach(AgreedTime, "index %d was submitted %v after its time", index, lag)
			}
		}
	}
	for _, s := range c.Sightings {
		after := sort.Search(len(c.indexes), func(i int) bool { return c.indexes[i] >= s.Next })
		if s.Stamp > s.At+maxLead ||
			after > 0 && c.order[c.indexes[after-1]].Stamp > s.Stamp ||
			after < len(c.indexes) && c.order[c.indexes[after]].Stamp < s.Stamp {
			c.breach(AgreedTime, "at %s, the time before index %d was given as %s", clock(s.At), s.Next, clock(s.Stamp))
		}
	}
}
