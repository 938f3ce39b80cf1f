package check

import (
	"sort"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// pairTimer counts the waits of one receiver after another.
type pairTimer struct {
	*checker
	endToEnd, delivery slotted

	// These are about the current receiver.
	own     regionWaits
	owed    spans
	current span // the span of owed that the last commit looked at fell before or in
	// late leaves out the commands of the warm-up, which lateInWarmup counts.
	late, lateInWarmup uint64
	// broken counts the late pairs that no tune event excuses.
	broken      uint64
	firstBroken run
	// firstLate may lie in the warm-up, where a bad run often begins.
	firstLate run
	// stalled are the seconds that its machine's witness rules out. If there are any,
	// witnessed and witnessedLate count the pairs that do not touch them.
	stalled       spans
	witnessed     regionWaits
	witnessedLate uint64
}

// checkOrder checks the second promise at one receiver.
func (c *checker) checkOrder(m scenario.Member, h *history) {
	l := c.ledger
	for _, mv := range h.moves {
		if !mv.asked {
			c.found.add(ruleNoGaps, mv.at, "%s delivered index %d at %s, where %d was next", m.Name, mv.index, seconds(mv.at), mv.expected)
		} else if mv.index > mv.reached {
			c.found.add(ruleNoGaps, mv.at, "%s resumed from index %d at %s, without having delivered %d", m.Name, mv.index, seconds(mv.at), mv.reached)
		}
	}
	for _, s := range h.seals {
		if s.first == 0 || s.end > l.end() || s.end < s.first {
			c.found.add(ruleInvented, c.records.end, "%s delivered indexes %d to %d, of a stream of %d", m.Name, s.first, s.end-1, l.end()-1)
			continue
		}
		// A range with a hole has no known content, and is a violation already.
		if from, to := l.sums[s.first], l.sums[s.end]; from.holes == to.holes && to.digest-from.digest != s.digest {
			c.found.add(ruleIdentical, l.known[s.end-1], "what %s delivered at indexes %d to %d is not what the clients were told", m.Name, s.first, s.end-1)
		}
	}
	position := uint64(1)
	if last := len(h.moves) - 1; last >= 0 {
		position = h.moves[last].index
		if n := len(h.runs); n > 0 && h.runs[n-1].at >= h.moves[last].at {
			position = h.runs[n-1].end
		}
	}
	if c.timeline.up[m.ID] && position < l.end() {
		c.found.add(ruleComplete, l.known[max(position, 1)], "%s stopped before index %d, of %d", m.Name, position, l.end()-1)
	}
}

// owedSpans takes catching up out of the spans in which a receiver was able. It
// also returns the longest that the receiver took to reach the live stream.
func (c *checker) owedSpans(id scenario.ID, h *history) (owed spans, longest time.Duration) {
	for i, s := range c.timeline.able[id] {
		if s.from == -endless {
			owed = append(owed, s)
			continue
		}
		conditions := c.timeline.returns[id][i]
		runs := h.runs[sort.Search(len(h.runs), func(i int) bool { return h.runs[i].at >= s.from }):]
		position := h.reached()
		if len(runs) > 0 {
			position = runs[0].first
		}
		next := c.ledger.nextAt(s.from)
		live, backlog := s.from, c.ledger.bytesBetween(position, next)
		if loads := h.loadsIn(s); len(loads) > 0 && (len(runs) == 0 || loads[0].at <= runs[0].at) {
			backlog += uint64(c.scenario.Snapshots.Bytes())
			live = max(loads[0].at, min(c.reachesLive(runs, conditions.liveLag), c.records.end))
		} else if position < next {
			live = c.reachesLive(runs, conditions.liveLag)
		}
		longest = max(longest, min(live, s.to)-s.from)
		limit := s.from + allowance(c.scenario, s.from, backlog, conditions)
		if from := min(live, limit); from < s.to {
			owed = append(owed, span{from, s.to})
		}
	}
	return owed, longest
}

func (c *checker) reachesLive(runs []run, lag time.Duration) time.Duration {
	for _, r := range runs {
		if r.end >= c.ledger.end() || c.ledger.known[r.end] > r.at-lag {
			return r.at
		}
	}
	return endless
}

// timeReceiver counts every owed pair of a receiver, by its first delivery.
func (t *pairTimer) timeReceiver(m scenario.Member, h *history) Receiver {
	owed, catchUp := t.owedSpans(m.ID, h)
	t.own, t.owed, t.current, t.late, t.lateInWarmup, t.broken, t.firstLate = regionWaits{}, owed, span{}, 0, 0, 0, run{}
	t.stalled, t.witnessed, t.witnessedLate = t.ruledOutSpans(&t.records.hosts[t.records.hostOf[m.ID]]), regionWaits{}, 0
	next, end := uint64(1), t.ledger.end()
	for _, r := range h.runs {
		if r.end > next {
			if r.first > next {
				t.timeRun(run{next, min(r.first, end), h.skippedAt(r.first)})
			}
			t.timeRun(run{max(next, r.first), min(r.end, end), r.at})
			next = min(r.end, end)
		}
	}
	t.timeRun(run{next, end, h.skippedAt(end)})
	for slot, n := range t.failed {
		t.endToEnd[slot].add(endless, n)
		t.own.endToEnd.add(endless, n)
		t.witnessed.endToEnd.add(endless, n)
	}
	if t.broken > 0 {
		commit, wait := t.ledger.entries[t.firstBroken.first].commit, "never"
		if t.firstBroken.at != endless {
			wait = "at " + seconds(t.firstBroken.at)
		}
		t.found.addMany(ruleInTime, commit, t.broken, "index %d was committed at %s, and %s delivered it %s", t.firstBroken.first, seconds(commit), m.Name, wait)
	}
	return Receiver{m.Name, t.scenario.Regions[m.Region].Name, t.own.endToEnd.waits(), inUnits(catchUp, time.Second)}
}

func (t *pairTimer) timeRun(r run) {
	for index := r.first; index < r.end; index++ {
		e := &t.ledger.entries[index]
		if e.commit < t.current.from || e.commit >= t.current.to {
			t.current = t.owed.first(e.commit)
		}
		if e.commit < t.current.from || e.commit+promise > t.current.to {
			continue
		}
		wait := r.at - e.commit
		if wait > promise && t.firstLate == (run{}) {
			t.firstLate = run{index, index + 1, r.at}
		}
		if e.slot < 0 {
			if wait > promise {
				t.lateInWarmup++
			}
			continue
		}
		if len(t.stalled) > 0 {
			t.timeWitnessed(e, r.at)
		}
		bucket := bucketOf(wait)
		t.delivery[e.slot].count(bucket, wait, 1)
		t.own.delivery.count(bucket, wait, 1)
		if wait > promise {
			t.noteLate(index, e.commit, r.at)
		}
		if e.timed {
			wait = r.at - e.due
			bucket = bucketOf(wait)
			t.endToEnd[e.slot].count(bucket, wait, 1)
			t.own.endToEnd.count(bucket, wait, 1)
		}
	}
}

func (t *pairTimer) noteLate(index uint64, commit, delivered time.Duration) {
	t.late++
	if t.timeline.tuned.touch(commit-tuneGrace, commit+promise) {
		return
	}
	if t.broken++; t.broken == 1 {
		t.firstBroken = run{index, index + 1, delivered}
	}
}
