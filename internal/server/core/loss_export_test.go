package core

import (
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/storage/store"
)

// OutlivesLoss reports whether the log has holes, and a checkpoint after them.
func (c *Core) OutlivesLoss() bool {
	holes := c.log.Holes()
	return len(holes) > 0 && holes[len(holes)-1].Next <= c.newestCheckpoint()+1
}

// MeetDamage looks for an index as the scrub would come upon it, with no reader who waits.
func (c *Core) MeetDamage(index uint64) error {
	if _, err := c.history.FindBlock(index); !errors.Is(err, store.ErrDamaged) {
		return fmt.Errorf("index %d is not damaged: %w", index, err)
	}
	return nil
}
