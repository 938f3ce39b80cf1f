package core

import (
	"context"
	"errors"
	"log/slog"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/store"
)

// unpark reads back the slots that the machine has parked past a gap. The machine asks for one file at a time.
func (c *Core) unpark(ctx context.Context) {
	for failing := false; ; {
		select {
		case <-ctx.Done():
			return
		case wanted := <-c.unparks:
			parked, err := c.log.ReadParked(wanted.Branch, wanted.Slot)
			damaged := errors.Is(err, store.ErrDamaged)
			if damaged && !failing {
				c.node.Logger().Warn("parked votes cannot be read, and will be fetched from the other cores", "error", err)
			}
			failing = damaged
			c.handBack(parked)
		}
	}
}

func (c *Core) handBack(parked record.Parked) {
	c.mu.Lock()
	c.machine.Unparked(c.now(), parked)
	c.mu.Unlock()
	c.turns.owed.Raise()
}

// announceGap logs when the core begins to vote past a gap, and when that has closed. The caller holds c.mu.
func (c *Core) announceGap() {
	gapped := c.machine.View().Me().Gapped()
	switch {
	case gapped && !c.gapped:
		c.announce(slog.LevelInfo, "voting before it has caught up, since commits need this core")
	case c.gapped && !gapped:
		c.announce(slog.LevelInfo, "the gap in this core's log has closed")
	}
	c.gapped = gapped
}
