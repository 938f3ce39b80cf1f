package history

import (
	"cmp"
	"slices"
)

// IndexRead is a read index that a node gave.
type IndexRead struct {
	Node         string
	Call, Return Time
	Index        uint64
}

// Await is an answer to whether a subscription has applied an index everywhere. One follows another.
type Await struct {
	Index      uint64
	Call       Time
	Yes        bool
	Expected   int
	Stragglers []string
	// Passed has how far it had ever got at each receiver, just after the answer.
	Passed map[string]uint64
}

// checkIndexReads holds each to all that was acknowledged, delivered or read before its call.
func (c *checker) checkIndexReads() {
	reads := slices.Clone(c.IndexReads)
	c.Reads = len(reads)
	for _, l := range c.Lookups {
		if !l.Local {
			reads = append(reads, IndexRead{"the view of " + l.Node, l.Call, l.Return, l.Next - 1})
		}
	}
	known := slices.Clone(reads)
	for index, cmd := range c.at {
		known = append(known, IndexRead{Return: cmd.known, Index: index})
	}
	slices.SortFunc(known, func(a, b IndexRead) int { return cmp.Compare(a.Return, b.Return) })
	byCall := func(a, b IndexRead) int { return cmp.Compare(a.Call, b.Call) }
	var least uint64
	for _, r := range slices.SortedFunc(slices.Values(reads), byCall) {
		for ; len(known) > 0 && known[0].Return < r.Call; known = known[1:] {
			least = max(least, known[0].Index)
		}
		if r.Index < least {
			c.breach(CurrentRead, "%s gave %d for a call at %s, when %d was known", r.Node, r.Index, clock(r.Call), least)
		}
		if cmd := c.at[r.Index]; r.Index > 0 && !c.unread(r.Index) && (cmd == nil || cmd.first.Call > r.Return) {
			c.breach(CurrentRead, "%s gave %d at %s, before that was submitted", r.Node, r.Index, clock(r.Return))
		}
	}
}

func (c *checker) checkAwaits() {
	counted := 0 // the most depots in a yes so far
	for _, a := range c.Awaits {
		applied := 0
		for receiver, index := range a.Passed {
			if index >= a.Index && !slices.Contains(a.Stragglers, receiver) {
				applied++
			}
		}
		unanimous := a.Expected > 0 && len(a.Stragglers) == 0
		if a.Yes != unanimous || applied+len(a.Stragglers) < a.Expected || a.Expected < counted {
			c.breach(TrueAwait, "after a yes for %d depots, the call at %s gave %+v", counted, clock(a.Call), a)
		}
		if a.Yes {
			c.Yeses++
			counted = max(counted, a.Expected)
		} else {
			c.Noes++
		}
	}
}
