package history

import (
	"time"

	"github.com/anishathalye/porcupine"
)

// searchLimit bounds Porcupine's search. Running out of it is a failure too.
const searchLimit = 2 * time.Minute

// LockOp is one call of a lock service, in which each holder submits its calls
// and reads the answer from its own replica of the state.
type LockOp struct {
	Lock, Holder int
	// Release is false for an attempt to take the lock.
	Release      bool
	Call, Return Time
	// Look is set for a read after a read index. OK then says that the lock was held, by Holder.
	Look bool
	// Answered is false if the run ended first.
	Answered bool
	OK       bool
	// Token is the acknowledged index, with which a holder fences.
	Token uint64
}

type lockState struct {
	held   bool
	holder int
	token  uint64
}

var lockModel = porcupine.Model{
	Init: func() any { return lockState{} },
	Step: func(state, input, _ any) (bool, any) {
		s, op := state.(lockState), input.(LockOp)
		if op.Look {
			return op.OK == s.held && (!s.held || op.Holder == s.holder), s
		}
		ok := !s.held
		if op.Release {
			ok = s.held && s.holder == op.Holder
		}
		legal := !op.Answered || op.OK == ok && (!ok || op.Token > s.token)
		if ok {
			s = lockState{!op.Release, op.Holder, max(s.token, op.Token)}
		}
		return legal, s
	},
}

func (c *checker) checkLocks() {
	byLock := map[int][]porcupine.Operation{}
	for _, op := range c.Locks {
		if op.Look {
			c.Looks++
		} else {
			c.LockOps++
		}
		if !op.Answered {
			op.Return = never
		}
		byLock[op.Lock] = append(byLock[op.Lock], porcupine.Operation{ClientId: op.Holder, Input: op, Call: int64(op.Call), Return: int64(op.Return)})
	}
	for lock, ops := range byLock {
		if result := porcupine.CheckOperationsTimeout(lockModel, ops, searchLimit); result != porcupine.Ok {
			c.breach(Locks, "Porcupine calls the %d calls of lock %d %s", len(ops), lock, result)
		}
	}
}
