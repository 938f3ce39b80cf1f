package core

import (
	"context"
	"errors"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/server/retention"
	"tidewater.example/tidewater/internal/stream"
)

const (
	houseEvery = stream.DeliveryDeadline / 8
	// Submits are refused when less than this is left on the disk, or less than
	// the log grew by in reserveFor. That leaves room for all that is under way.
	// Room for the next snapshot comes on top.
	reserveBytes = 512 << 20
	reserveFor   = 2 * stream.DeliveryDeadline
	// burstMemory is how long the reserve stays that a burst called for, once that has made the disk low.
	burstMemory = 2 * reserveFor
	// A disk is tight with less than twice the reserve left, or than this share of the log's size.
	tightShare = 10
)

// space is the state of the disk.
type space struct {
	// Submits are refused while free is below reserve, which is what low says.
	used, free, reserve int64
	// keptFor is how long the reserve has been that of an earlier burst.
	keptFor time.Duration
	low     bool
	damaged uint64
}

// judge works out the reserve, and whether the disk is low, from how it was a while ago.
func (s *space) judge(last space, elapsed time.Duration, headroom int64) {
	reserve := float64(reserveBytes)
	if last.used > 0 {
		reserve = max(reserve, float64(s.used-last.used)*float64(reserveFor)/float64(elapsed))
	}
	s.reserve = int64(min(reserve, 8*reserveBytes)) + headroom
	// Once low, it stays so when growth stops, until space is freed or the burst is forgotten.
	// There may be nothing to free: a burst can make a disk low that retention is content with.
	if last.low && s.free <= last.free && s.reserve < last.reserve && last.keptFor < burstMemory {
		s.reserve, s.keptFor = last.reserve, last.keptFor+elapsed
	}
	s.low = s.free < s.reserve
}

// diskIsTight reports whether the disk will soon be low, unless the log gives up what it keeps beyond its retention.
func (c *Core) diskIsTight() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &c.standing.space
	return s.free < max(2*s.reserve, s.used/tightShare)
}

// keepHouse looks after the disk: free space and the mark.
// It also tells the machine of the fleet.
func (c *Core) keepHouse(ctx context.Context) {
	ticker := time.NewTicker(houseEvery)
	defer ticker.Stop()
	var last space
	var lastAt time.Duration
	var failing bool
	for {
		now, disk := c.now(), space{damaged: c.log.Holes().Blocks()}
		c.mu.Lock()
		catchingUp := c.machine.CatchingUp()
		c.mu.Unlock()
		var spaceErr error
		disk.used, disk.free, spaceErr = c.log.Space()
		renewed, markErr := c.log.RenewMark()
		if renewed {
			c.node.Logger().Warn("the mark was deleted, and has been made again")
		}
		err := errors.Join(spaceErr, markErr)
		if err != nil && !failing {
			c.node.Logger().Warn("could not measure or mark the log", "error", err)
		}
		if failing = err != nil; spaceErr == nil {
			disk.judge(last, max(now-lastAt, houseEvery), c.keeper.Headroom())
			c.diskRoomy.Store(!disk.low)
			c.log.SetRoom(disk.used + disk.free - reserveBytes - c.keeper.Headroom())
			report := retention.Describe(c.log)
			c.mu.Lock()
			c.standing.space = disk
			report.Low = disk.low
			c.machine.SetFree(disk.free)
			c.machine.SetUnmeasured(catchingUp)
			c.machine.SetDisk(report)
			c.mu.Unlock()
			last, lastAt = disk, now
		}
		c.surveyFleet()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// noteReach lets a backup or a restore see that the log has lost its end.
func (c *Core) noteReach(ctx context.Context) {
	for failing := false; wake.After(ctx, stream.DeliveryDeadline/2) == nil; {
		err := c.log.NoteReach()
		if err != nil && !failing {
			c.node.Logger().Warn("could not note how far the log has come", "error", err)
		}
		failing = err != nil
	}
}

func (c *Core) surveyFleet() {
	uplink, fleet := c.relay.Uplink(), paxos.Fleet(c.relay.Fleet())
	c.mu.Lock()
	defer c.mu.Unlock()
	fleet = c.compressors.measure(uplink, c.machine.View().Others().Len(), fleet)
	c.machine.SetFleet(fleet)
	c.intake.SetUplinks(int(float64(uplink)*c.compressors.blocks.Ratio()), fleet.Uplink)
}
