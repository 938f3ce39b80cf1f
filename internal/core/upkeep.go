package core

import (
	"context"

	"tidewater.example/tidewater/internal/wake"
)

// repairFromPeersBases has a run of damage mended from where each peer's log begins. The peers may have
// trimmed the start of the run, and this log can follow that trim only once it has the block there.
func (c *Core) repairFromPeersBases() {
	for p := range c.history.bases {
		if base := c.history.bases[p].Load(); base > c.log.Base().Gone() {
			_, _ = c.history.ReadBlock(base + 1) // which starts the repair
		}
	}
}

// noteBases tells the history where the other cores' logs begin.
func (c *Core) noteBases() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for p := range c.links.others.All() {
		c.history.bases[p].Store(c.machine.View().Peers[p].Disk.Base)
	}
}

// tendBase looks after the blocks around the log's start. It gives up a damaged one that is trimmed,
// and fetches those that came without a peer's checkpoint.
func (h *history) tendBase(ctx context.Context) {
	for whole := uint64(0); wake.After(ctx, houseEvery) == nil; {
		oldest := h.Oldest().Number
		if damaged := h.damagedBlocks(); len(damaged) > 0 && damaged[0] < oldest {
			_ = h.ShedDamage() // The status goes on warning of the block.
		}
		base := h.Base()
		for whole = max(whole, base.Gone()); whole < base.Header.Number && ctx.Err() == nil; whole++ {
			if _, err := h.ReadBlock(whole + 1); err == nil {
				continue
			}
			next := h.lacks.Load().after(whole + 1)
			if next == 0 {
				break
			}
			whole = next - 2 // No core has these.
		}
		h.filled.Store(whole)
	}
}
