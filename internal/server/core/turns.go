package core

// The machine runs in turns, one at a time. A goroutine that has read a message takes the turn
// itself, since waking another thread for it costs several times what the turn does. If a turn
// is under way, the message waits for the next, which takes in all that has arrived. So the more
// there is to do, the fewer messages and syncs each piece of it costs.

import (
	"context"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
)

type turns struct {
	// owed has agree take a turn.
	owed wake.Signal

	mu sync.Mutex // is held for a turn, and guards the fields below
	// timer wakes agree at wakeAt. It is nil before the first turn and after the last.
	timer  *time.Timer
	wakeAt time.Duration
	// held says that agree left entries waiting in the intake, and does not wake for more.
	held    bool
	arrived []received
}

// agree takes the turns that no reader does.
func (c *Core) agree(ctx context.Context) {
	t, timer := &c.turns, time.NewTimer(0)
	t.setTimer(timer)
	defer t.setTimer(nil)
	for ready := c.intake.Ready(); ; {
		synced := 0
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-ready:
		case <-t.owed:
		case synced = <-c.synced:
		}
		t.mu.Lock()
		t.held = c.takeTurn(synced)
		ready = c.intake.Ready()
		if t.held {
			ready = nil
		}
		t.mu.Unlock()
	}
}

func (t *turns) setTimer(timer *time.Timer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timer = timer
}

// offerTurn takes a turn on the caller's goroutine, or else has one follow that which is under way.
func (c *Core) offerTurn() {
	t := &c.turns
	if !t.mu.TryLock() {
		t.owed.Raise()
		return
	}
	defer t.mu.Unlock()
	held := c.takeTurn(0)
	if t.held && !held {
		t.owed.Raise()
	}
}

// takeTurn needs turns.mu. held says that entries are left waiting in the intake.
func (c *Core) takeTurn(synced int) (held bool) {
	t := &c.turns
	if t.timer == nil || c.ctx.Err() != nil {
		return false
	}
	for range len(c.inbox) {
		t.arrived = append(t.arrived, <-c.inbox)
	}
	effects, held := c.turn(t.arrived, synced)
	c.carryOut(effects)
	clear(t.arrived)
	t.arrived = t.arrived[:0]
	// Moving a timer wakes a thread too. One that fires early costs less than moving it at every turn.
	now := c.now()
	if t.wakeAt <= now || effects.WakeAt < t.wakeAt {
		t.wakeAt = effects.WakeAt
		t.timer.Reset(t.wakeAt - now)
	}
	return held
}
