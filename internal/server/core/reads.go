package core

import (
	"cmp"
	"context"
	"errors"

	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/stream"
)

// readRound is what the callers of one of the machine's rounds wait for.
type readRound struct {
	number uint64
	done   chan struct{}
	at     current.Index
}

// readIndex is a current.ReadFunc. Once it has returned, the core's metadata is as current as the index.
func (c *Core) readIndex(ctx context.Context) (current.Index, error) {
	err := c.awaitFirstFormat(ctx)
	if err != nil {
		return current.Index{}, err
	}
	return c.readIndexInAnyFormat(ctx)
}

func (c *Core) readIndexInAnyFormat(ctx context.Context) (current.Index, error) {
	round := c.joinRead()
	c.turns.owed.Raise()
	select {
	case <-round.done:
		return round.at, nil
	case <-c.ctx.Done():
		return current.Index{}, context.Cause(c.ctx)
	case <-ctx.Done():
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return current.Index{}, errors.New(cmp.Or(c.standing.waiting, "waiting for a majority"))
}

func (c *Core) joinRead() *readRound {
	c.mu.Lock()
	defer c.mu.Unlock()
	number := c.machine.Read()
	if len(c.reads) == 0 || c.reads[len(c.reads)-1].number != number {
		c.reads = append(c.reads, &readRound{number: number, done: make(chan struct{})})
	}
	return c.reads[len(c.reads)-1]
}

// endReads is for a caller that holds mu.
func (c *Core) endReads(answer paxos.ReadIndex) {
	for len(c.reads) > 0 && c.reads[0].number <= answer.Round {
		c.reads[0].at = current.IndexAt(answer.Index, c.machine.View().Me().Epoch, c.seq.Last(), c.seq.LastProof())
		close(c.reads[0].done)
		c.reads = c.reads[1:]
	}
}

// lineage returns what a reader's position is judged by.
func (c *Core) lineage() (stream.Epoch, stream.Branch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.machine.View().Me().Epoch, c.seq.Last().Branch
}

func (c *Core) restores() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.seq.Last().Restores
}
