package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// LeaseCall is a kind of call about a lease.
type LeaseCall string

// The calls.
const (
	Acquire LeaseCall = "acquire"
	Renew   LeaseCall = "renew"
	Release LeaseCall = "release"
)

// Grant is a lease. The zero Grant is none.
type Grant struct {
	Holder string
	// Index is that of the command that granted it.
	Index uint64
	// Deadline is its end, in lease time.
	Deadline Time
}

// LeaseOp is one call about a lease, which was not refused.
type LeaseOp struct {
	// Command is the number of its Attempt.
	Command      uint64
	Kind         LeaseCall
	Name, Holder string
	// Index names the Grant to renew or release.
	Index        uint64
	TTL          time.Duration
	Call, Return Time
	// Answered is false if the caller gave up. Otherwise OK says whether the call succeeded.
	Answered, OK bool
	// Told is the lease that the caller was given, or that stood in its way.
	Told Grant
	// Fence is its token.
	Fence uint64
}

// leaseStep is a call, with the place and the time that readers saw it have.
type leaseStep struct {
	LeaseOp
	index uint64
	stamp Time
}

type leaseState struct {
	Grant
	index uint64 // of the last call
}

// after returns what a call makes of a lease, and whether it succeeds.
func (op leaseStep) after(g Grant) (Grant, bool) {
	if g.Deadline <= op.stamp {
		g = Grant{}
	}
	switch {
	case op.Kind == Acquire && g == Grant{}:
		return Grant{op.Holder, op.index, op.stamp + op.TTL}, true
	case op.Kind == Acquire || op.Index != g.Index:
		return g, false
	case op.Kind == Renew:
		return Grant{g.Holder, g.Index, op.stamp + op.TTL}, true
	default:
		return Grant{}, true
	}
}

var leaseModel = porcupine.Model{
	Init: func() any { return leaseState{} },
	Step: func(state, input, _ any) (bool, any) {
		s, op := state.(leaseState), input.(leaseStep)
		next, ok := op.after(s.Grant)
		told := next
		if !ok && op.Kind != Acquire {
			told = Grant{}
		}
		return op.index > s.index && (!op.Answered || op.OK == ok && op.Told == told), leaseState{next, op.index}
	},
}

// leaseStamps returns each index's lease time, on which all readers that are told it must agree.
func (c *checker) leaseStamps() map[uint64]Time {
	stamps := map[uint64]Time{}
	for _, r := range c.Readings {
		for _, d := range r.Deliveries {
			if first := stamps[d.Index]; first == 0 {
				stamps[d.Index] = d.LeaseStamp
			} else if d.LeaseStamp != 0 && d.LeaseStamp != first {
				c.breach(AgreedTime, "index %d has the lease time %s for %s, and %s for another", d.Index, clock(d.LeaseStamp), r.Reader, clock(first))
			}
		}
	}
	return stamps
}

// checkLeaseTime requires that lease time never falls, and that it counts no more since any
// command than has passed since that was sent. Clocks may be fast by a tenth.
func (c *checker) checkLeaseTime(stamps map[uint64]Time) {
	fastest := func(t Time) Time { return t + t/10 }
	// A lease that was granted at the index tightest would be the first to end early.
	previous, lead, tightest := -never, never, uint64(0)
	for _, index := range c.indexes {
		stamp := stamps[index]
		if stamp == 0 {
			continue
		}
		if stamp < previous {
			c.breach(AgreedTime, "index %d has the lease time %s, after one of %s", index, clock(stamp), clock(previous))
		}
		if stamp-fastest(c.order[index].At) > lead {
			c.breach(AgreedTime, "lease time counts %v from index %d to %d, which is more than had passed", stamp-stamps[tightest], tightest, index)
		}
		if cmd := c.at[index]; cmd != nil && stamp-fastest(cmd.first.Call) < lead {
			lead, tightest = stamp-fastest(cmd.first.Call), index
		}
		previous = stamp
	}
}

func (c *checker) checkLeases() {
	stamps := c.leaseStamps()
	c.checkLeaseTime(stamps)
	byName, open := map[string][]porcupine.Operation{}, map[uint64]bool{}
	for _, op := range c.Leases {
		cmd := c.commands[op.Command]
		if cmd != nil && (c.mayBeUnread(cmd) || cmd.index > c.firstUnread) { // The calls before it are not known.
			continue
		}
		if cmd == nil || cmd.index == 0 {
			if op.Answered {
				c.breach(Leases, "a call to %s %s was answered at %s, and never delivered", op.Kind, op.Name, clock(op.Return))
			}
			continue
		}
		d := c.order[cmd.index]
		if !op.Answered {
			op.Return = d.At
		}
		byName[op.Name] = append(byName[op.Name], porcupine.Operation{Input: leaseStep{op, d.Index, stamps[d.Index]}, Call: int64(op.Call), Return: int64(op.Return)})
		c.LeaseOps++
		if op.OK && op.Kind == Acquire {
			open[op.Told.Index] = true
		} else if op.OK && op.Kind == Release {
			delete(open, op.Index)
		}
	}
	c.Unreleased = len(open)
	c.checkFences()
	for name, ops := range byName {
		if result := porcupine.CheckOperationsTimeout(leaseModel, ops, searchLimit); result != porcupine.Ok {
			c.breach(Leases, "Porcupine calls the %d calls about lease %s %s", len(ops), name, result)
		}
	}
}

// checkFences requires that each grant has one token, which is above those of all earlier grants.
func (c *checker) checkFences() {
	told := slices.DeleteFunc(slices.Clone(c.Leases), func(op LeaseOp) bool { return op.Told == Grant{} })
	slices.SortFunc(told, func(a, b LeaseOp) int { return cmp.Compare(a.Told.Index, b.Told.Index) })
	for i := 1; i < len(told); i++ {
		if a, b := told[i-1], told[i]; cmp.Compare(a.Fence, b.Fence) != cmp.Compare(a.Told.Index, b.Told.Index) {
			c.breach(Leases, "the grant at index %d has token %d, and that at %d has %d", a.Told.Index, a.Fence, b.Told.Index, b.Fence)
		}
	}
}
