package core

// A core with a damaged block does not count as having the whole log, since a core that
// leaves may have the last good copy. It does again once the others have said that they lack that block too.

import (
	"context"
	"maps"
	"slices"

	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/wake"
)

// lacks are runs of blocks that some cores have all said they lack. One that is shared is not changed.
type lacks struct {
	asked paxos.Set
	runs  []blockRun
}

type blockRun struct{ first, next uint64 }

func (r blockRun) has(number uint64) bool { return r.first <= number && number < r.next }

// after returns the block that follows the run which has one, or 0.
func (l *lacks) after(number uint64) uint64 {
	if i := slices.IndexFunc(l.runs, func(r blockRun) bool { return r.has(number) }); i >= 0 {
		return l.runs[i].next
	}
	return 0
}

// holdsFor reports whether no core is awaited that was not asked.
func (l *lacks) holdsFor(v *paxos.View) bool {
	awaited, ok := v.Awaited()
	return ok && awaited&^l.asked == 0
}

func (h *history) damagedBlocks() []uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Sorted(maps.Keys(h.damaged))
}

// beyondRepair reports whether there are damaged blocks, and no core can be expected to have any. The caller holds mu.
func (c *Core) beyondRepair() bool {
	l, damaged := c.history.lacks.Load(), c.history.damagedBlocks()
	return len(damaged) > 0 && !c.history.hoping.Load() && l.holdsFor(c.machine.View()) &&
		!slices.ContainsFunc(damaged, func(number uint64) bool { return l.after(number) == 0 })
}

// surveyDamage asks the other cores which of the damaged blocks they lack. It does not wait for one that
// has long been silent, or a dead core could not be removed. Should that return, all are asked again.
func (c *Core) surveyDamage(ctx context.Context) {
	client := transport.HTTPClient(c.node.Credentials(), c.node.Network(), identity.Core)
	defer client.CloseIdleConnections()
	for h := c.history; wake.After(ctx, houseEvery) == nil; {
		known, damaged := *h.lacks.Load(), h.damagedBlocks()
		c.mu.Lock()
		v := c.machine.View()
		awaited, ok := v.Awaited()
		if !known.holdsFor(v) {
			known.runs = nil
		}
		c.mu.Unlock()
		known = lacks{awaited, slices.DeleteFunc(slices.Clone(known.runs), func(r blockRun) bool { return !slices.ContainsFunc(damaged, r.has) })}
		for _, number := range damaged {
			if !ok || known.after(number) > 0 {
				continue
			}
			theirs, _, lack := c.othersLack(ctx, client, awaited, number)
			if !lack {
				break
			}
			next := min(theirs.NextBlock, h.Last().Number+1)
			_, _ = h.ReadBlock(next) // The damage here may go on.
			known.runs = append(known.runs, blockRun{number, next})
		}
		h.lacks.Store(&known)
	}
}
