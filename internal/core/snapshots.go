package core

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/snapshot"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
)

func (c *Core) newKeeper() *snapshot.Keeper {
	return snapshot.New(snapshot.Config{
		Node: c.node, Log: c.log, Self: c.config.Cores[c.self], Peers: c.links.addresses(),
		ReserveBytes: reserveBytes + reserveBytes/8, // so that no snapshot makes the core refuse submits
		Announce:     func(own store.Commit, fetching bool) { c.relay.Offer(own.Snapshot, own.BranchNumber(), fetching) },
		Away: func() string {
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.whyAway(c.machine.View())
		},
		Progress: func() paxos.Progress {
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.machine.Progress()
		},
	})
}

// readerHistory is the history as gossip and subscribers see it, in which snapshots' chunks are blocks.
type readerHistory struct {
	*history
	core *Core
}

func (h readerHistory) ReadBlock(number uint64) (stream.Block, error) {
	if stream.IsChunk(number) {
		return h.core.keeper.ReadBlock(number)
	}
	block, err := h.history.ReadBlock(number)
	h.core.noteWanted(err)
	return block, err
}

func (h readerHistory) FindBlock(index uint64) (uint64, error) {
	number, err := h.history.FindBlock(index)
	h.core.noteWanted(err)
	return number, err
}

// retain applies the retention. It returns the index of the snapshot that holds it back, or 0.
func (c *Core) retain() (heldAt uint64, err error) {
	var floor uint64
	if !c.config.RetainPastSnapshot {
		floor = c.keeper.Floor()
	}
	held, err := c.log.Retain(c.config.Retain, time.Now(), floor)
	if held {
		heldAt = floor - 1
	}
	return heldAt, err
}

// trim serves an operator, who may have published a snapshot a moment ago.
func (c *Core) trim(ctx context.Context, beforeIndex uint64, pastSnapshot bool) (oldestIndex uint64, err error) {
	if !pastSnapshot && beforeIndex > c.log.Oldest().FirstIndex {
		informed := beforeIndex <= c.log.Snapshot().Index+1 || c.keeper.CatchUp(ctx)
		switch floor := c.keeper.Floor(); {
		case floor == 1 || floor == 0 && !informed:
			return 0, errors.New("nothing was trimmed: this core cannot hear from a majority whether there is a snapshot; try again, or add --past-snapshot")
		case floor > 0 && beforeIndex > floor:
			return 0, fmt.Errorf("nothing was trimmed: the newest snapshot here is at index %d, and new depots need all after it; "+
				"trim before %d, publish a newer snapshot, or add --past-snapshot", floor-1, floor)
		}
	}
	err = c.log.Trim(beforeIndex)
	return c.log.Oldest().FirstIndex, err
}
