package history

import (
	"maps"
	"path"
	"slices"

	"github.com/anishathalye/porcupine"
)

// Lookup is an answer of Get or List. Its keys are of one region: they differ only after their last slash.
type Lookup struct {
	Node         string
	Keys         []string
	Local        bool
	Call, Return Time
	// Next is the index of its position, and Undone says that a restore has undone the command before that.
	Next   uint64
	Undone bool
	Found  map[string]Delivery
}

// latestBefore returns the index of a key's latest command before a position. It is 0 if there is none, or that has no data.
func (c *checker) latestBefore(key string, next uint64) uint64 {
	changes := c.changes[key]
	i, _ := slices.BinarySearch(changes, next)
	if i == 0 || c.order[changes[i-1]].Content.Size == 0 {
		return 0
	}
	return changes[i-1]
}

// checkLookups holds each answer against the order at its position. That the position is current is checked as a read index is.
func (c *checker) checkLookups() {
	for _, l := range c.Lookups {
		if c.Gets++; l.Next > c.firstUnread {
			continue
		}
		if cmd := c.at[l.Next-1]; l.Next != 1 && (cmd == nil || cmd.first.Call > l.Return) {
			c.breach(TrueLatest, "%s gave the position %d at %s, before the order had got there", l.Node, l.Next, clock(l.Return))
		}
		found := 0
		for _, key := range l.Keys {
			got, has := l.Found[key]
			if has {
				found++
			}
			want := c.order[c.latestBefore(key, l.Next)]
			if want.LeaseStamp == 0 { // Its first reader was not told.
				got.LeaseStamp = 0
			}
			if got.At = want.At; got != want {
				c.breach(TrueLatest, "%s gave %+v for %q before index %d at %s, in place of %+v", l.Node, got, key, l.Next, clock(l.Return), want)
			}
		}
		if found < len(l.Found) {
			c.breach(TrueLatest, "%s was asked for %q at %s, and gave %q", l.Node, l.Keys, clock(l.Call), slices.Sorted(maps.Keys(l.Found)))
		}
	}
}

// region is the model's state: each key's index, or none after a delete, and the index of the last write.
type region struct {
	values map[string]uint64
	last   uint64
}

// regionOp is a current read, a write, a winner or a loser.
type regionOp struct {
	// seen is what a read gave, or what the condition stands on.
	seen *Lookup
	lost bool
	// writes has 0 for a delete. after is the index of the write before, and index its own: writes
	// must take effect in the stream's order, which also keeps the search short.
	writes       map[string]uint64
	after, index uint64
}

func (r region) step(op regionOp) (bool, region) {
	if op.seen != nil {
		differs := slices.ContainsFunc(op.seen.Keys, func(key string) bool { return r.values[key] != op.seen.Found[key].Index })
		if op.lost { // A key that had no command may have been written and deleted again.
			return differs || len(op.seen.Found) < len(op.seen.Keys), r
		}
		if differs {
			return false, r
		}
	}
	if op.writes == nil {
		return true, r
	}
	next := region{maps.Clone(r.values), op.index}
	maps.Copy(next.values, op.writes)
	return op.after == r.last, next
}

// checkRegions has Porcupine find one moment for each call on the keys that were looked up.
func (c *checker) checkRegions() {
	if c.CutShort {
		return
	}
	ops := map[string][]porcupine.Operation{}
	add := func(key string, op regionOp, call, ret Time) {
		ops[path.Dir(key)] = append(ops[path.Dir(key)], porcupine.Operation{Input: op, Call: int64(call), Return: int64(ret)})
	}
	for _, l := range c.Lookups {
		if !l.Local {
			add(l.Keys[0], regionOp{seen: &l}, l.Call, l.Return)
		}
	}
	for _, a := range c.Attempts {
		if cmd := c.commands[a.Command]; a.Rejection.Reason == Changed && cmd.conditional() && cmd.group.Commands[0] == a.Command {
			add(a.Key, regionOp{seen: cmd.group.Since, lost: true}, cmd.first.Call, a.Return)
		}
	}
	for name := range ops {
		start := region{values: map[string]uint64{}}
		var indexes []uint64
		for key, changes := range c.changes {
			if path.Dir(key) == name {
				start.values[key], indexes = c.latestBefore(key, c.Kept+1), append(indexes, changes...)
			}
		}
		all := slices.Concat(ops[name], c.writesAt(indexes))
		model := porcupine.Model{
			Init:  func() any { return start },
			Step:  func(state, op, _ any) (bool, any) { return state.(region).step(op.(regionOp)) },
			Equal: func(a, b any) bool { return a.(region).last == b.(region).last },
		}
		c.RegionOps += len(all)
		if result := porcupine.CheckOperationsTimeout(model, all, searchLimit); result != porcupine.Ok {
			c.breach(Conditions, "Porcupine calls the %d calls on %s %s", len(all), name, result)
		}
	}
}

// writesAt makes one operation of each group at some indexes. It ends when it was first acknowledged or delivered.
func (c *checker) writesAt(indexes []uint64) (ops []porcupine.Operation) {
	slices.Sort(indexes)
	var op regionOp
	var group *Group
	for _, index := range indexes {
		if index <= c.Kept {
			continue
		}
		cmd := c.at[index]
		if cmd.group == nil || cmd.group != group {
			op, group = regionOp{writes: map[string]uint64{}, after: op.index, index: index}, cmd.group
			if group != nil {
				op.seen = group.Since
			}
			ops = append(ops, porcupine.Operation{Input: op, Call: int64(cmd.first.Call), Return: int64(cmd.known)})
		}
		op.writes[cmd.first.Key] = c.latestBefore(cmd.first.Key, index+1)
	}
	return ops
}
