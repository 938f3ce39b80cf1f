package core

import (
	"context"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
)

// write is what the machine wants stored.
type write struct {
	charter *record.Charter
	records []record.Record
}

// unhurriedFor is how long records that no vote waits for may wait for company.
const unhurriedFor = stream.Promise / 200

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
	if hurry || effects.Charter != nil || len(c.unwritten) > 0 && c.now()-c.unwrittenAt > unhurriedFor {
		c.writes.put(write{effects.Charter, c.unwritten})
		c.unwritten, c.handedRecords = nil, c.handedRecords+uint64(len(c.unwritten))
	}
}

// write is group commit: all that gathers during one sync goes into the next.
// The machine bounds how much that can be.
func (c *Core) write(ctx context.Context) {
	w := writer{log: c.log}
	for {
		waiting, ok := c.writes.take(ctx)
		if !ok {
			return
		}
		count, err := w.store(waiting)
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

type writer struct {
	log *store.Log
	// checkpoint yields one that is being encoded, and is nil if none is. All
	// cores make theirs at about the same block, so no sync may wait for that.
	// Unless it is urgent, a checkpoint only shortens a restart.
	checkpoint chan record.Checkpoint
}

// store returns how many of the machine's records it has dealt with.
func (w *writer) store(waiting []write) (count int, err error) {
	var records []record.Record
	select {
	case checkpoint := <-w.checkpoint:
		records, w.checkpoint = append(records, checkpoint), nil
	default:
	}
	for _, next := range waiting {
		if next.charter != nil {
			if err := w.log.SetCharter(*next.charter); err != nil {
				return 0, err
			}
		}
		count += len(next.records)
		for _, r := range next.records {
			switch r := r.(type) {
			case record.Checkpoint:
				if !r.Urgent {
					w.encode(r)
					continue
				}
			case record.Rebase:
				w.checkpoint = nil
			}
			records = append(records, r)
		}
	}
	return count, w.log.Append(records)
}

func (w *writer) encode(checkpoint record.Checkpoint) {
	encoded := make(chan record.Checkpoint, 1)
	w.checkpoint = encoded
	go func() {
		table := checkpoint.Table()
		encoded <- record.Checkpoint{Header: checkpoint.Header, Table: func() []byte { return table }}
	}()
}
