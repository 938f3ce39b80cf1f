package core

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// write is what the machine wants stored.
type write struct {
	bootstrap *record.Bootstrap
	records   []record.Record
}

// unhurriedFor is how long records that no vote waits for may wait for company.
const unhurriedFor = stream.DeliveryDeadline / 200

// handToWriter holds back the records of finished blocks until the next vote,
// which saves a sync for each block.
func (c *Core) handToWriter(effects paxos.Effects) {
	if len(c.unwritten) == 0 {
		c.unwrittenAt = c.now()
	}
	c.unwritten = append(c.unwritten, effects.Records...)
	hurry := slices.ContainsFunc(effects.Records, func(r record.Record) bool {
		block, isBlock := r.(record.Block)
		_, isRelease := r.(record.Release)
		return !isRelease && (!isBlock || block.Body != nil)
	})
	if hurry || effects.Bootstrap != nil || len(c.unwritten) > 0 && c.now()-c.unwrittenAt > unhurriedFor {
		c.writes.Put(write{effects.Bootstrap, c.unwritten})
		c.unwritten = nil
	}
}

// write is group commit: all that gathers during one sync goes into the next.
// The machine bounds how much that can be.
func (c *Core) write(ctx context.Context) {
	for {
		waiting, ok := c.writes.Take(ctx)
		if !ok {
			return
		}
		count, err := c.store(ctx, waiting)
		if err != nil {
			c.stop(fmt.Errorf("write the log in %s: %w", c.config.DataDir, err))
			return
		}
		select {
		case c.synced <- count:
		case <-ctx.Done():
		}
	}
}

// store returns how many of the machine's records it has dealt with.
func (c *Core) store(ctx context.Context, waiting []write) (count int, err error) {
	var records []record.Record
	for _, next := range waiting {
		if next.bootstrap != nil {
			if err := c.log.SetBootstrap(*next.bootstrap); err != nil {
				return 0, err
			}
		}
		records = append(records, next.records...)
	}
	for {
		fit, err := c.awaitRoom(ctx, records[count:])
		if err == nil {
			err = c.log.Append(fit)
		}
		if count += len(fit); err != nil || count == len(records) {
			return count, err
		}
	}
}

const diskIsFull = "no space is left on the disk, so the log waits; add space, or trim the log if the other cores commit"

// blameFullDisk takes why the core is away, if it is.
func (c *Core) blameFullDisk(away string) string {
	if away == "" || !c.diskFull.Load() && !c.machine.LacksRoom() {
		return away
	}
	return diskIsFull + ". Until then: " + away
}

// awaitRoom returns the first of some records, once they leave room for a start and a trim: only a core that runs, or
// can start, makes one. To the others it meanwhile looks like a disk that hangs.
func (c *Core) awaitRoom(ctx context.Context, records []record.Record) ([]record.Record, error) {
	defer c.diskFull.Store(false)
	for !c.diskRoomy.Load() && !c.log.Fits(records) {
		if len(records) > 1 { // A start writes the last frame again, so smaller ones need less room.
			records = records[:len(records)/2]
			continue
		}
		if !c.diskFull.Swap(true) {
			c.announce(slog.LevelWarn, diskIsFull)
		}
		if err := wake.After(ctx, houseEvery); err != nil {
			return nil, err
		}
	}
	return records, nil
}
