package history

import "slices"

// ConditionWindow is over how many commands the cores remember keys.
const ConditionWindow = 262144

// Group is commands that were submitted together. Each has Attempts of its own.
type Group struct {
	Commands []uint64
	// Since is the condition, if there is one: no command after that Lookup has one of its keys.
	Since *Lookup
}

// Reason is why a condition has failed. A repeat may get none.
type Reason string

// The reasons.
const (
	Changed      Reason = "changed"
	TooOld       Reason = "too old"
	OtherHistory Reason = "other history"
)

// Rejection is what a loser was told.
type Rejection struct {
	Reason Reason
	// Index is that of a change, or 0.
	Index uint64
}

// gatherGroups needs the origins.
func (c *checker) gatherGroups() {
	for i, g := range c.Groups {
		for _, number := range g.Commands {
			if cmd := c.commands[number]; cmd != nil {
				cmd.group = &c.Groups[i]
				if cmd.mayHaveLost() && cmd.name == (Name{}) {
					c.unnamedLosers = append(c.unnamedLosers, cmd)
				}
			}
		}
	}
	for _, index := range c.indexes {
		if cmd := c.at[index]; cmd != nil && cmd.first.Key != "" {
			c.changes[cmd.first.Key] = append(c.changes[cmd.first.Key], index)
		}
	}
}

func (cmd *command) conditional() bool { return cmd.group != nil && cmd.group.Since != nil }

func (cmd *command) mayHaveLost() bool { return cmd.conditional() && cmd.possible && cmd.index == 0 }

// usedByLosers reports whether a loser may have used each number that an index skips. If a node
// chose the numbers, a loser whose answer was lost has none that the record knows.
func (c *checker) usedByLosers(index, after uint64) bool {
	d, next := c.order[index], c.at[index]
	for seq := after + 1; seq < d.Name.Seq; seq++ {
		loser := c.named[Name{d.Name.Client, seq}]
		if loser == nil && next != nil && next.first.Nameless {
			if i := slices.IndexFunc(c.unnamedLosers, func(cmd *command) bool { return cmd.first.Call <= d.At }); i >= 0 {
				c.unnamedLosers = slices.Delete(c.unnamedLosers, i, i+1)
				continue
			}
		}
		if loser == nil || !loser.mayHaveLost() {
			return false
		}
		loser.lostBefore = index
		c.Gaps++
	}
	return true
}

// firstChange returns the first index, from a Lookup's position on, that has one of its keys, or 0.
func (c *checker) firstChange(since *Lookup) (first uint64) {
	for _, key := range since.Keys {
		changes := c.changes[key]
		if i, _ := slices.BinarySearch(changes, since.Next); i < len(changes) && (first == 0 || changes[i] < first) {
			first = changes[i]
		}
	}
	return first
}

// checkGroups holds each group, and each verdict on it, against the order.
func (c *checker) checkGroups() {
	for _, g := range c.Groups {
		c.checkWhole(g)
		first := c.commands[g.Commands[0]]
		switch {
		case g.Since == nil || first == nil:
		case first.index != 0:
			c.Won++
			change := c.firstChange(g.Since)
			if g.Since.Undone || g.Since.Next > first.index || change != 0 && change < first.index {
				c.breach(TrueWinner, "index %d won with the keys %q since %d (undone: %v); their first change is at %d",
					first.index, g.Since.Keys, g.Since.Next, g.Since.Undone, change)
			}
		case first.lostBefore != 0 && !first.rejected:
			c.checkLoser(Attempt{Name: first.name, Return: c.order[first.lostBefore].At}, first)
		}
	}
	for _, a := range c.Attempts {
		cmd := c.commands[a.Command]
		switch {
		case a.Outcome != Rejected:
		case !cmd.conditional():
			c.breach(TrueLoser, "%v had no condition, and was rejected at %s", a.Name, clock(a.Return))
		case cmd.group.Commands[0] == a.Command:
			c.Rejections[a.Rejection.Reason]++
			if cmd.group.Since.Undone {
				c.UndoneLosers++
			}
			c.checkLoser(a, cmd)
		}
	}
	c.checkGroupEnds()
}

// checkWhole lets the order end within a group, since readers stop at a command.
func (c *checker) checkWhole(g Group) {
	var indexes []uint64
	for _, number := range g.Commands {
		if cmd := c.commands[number]; cmd != nil {
			indexes = append(indexes, cmd.index)
		}
	}
	for i, index := range indexes {
		want := uint64(0)
		if indexes[0] != 0 {
			want = indexes[0] + uint64(i)
		}
		if _, read := c.order[want]; index != want && (index != 0 || read) && (want != 0 || !c.CutShort) {
			c.breach(WholeGroup, "the commands of a group are at %d (0 is nowhere)", indexes)
			return
		}
	}
}

// checkLoser looks for the cause of a rejection.
func (c *checker) checkLoser(a Attempt, cmd *command) {
	since := cmd.group.Since
	// inTime is whether an index may have come before the loser.
	inTime := func(index uint64) bool {
		other := c.at[index]
		return other != nil && other.first.Call <= a.Return && (cmd.lostBefore == 0 || index < cmd.lostBefore)
	}
	changed := inTime(c.firstChange(since))
	if told := a.Rejection.Index; told != 0 {
		changed = told >= since.Next && inTime(told) && slices.Contains(since.Keys, c.at[told].first.Key)
	}
	// The proof of a position takes the command before it.
	foreign := since.Undone || c.trimAsked(since.Next, a.Return) || c.aged(since.Next-1, a.Return)
	unproved := foreign || c.wasRenamed(since.Next-1, a.Return)
	old := inTime(since.Next + ConditionWindow - 1)
	caused := map[Reason]bool{Changed: changed, TooOld: old || foreign, OtherHistory: unproved, "": changed || old || unproved}
	if !caused[a.Rejection.Reason] && !c.CutShort {
		c.breach(TrueLoser, "%v was rejected by %s as %+v, with the keys %q since %d; their first change is at %d",
			a.Name, clock(a.Return), a.Rejection, since.Keys, since.Next, c.firstChange(since))
	}
}

// groupEnd returns the last index of the group of several that an index is in, or 0.
func (c *checker) groupEnd(index uint64) uint64 {
	cmd := c.at[index]
	if cmd == nil || cmd.group == nil || len(cmd.group.Commands) == 1 {
		return 0
	}
	return index + uint64(len(cmd.group.Commands)-1-slices.Index(cmd.group.Commands, cmd.first.Command))
}

// checkGroupEnds leaves what a restore has kept to the record before it.
func (c *checker) checkGroupEnds() {
	told := func(reader string, deliveries []Delivery) {
		for _, d := range deliveries {
			if end := c.groupEnd(d.Index); d.GroupEnd != end && d.Index > c.Kept && c.at[d.Index] != nil {
				c.breach(WholeGroup, "%s is told that the group of index %d ends at %d, in place of %d", reader, d.Index, d.GroupEnd, end)
			}
		}
	}
	endsAt := func(what string, index uint64) {
		if end := c.groupEnd(index); end > index {
			c.breach(WholePage, "%s ends at index %d, and its group at %d", what, index, end)
		} else if end == index && end > 0 {
			c.PagedGroups++
		}
	}
	for _, r := range c.Readings {
		told(r.Reader, r.Deliveries)
	}
	for _, s := range c.Selections {
		told(s.Reader, s.Deliveries)
	}
	for index, reader := range c.PageEnds {
		endsAt(reader, index)
	}
	for _, l := range c.Lookups {
		endsAt("the view of "+l.Node, l.Next-1)
	}
	for _, b := range c.History.Backups {
		endsAt("the backup of "+b.Core, b.Last)
	}
}
