package core

import (
	"context"
	"errors"
	"time"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/stream"
)

const (
	houseEvery = stream.Promise / 8
	// Submits are refused when less than this is left on the disk, or less than
	// the log grew by in reserveFor. That leaves room for all that is under way.
	reserveBytes = 512 << 20
	reserveFor   = 2 * stream.Promise
)

// space is the state of the disk.
type space struct {
	// Submits are refused when free falls below reserve, and for as long as low is set.
	used, free, reserve int64
	low                 bool
	damaged             int
	// heldAt is the index of the snapshot that keeps the log beyond its retention, or 0.
	heldAt uint64
}

// keepHouse looks after the disk: retention, free space, the mark and repairs.
// It also tells the machine the size of the fleet.
func (c *Core) keepHouse(ctx context.Context) {
	ticker := time.NewTicker(houseEvery)
	defer ticker.Stop()
	var last space
	var lastAt time.Duration
	var failing bool
	for {
		now, disk := c.now(), space{damaged: c.history.askForRepair()}
		var trimErr, spaceErr error
		disk.heldAt, trimErr = c.retain()
		disk.used, disk.free, spaceErr = c.log.Space()
		renewed, markErr := c.log.RenewMark()
		if renewed {
			c.node.Logger().Warn("the mark was deleted, and has been made again")
		}
		err := errors.Join(trimErr, spaceErr, markErr)
		if err != nil && !failing {
			c.node.Logger().Warn("could not trim, measure or mark the log", "error", err)
		}
		if failing = err != nil; spaceErr == nil {
			reserve := float64(reserveBytes)
			if last.used > 0 {
				reserve = max(reserve, float64(disk.used-last.used)*float64(reserveFor)/float64(max(now-lastAt, houseEvery)))
			}
			disk.reserve = int64(min(reserve, 8*reserveBytes))
			// Once low, it stays so until space is freed, not just until growth stops.
			disk.low = disk.free < disk.reserve || last.low && disk.free <= last.free
			base := c.log.Base().Header.Number
			c.mu.Lock()
			c.standing.space = disk
			c.machine.SetDisk(paxos.Disk{Low: disk.low, Base: base})
			c.mu.Unlock()
			last, lastAt = disk, now
		}
		c.countReceivers()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (c *Core) countReceivers() {
	count := c.relay.KnownReceivers()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.machine.SetReceivers(count)
}
