package scenario

import (
	"math/rand/v2"
	"time"
)

// Cycle is how a throttled node is stopped: for Stopped in every Of, shifted by
// Phase. The zero value never stops it.
type Cycle struct{ Stopped, Of, Phase time.Duration }

// Throttle returns the cycle in force on id. Its phase depends only on the seed
// and on id.
func (w *World) Throttle(id ID) Cycle {
	e := w.latest(Throttle, id)
	if e == nil || e.Stopped == 0 {
		return Cycle{}
	}
	phase := rand.New(rand.NewPCG(uint64(w.scenario.Seed), uint64(id))).Int64N(int64(e.Of))
	return Cycle{e.Stopped, e.Of, time.Duration(phase)}
}

// StoppedFor returns how much longer the node stays stopped at t, which must not
// be negative. It is 0 while the node runs.
func (c Cycle) StoppedFor(t time.Duration) time.Duration {
	if c.Stopped == 0 {
		return 0
	}
	return max(c.Stopped-(t+c.Phase)%c.Of, 0)
}

// NextStop returns how long after t the next stop begins.
func (c Cycle) NextStop(t time.Duration) time.Duration { return c.Of - (t+c.Phase)%c.Of }

// RunningShare returns the part of the time for which the node runs.
func (c Cycle) RunningShare() float64 { return 1 - float64(c.Stopped)/float64(max(c.Of, 1)) }

// Processors returns how many processors id is confined to, or 0. All nodes with the same number have the same ones.
func (w *World) Processors(id ID) int {
	e := w.latest(SlowHost, id)
	if e == nil {
		return 0
	}
	return e.Processors
}
