package history

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Under returns the Content of the same bytes from a sender and with a key. So every check of a command's
// bytes covers those two.
func (c Content) Under(sender, key string) Content {
	c.Sum += xxhash.Sum64String(sender + " " + key)
	return c
}

// Selection is what a reader of some keys got, while its position moved from From to Next.
type Selection struct {
	Reader     string
	Prefixes   []string
	From, Next uint64
	// Since is the time for which From was located, or 0.
	Since      Time
	Deliveries []Delivery
}

func (s Selection) selects(key string) bool {
	return slices.ContainsFunc(s.Prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

func (c *checker) checkKeys() {
	for _, a := range c.Attempts {
		if a.Forbidden && a.Outcome == Committed {
			c.breach(AllowedKeys, "%s committed the key %q at %s", a.Core, a.Key, clock(a.Return))
		}
		if a.Forbidden && a.Outcome == Refused {
			c.Forbidden++
		}
	}
	for index, cmd := range c.at {
		if cmd.first.Forbidden {
			c.breach(AllowedKeys, "index %d has the key %q", index, cmd.first.Key)
		}
	}
	for _, s := range c.Selections {
		c.checkSelection(s)
		if s.Since != 0 && (!c.unread(s.From) && c.order[s.From].Stamp < s.Since || c.order[s.From-1].Stamp >= s.Since) {
			c.breach(WholeSelection, "%s was told that %d is the first since %s", s.Reader, s.From, clock(s.Since))
		}
	}
}

func (c *checker) checkSelection(s Selection) {
	left := s.Deliveries
	for index := s.From; index < s.Next; index++ {
		cmd := c.at[index]
		switch {
		case c.unread(index):
			if len(left) > 0 && left[0].Index == index {
				left = left[1:]
			}
		case cmd != nil && !s.selects(cmd.first.Key):
			c.Skipped++
		case len(left) > 0 && left[0].Index == index && left[0].Content == c.order[index].Content:
			c.Selected++
			left = left[1:]
		default:
			c.breach(WholeSelection, "%s, of %q, passed index %d and did not get its command", s.Reader, s.Prefixes, index)
			return
		}
	}
	if len(left) > 0 {
		c.breach(WholeSelection, "%s, of %q, got index %d on its way to %d", s.Reader, s.Prefixes, left[0].Index, s.Next)
	}
}
