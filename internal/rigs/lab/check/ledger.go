package check

import (
	"sort"
	"time"
)

// ledger is the stream as the clients were told it, by index. Entry 0 is unused.
type ledger struct {
	entries []entry
	// known is the earliest commit at or after each index, so it never falls.
	known []time.Duration
	// sums covers all indexes below each, and has one more element than entries.
	sums []sums
}

type entry struct {
	due time.Duration
	// commit is the acknowledgment or the first delivery, whichever came first.
	commit time.Duration
	// slot is the command's place on the time axis, or -1 if it is in no timing.
	slot  int32
	timed bool
	// acked is false for an index that no client was given.
	acked bool
}

type sums struct {
	bytes  uint64
	digest uint32
	holes  uint32
}

// end returns the first index beyond the stream.
func (l *ledger) end() uint64 { return uint64(len(l.entries)) }

// nextAt returns the first index that was not known to be committed at a time.
func (l *ledger) nextAt(at time.Duration) uint64 {
	return uint64(1 + sort.Search(len(l.known)-1, func(i int) bool { return l.known[i+1] > at }))
}

func (l *ledger) bytesBetween(first, end uint64) uint64 {
	first, end = min(first, l.end()), min(end, l.end())
	return l.sums[max(first, end)].bytes - l.sums[first].bytes
}

// buildLedger places the acknowledged commands, and checks their indexes.
// seen has, at the last index of each delivered run, the earliest such delivery.
func (c *checker) buildLedger(seen []time.Duration) {
	type owner struct{ client, n int32 }
	owners := make([]owner, len(seen))
	l := &ledger{entries: make([]entry, len(seen)), sums: make([]sums, len(seen)+1)}
	for ci, cl := range c.clients {
		var last uint64
		for n, cmd := range cl.commands {
			switch {
			case cmd.outcome != Committed:
				continue
			case cmd.index == 0 || cmd.index >= l.end():
				c.found.add(ruleInvented, cmd.answered, "%s got index %d, but only %d commands were sent", cl.describe(n), cmd.index, l.end()-1)
				continue
			case l.entries[cmd.index].acked:
				other := owners[cmd.index]
				c.found.add(ruleOneIndex, cmd.answered, "index %d went to %s, and to %s", cmd.index, c.clients[other.client].describe(int(other.n)), cl.describe(n))
				continue
			case cmd.index < last:
				c.found.add(ruleClient, cmd.answered, "%s got index %d, after an earlier one got %d", cl.describe(n), cmd.index, last)
			}
			last, owners[cmd.index] = cmd.index, owner{int32(ci), int32(n)}
			l.entries[cmd.index] = entry{due: cmd.due, commit: cmd.answered, acked: true}
			l.sums[cmd.index+1] = sums{bytes: uint64(cmd.size), digest: term(cmd.index, cmd.fingerprint)}
		}
	}
	end := len(seen)
	for end > 1 && !l.entries[end-1].acked && seen[end-1] == endless {
		end--
	}
	l.entries, l.sums, l.known = l.entries[:end], l.sums[:end+1], seen[:end]

	// Going down, earliest is the first acknowledgment of any higher index.
	delivered, known, earliest, earliestIndex := endless, endless, endless, 0
	for i := end - 1; i > 0; i-- {
		e := &l.entries[i]
		delivered = min(delivered, seen[i])
		if e.acked {
			cl := c.clients[owners[i].client]
			if e.due-cl.doubt > earliest {
				c.found.add(ruleRealTime, e.due, "%s got index %d, but %d was acknowledged by %s", cl.describe(int(owners[i].n)), i, earliestIndex, seconds(earliest))
			}
			if e.commit+cl.doubt < earliest {
				earliest, earliestIndex = e.commit+cl.doubt, i
			}
			e.commit = min(e.commit, delivered)
		} else {
			e.due, e.commit, l.sums[i+1].holes = delivered, delivered, 1
		}
		known = min(known, e.commit)
		l.known[i] = known
	}
	for i := 1; i <= end; i++ {
		s, before := &l.sums[i], l.sums[i-1]
		*s = sums{s.bytes + before.bytes, s.digest + before.digest, s.holes + before.holes}
	}
	c.ledger = l
	c.checkHoles()
}

// checkHoles looks at the indexes that no client was given. Only commands that
// were never answered can account for them.
func (c *checker) checkHoles() {
	l, r := c.ledger, c.result
	holes := int(l.sums[l.end()].holes)
	if holes <= r.Unknown {
		return
	}
	first := sort.Search(len(l.entries), func(i int) bool { return l.sums[i+1].holes > 0 })
	c.found.addMany(ruleInvented, l.known[first], uint64(holes-r.Unknown),
		"no client was given %d of the stream's indexes, the first being %d; %d commands were refused and %d left unanswered",
		holes, first, r.Refused, r.Unknown)
}
