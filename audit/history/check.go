package history

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

const never = Time(math.MaxInt64)

// command gathers the attempts at one command.
type command struct {
	first Attempt
	name  Name
	// possible is whether any attempt was not refused.
	possible bool
	// index is where it was delivered, or 0.
	index uint64
	// known is when it was first acknowledged or delivered.
	acknowledged, known Time
	group               *Group
	// rejected is whether any attempt was, and lostBefore the index that skipped its number, or 0.
	rejected   bool
	lostBefore uint64
}

type checker struct {
	*History
	Report
	// order holds the first delivery of each index, and indexes its keys in order.
	order    map[uint64]Delivery
	indexes  []uint64
	commands map[uint64]*command
	named    map[Name]*command
	at       map[uint64]*command
	// firstUnread is the least index that is unread, if any is.
	firstUnread uint64
	// changes has each key's indexes, in order.
	changes map[string][]uint64
	// unnamedLosers may have used numbers that nobody was told, and that no gap has claimed.
	unnamedLosers []*command
}

// Check compares a record with the promises. It holds deliveries to their time
// limit only if timed is set, since that also measures the machine.
func Check(h *History, timed bool) *Report { return &check(h, timed).Report }

func check(h *History, timed bool) *checker {
	c := &checker{
		History: h,
		Report:  Report{Neighbors: h.MostNeighbors, Stall: h.LongestStall, Forged: h.Lies, Conflicting: h.Conflicts, Broken: map[Promise]Breach{}, Outcomes: map[Outcome]int{}, Faults: map[string]int{}, Late: map[Time]map[string]Time{}, Rejections: map[Reason]int{}},
		order:   map[uint64]Delivery{}, commands: map[uint64]*command{}, named: map[Name]*command{}, at: map[uint64]*command{},
		changes: map[string][]uint64{},
	}
	for _, trouble := range h.Troubles {
		c.breach(Recovers, "%s", trouble)
	}
	c.checkReadings()
	c.gatherCommands()
	c.checkOrigins()
	c.gatherGroups()
	c.checkUnread()
	c.checkTrims()
	c.checkAnswers()
	c.checkSequence()
	c.checkGroups()
	c.checkLookups()
	c.checkRegions()
	c.checkMinorities()
	c.checkDeaf()
	c.checkReturns()
	c.checkBackups()
	c.checkSnapshots()
	c.checkKeys()
	c.checkLocks()
	c.checkIndexReads()
	c.checkAwaits()
	c.checkLeases()
	c.checkSpells()
	c.checkRenamings()
	c.checkTimes()
	c.checkTiming(timed)
	return c
}

// checkReadings builds the one order, from all readers alike.
func (c *checker) checkReadings() {
	for _, r := range c.Readings {
		next := r.From
		for _, d := range r.Deliveries {
			c.Deliveries++
			if d.Index != next {
				c.breach(NoGaps, "%s got index %d in place of %d at %s", r.Reader, d.Index, next, clock(d.At))
			}
			next = d.Index + 1
			first, seen := c.order[d.Index]
			if seen && (first.Name != d.Name || first.Content != d.Content) {
				c.breach(OneOrder, "index %d is %v at %s for %s, and %v at %s for another", d.Index, d.Name, clock(d.At), r.Reader, first.Name, clock(first.At))
			} else if !seen || d.At < first.At {
				c.order[d.Index] = d
			}
		}
	}
	c.indexes = slices.Sorted(maps.Keys(c.order))
	c.Commands = len(c.indexes)
	previous := uint64(0)
	for _, index := range c.indexes {
		if index != previous+1 && !c.unread(previous+1) {
			c.breach(NoGaps, "in the order, %d follows %d", index, previous)
		}
		previous = index
	}
}

// checkTrims looks for the request or the age behind each "trimmed" error.
func (c *checker) checkTrims() {
	for _, r := range c.Readings {
		if r.Oldest == 0 {
			continue
		}
		c.Trimmed++
		if next := r.From + uint64(len(r.Deliveries)); !c.trimAsked(r.Oldest, r.End) && !c.aged(r.Oldest-1, r.End) || r.Oldest <= next {
			c.breach(HonestTrim, "%s wanted %d at %s, and was told that the oldest is %d", r.Reader, next, clock(r.End), r.Oldest)
		}
	}
}

// trimAsked reports that by some time a trim covered all before an index.
func (c *checker) trimAsked(before uint64, at Time) bool {
	return slices.ContainsFunc(c.Trims, func(t Trim) bool {
		return t.Call <= at && t.Before >= before && (t.Undone == 0 || at <= t.Undone) && (!t.Guarded || c.snapshotAllows(t, before, at))
	})
}

// aged reports that by some time the command at an index had first been sent longer ago than the retention, or may have.
func (c *checker) aged(index uint64, at Time) bool {
	cmd := c.at[index]
	return c.RetainAge > 0 && (cmd != nil && cmd.first.Call <= at-c.RetainAge || c.unread(index))
}

func (c *checker) gatherCommands() {
	for _, a := range c.Attempts {
		c.Outcomes[a.Outcome]++
		cmd := c.commands[a.Command]
		if cmd == nil {
			cmd = &command{first: a, acknowledged: never, known: never}
			c.commands[a.Command] = cmd
		}
		if a.Call < cmd.first.Call {
			cmd.first = a
		}
		if a.Outcome == Committed {
			cmd.acknowledged = min(cmd.acknowledged, a.Return)
			cmd.known = cmd.acknowledged
		}
		cmd.rejected = cmd.rejected || a.Outcome == Rejected
		if !slices.Contains([]Outcome{Committed, Rejected, Unknown, Expired}, a.Outcome) {
			continue
		}
		cmd.possible = true
		if a.Name == (Name{}) {
			continue
		}
		if other := c.named[a.Name]; other != nil && other != cmd || cmd.name != (Name{}) && cmd.name != a.Name {
			c.breach(SafeRetry, "the name %v and command %d do not belong to each other alone", a.Name, a.Command)
		}
		cmd.name, c.named[a.Name] = a.Name, cmd
	}
}

// checkOrigins finds the submit behind each index. A command without a name is
// known by its bytes.
func (c *checker) checkOrigins() {
	byContent := map[Content]*command{}
	for _, cmd := range c.commands {
		byContent[cmd.first.Content] = cmd
	}
	for _, index := range c.indexes {
		d := c.order[index]
		cmd := c.named[d.Name]
		if cmd == nil || cmd.first.Content != d.Content {
			cmd = byContent[d.Content]
		}
		switch {
		case cmd == nil:
			c.breach(NotInvented, "nobody submitted index %d, %v of %d bytes", index, d.Name, d.Content.Size)
		case !cmd.possible:
			c.breach(RefusedGone, "index %d, %v, was %s at %s", index, d.Name, cmd.first.Outcome, clock(cmd.first.Return))
		case cmd.rejected:
			c.breach(LoserGone, "index %d, %v, was rejected", index, d.Name)
		case cmd.index != 0:
			c.breach(AtMostOnce, "%v is at %d and at %d", d.Name, cmd.index, index)
		case cmd.name != (Name{}) && cmd.name != d.Name:
			c.breach(NotInvented, "index %d was submitted as %v and delivered as %v", index, cmd.name, d.Name)
		default:
			cmd.index, cmd.known, c.at[index] = index, min(cmd.known, d.At), cmd
		}
	}
}

// checkAnswers compares what each submit was told with the order.
func (c *checker) checkAnswers() {
	for _, a := range c.Attempts {
		cmd := c.commands[a.Command]
		if a.Content.Size > MaxCommandBytes && a.Outcome != Refused && a.Outcome != Lost {
			c.breach(SizeLimit, "%d bytes ended %s", a.Content.Size, a.Outcome)
		}
		switch a.Outcome {
		case Committed:
			promise := NeverLost
			if a.Call != cmd.first.Call {
				c.Retries++
				promise = SafeRetry
			}
			if (a.Index != cmd.index || a.Index == 0) && !c.unconfirmed(a) {
				c.breach(promise, "%v was acknowledged with %d at %s, but is at %d (0 is nowhere)", a.Name, a.Index, clock(a.Return), cmd.index)
			}
		case Expired:
			if !c.mayHaveExpired(a, cmd) {
				c.breach(SafeRetry, "%s called %v expired at %s, within the window", a.Core, a.Name, clock(a.Return))
			}
		case Early:
			before := c.named[Name{a.Name.Client, a.Name.Seq - 1}]
			if a.Name.Seq == 1 || before != nil && before.known < a.Call {
				c.breach(SafeRetry, "%s called %v early at %s, though its turn had come", a.Core, a.Name, clock(a.Return))
			}
		case Forgotten:
			if cmd.first.Call >= c.RestoredAt && (c.CrowdedAt == 0 || a.Return < c.CrowdedAt) {
				c.breach(SafeRetry, "%s had forgotten client %d at %s", a.Core, a.Name.Client, clock(a.Return))
			}
		case Refused, Rejected, Unknown, Lost:
		}
	}
}

// mayHaveExpired reports whether a command is in the order, and had left the retry window or the log by an attempt's end.
func (c *checker) mayHaveExpired(a Attempt, cmd *command) bool {
	later := c.named[Name{a.Name.Client, a.Name.Seq + RetryWindow}]
	pushedOut := later != nil && later.first.Call <= a.Return
	trimmed := c.trimAsked(cmd.index+1, a.Return) || c.aged(cmd.index, a.Return)
	if cmd.mayHaveLost() { // Its place in the log is unknown, but for being after its position.
		since := cmd.group.Since
		return pushedOut || since.Undone || c.trimAsked(since.Next, a.Return) || c.RetainAge > 0 && cmd.first.Call <= a.Return-c.RetainAge || c.CutShort
	}
	return cmd.index != 0 && (pushedOut || trimmed) || c.mayBeUnread(cmd)
}

// checkSequence checks the order against each client's, and against real time.
func (c *checker) checkSequence() {
	last := map[uint64]uint64{}
	latest := &command{} // of those so far, the one submitted last
	for _, index := range c.indexes {
		name, cmd := c.order[index].Name, c.at[index]
		// The record before a restore has checked the gaps in what that kept.
		if name.Seq <= last[name.Client] || index > c.Kept && index < c.firstUnread && !c.usedByLosers(index, last[name.Client]) {
			c.breach(ClientOrder, "index %d is %v, after seq %d", index, name, last[name.Client])
		}
		last[name.Client] = name.Seq
		if cmd == nil {
			continue
		}
		// Only the Go client numbers commands for its caller.
		before := c.named[Name{name.Client, name.Seq - 1}]
		if before != nil && cmd.first.Core == "" && before.first.Command > cmd.first.Command {
			c.breach(ClientOrder, "%v was submitted before %v", name, before.name)
		}
		if cmd.known < latest.first.Call {
			c.breach(Fencing, "index %d was known at %s, and %d was submitted at %s", index, clock(cmd.known), latest.index, clock(latest.first.Call))
		}
		latest = slices.MaxFunc([]*command{latest, cmd}, func(a, b *command) int { return cmp.Compare(a.first.Call, b.first.Call) })
	}
}
