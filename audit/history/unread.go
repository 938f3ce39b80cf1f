package history

// A run that is given up stops its readers wherever they are. It fails, but what they had yet to reach is not known to be
// lost. All else is checked as usual. In a run that finishes, nothing is unread.

import "math"

// unread reports whether the record cannot tell what is at an index.
func (c *checker) unread(index uint64) bool {
	_, read := c.order[index]
	return c.CutShort && index > 0 && !read
}

// mayBeUnread reports whether a command that no reader got may be in the order all the same.
func (c *checker) mayBeUnread(cmd *command) bool { return c.CutShort && cmd.index == 0 }

// unconfirmed reports whether an attempt was acknowledged, and no reading bears that out or contradicts it.
func (c *checker) unconfirmed(a Attempt) bool {
	return a.Outcome == Committed && c.unread(a.Index) && c.mayBeUnread(c.commands[a.Command])
}

// checkUnread fails a run that was cut short, and holds its unconfirmed acknowledgments against each other.
func (c *checker) checkUnread() {
	c.firstUnread = math.MaxUint64
	if !c.CutShort {
		return
	}
	c.firstUnread = 1
	for !c.unread(c.firstUnread) {
		c.firstUnread++
	}
	commandAt, indexOf := map[uint64]uint64{}, map[uint64]uint64{}
	for _, a := range c.Attempts {
		if !c.unconfirmed(a) {
			continue
		}
		if other, taken := commandAt[a.Index]; taken && other != a.Command {
			c.breach(NeverLost, "%v was acknowledged with %d at %s, and so was another command", a.Name, a.Index, clock(a.Return))
		}
		if other, told := indexOf[a.Command]; told && other != a.Index {
			c.breach(SafeRetry, "%v was acknowledged with %d, and with %d", a.Name, other, a.Index)
		}
		commandAt[a.Index], indexOf[a.Command] = a.Command, a.Index
	}
	c.breach(Finishes, "no reader had got index %d, nor %d acknowledged commands, which may or may not be lost", c.firstUnread, len(indexOf))
}
