package core

import (
	"context"
	"maps"
	"slices"

	"tidewater.example/tidewater/internal/wake"
)

// repairFromPeersBases has a run of damage mended from where each peer's log begins. The peers may have
// trimmed the start of the run, and this log can follow that trim only once it has the block there.
func (c *Core) repairFromPeersBases() {
	bases := map[uint64]bool{}
	c.mu.Lock()
	v := c.machine.View()
	for p := range v.Others().All() {
		bases[v.Peers[p].Disk.Base] = true
	}
	c.mu.Unlock()
	for base := range bases {
		if base > c.log.Base().Gone() {
			_, _ = c.history.ReadBlock(base + 1) // which starts the repair
		}
	}
}

// isFilling reports whether blocks that came without a peer's checkpoint may still be missing.
func (h *history) isFilling() bool {
	base := h.Base()
	return base.Oldest.Number > 0 && h.filled.Load() < base.Header.Number
}

// tendBase looks after the blocks around the log's start. It gives up a damaged one that is trimmed,
// and fetches those that came without a peer's checkpoint.
func (h *history) tendBase(ctx context.Context) {
	for whole := uint64(0); wake.After(ctx, houseEvery) == nil; {
		oldest := h.Oldest().Number
		h.mu.Lock()
		trimmed := slices.ContainsFunc(slices.Collect(maps.Keys(h.damaged)), func(number uint64) bool { return number < oldest })
		h.mu.Unlock()
		if trimmed {
			_ = h.ShedDamage() // The status goes on warning of the block.
		}
		base := h.Base()
		for whole = max(whole, base.Gone()); whole < base.Header.Number && ctx.Err() == nil; whole++ {
			if _, err := h.ReadBlock(whole + 1); err != nil {
				break
			}
		}
		h.filled.Store(whole)
	}
}
