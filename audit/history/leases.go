package history

import (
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
	Holder  string
	Token   uint64
	Expires Time
}

// LeaseOp is one call about a lease, which was not refused.
type LeaseOp struct {
	// Command is the number of its Attempt.
	Command      uint64
	Kind         LeaseCall
	Name, Holder string
	Token        uint64
	TTL          time.Duration
	Call, Return Time
	// Answered is false if the caller gave up. Otherwise OK says whether the call succeeded.
	Answered, OK bool
	// Told is the lease that the caller was given, or that stood in its way.
	Told Grant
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
	if g.Expires <= op.stamp {
		g = Grant{}
	}
	switch {
	case op.Kind == Acquire && g == Grant{}:
		return Grant{op.Holder, op.index, op.stamp + op.TTL}, true
	case op.Kind == Acquire || op.Token != g.Token:
		return g, false
	case op.Kind == Renew:
		return Grant{g.Holder, g.Token, op.stamp + op.TTL}, true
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

func (c *checker) checkLeases() {
	byName, open := map[string][]porcupine.Operation{}, map[uint64]bool{}
	for _, op := range c.Leases {
		cmd := c.commands[op.Command]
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
		byName[op.Name] = append(byName[op.Name], porcupine.Operation{Input: leaseStep{op, d.Index, d.Stamp}, Call: int64(op.Call), Return: int64(op.Return)})
		c.LeaseOps++
		if op.OK && op.Kind == Acquire {
			open[op.Told.Token] = true
		} else if op.OK && op.Kind == Release {
			delete(open, op.Token)
		}
	}
	c.Unreleased = len(open)
	for name, ops := range byName {
		if result := porcupine.CheckOperationsTimeout(leaseModel, ops, lockSearchLimit); result != porcupine.Ok {
			c.breach(Leases, "Porcupine calls the %d calls about lease %s %s", len(ops), name, result)
		}
	}
}
