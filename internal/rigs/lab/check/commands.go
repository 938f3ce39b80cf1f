package check

import (
	"cmp"
	"slices"
	"time"
)

// inFlight is how long what was sent before a cut may still arrive.
const inFlight = 500 * time.Millisecond

// timeCommands marks the timed commands, and counts their waits.
func (c *checker) timeCommands() {
	l, detail := c.ledger, &c.result.Detail
	for i := range l.entries {
		l.entries[i].slot = int32(c.axis.slot(min(l.entries[i].due, c.scenario.Duration)))
	}
	inDuration := 0
	for _, cl := range c.clients {
		for n := range cl.commands {
			cmd := &cl.commands[n]
			c.checkAnswer(cl, n)
			if step, ok := c.axis.stepOf(cmd.due); ok {
				detail.Series[step].OfferedPerS++
			}
			if step, ok := c.axis.stepOf(cmd.answered); ok && cmd.outcome == Committed && cmd.answered < c.scenario.Duration {
				detail.Series[step].CommittedPerS++
				inDuration++
			}
			if cmd.timed = cmd.due >= 0 && c.timeline.able[cl.ID].cover(cmd.due, cmd.due+promise); !cmd.timed {
				continue
			}
			detail.TimedCommands++
			slot, wait := c.axis.slot(cmd.due), cmd.answered-cmd.due
			if cmd.outcome != Committed {
				wait = endless
				c.failed[slot]++
			} else if cmd.index < l.end() {
				l.entries[cmd.index].timed = true
			}
			c.commit[slot].add(wait, 1)
			c.regions[cl.Region].commit.add(wait, 1)
		}
	}
	c.result.CommittedPerS = ratio(float64(inDuration), c.scenario.Duration.Seconds())
}

func (c *checker) checkAnswer(cl *client, n int) {
	cmd := cl.commands[n]
	slack := inFlight + 2*c.records.doubt
	outvoted := c.timeline.outvoted[cl.ID]
	if outvoted.cover(cmd.due-slack, cmd.due+slack) {
		c.result.Detail.MinorityCommands++
	}
	switch {
	case cmd.outcome == Unknown:
		c.found.add(ruleAnswered, cmd.due, "%s got no answer", cl.describe(n))
	case cmd.outcome == Committed && outvoted.cover(cmd.due-slack, cmd.answered+slack):
		c.found.add(ruleMinority, cmd.answered, "%s was acknowledged at %s with index %d, while the client could reach only a minority",
			cl.describe(n), seconds(cmd.answered), cmd.index)
	}
}

// checkSyncs follows the marked commands to the cores' disks.
func (c *checker) checkSyncs() error {
	if c.result.Control {
		return nil // nothing is stored
	}
	var cores []*syncs
	var times histogram
	timeSync := func(at, took time.Duration) {
		if at >= 0 && at < c.scenario.Duration {
			times.add(took, 1)
		}
	}
	for _, sources := range c.records.files[diskFile][:c.scenario.Regions.Cores()] {
		core := newSyncs()
		for _, src := range sources {
			s, err := src.open()
			if err != nil {
				return err
			}
			core.read(s, timeSync)
		}
		cores = append(cores, core)
	}
	c.result.Detail.SyncMs = times.waits()
	for _, cl := range c.clients {
		for n, cmd := range cl.commands {
			if !cmd.marked || cmd.outcome != Committed {
				continue
			}
			synced := 0
			for _, core := range cores {
				if at, ok := core.first[markToken(cl.ID, uint64(n))]; ok && at <= cmd.answered+cl.doubt {
					synced++
				}
			}
			if c.result.Detail.SyncChecks++; synced <= len(cores)/2 {
				c.found.add(ruleDurable, cmd.answered, "%s was acknowledged at %s with index %d, when %d of %d cores had synced it",
					cl.describe(n), seconds(cmd.answered), cmd.index, synced, len(cores))
			}
		}
	}
	return nil
}

// findGaps measures each stretch with timed commands waiting and no
// acknowledgment to any client.
func (c *checker) findGaps() {
	acks := make([]time.Duration, 0, c.result.Committed)
	var waiting []span
	for _, cl := range c.clients {
		var own spans
		for _, cmd := range cl.commands {
			if cmd.outcome == Committed {
				acks = append(acks, cmd.answered)
			}
			if cmd.timed {
				own.join(span{cmd.due, cmd.answered})
			}
		}
		waiting = append(waiting, own...)
	}
	slices.Sort(acks)
	slices.SortFunc(waiting, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	var busy spans
	for _, s := range waiting {
		busy.join(s)
	}
	for _, s := range busy {
		for from := s.from; from < s.to; {
			for len(acks) > 0 && acks[0] <= from {
				acks = acks[1:]
			}
			to := s.to
			if len(acks) > 0 {
				to = min(to, acks[0])
			}
			c.noteGap(from, to)
			from = to
		}
	}
}

func (c *checker) noteGap(from, to time.Duration) {
	ms := inUnits(to-from, time.Millisecond)
	c.result.MaxCommitGapMs = max(c.result.MaxCommitGapMs, ms)
	if step, ok := c.axis.stepOf(from); ok {
		point := &c.result.Detail.Series[step]
		point.CommitGapMs = max(point.CommitGapMs, ms)
	}
}

// join adds a span that starts no earlier than the last.
func (s *spans) join(next span) {
	if last := len(*s) - 1; last >= 0 && next.from <= (*s)[last].to {
		(*s)[last].to = max((*s)[last].to, next.to)
		return
	}
	*s = append(*s, next)
}
