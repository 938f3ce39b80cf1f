package relay

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

// cursor is one subscription's place. It holds no queue: the subscriber's own
// goroutine takes each block from the machine or the spool, or on a core from the log.
type cursor struct {
	relay *Relay
	id    gossip.Reader
	wake  wake.Signal
	// opened says that the current machine knows the reader. The relay's mutex
	// guards it.
	opened bool
	// reached is the index after the last block that take has returned, or 0.
	reached uint64
	// keys are set before its first block. taken is the number of the last block that it got, under the relay's
	// mutex, and wanted that of the newest that may have the keys.
	keys   stream.Selection
	taken  uint64
	wanted atomic.Uint64
	// alone says that it was the only cursor when it last borrowed.
	alone    bool
	appetite subscribe.Appetite
	inquiry  *inquiry // nil unless it has asked the cores
	// gossiped says that its last block was not from the spool. recollection is nil unless it reads there.
	gossiped     bool
	recollection *recollection
	// until is the number after a snapshot's last chunk, or 0 in the stream.
	until uint64
	// lent is the memory of the block last returned.
	lent *lease
	// pieces is room for those of one block.
	pieces gossip.Block
	// idled is the empty block last returned.
	idled *stream.Signed
	// awaited is the index that Block waits for, and givenUp one that it is to wait for no longer. 0 is none.
	awaited, givenUp atomic.Uint64
}

// Open returns a cursor. The caller bounds their number.
func (r *Relay) Open() (subscribe.Cursor, error) { return r.openCursor(), nil }

func (r *Relay) openCursor() *cursor {
	r.lock()
	defer r.unlock()
	r.lastID++
	c := &cursor{relay: r, id: gossip.Reader(r.lastID), wake: wake.New()}
	r.cursors[c.id] = c
	return c
}

func (c *cursor) Block(ctx context.Context, at subscribe.Position) (*stream.Signed, error) {
	r := c.relay
	c.giveBack()
	defer c.awaited.Store(0)
	for {
		var (
			block *stream.Signed
			err   error
		)
		if r.source != nil {
			c.awaited.Store(at.Index) // the wait may be for the disk
			block, err = r.source.read(ctx, at)
		} else {
			block, err = c.take(at)
		}
		if block == nil && err == nil {
			block = c.idle(at)
		}
		if block == nil {
			err = c.explain(at, err)
			r.tellOfArchive(err)
		}
		var again <-chan time.Time
		if r.withholds(at, err) {
			again = time.After(tickInterval / 4)
		} else if block != nil || err != nil {
			return block, err
		}
		if err := c.hopeless(at); err != nil {
			return nil, err
		}
		c.awaited.Store(at.Index)
		select {
		case <-c.wake:
		case <-again:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// takeGossiped is take from the machine.
func (c *cursor) takeGossiped(at subscribe.Position) (*stream.Signed, error) {
	if c.appetite == subscribe.OneHead {
		if head, asking := c.inquire(at); head != nil || asking {
			return head, nil
		}
	}
	pieces, err := c.borrow(at)
	if pieces == nil {
		return nil, err
	}
	defer release(pieces)
	if first := pieces[0].Data.(*held); c.appetite == subscribe.OneHead || first.Lacks(c.keys) {
		return first.Outline(), nil
	}
	whole := c.relay.join(pieces, c.alone)
	c.lent = whole.memory
	return whole.block()
}

// borrow is the part of takeGossiped that needs the mutex. Its caller releases the pieces.
func (c *cursor) borrow(at subscribe.Position) (gossip.Block, error) {
	r := c.relay
	now := r.lock()
	defer r.unlock()
	if ok, err := r.admits(at); !ok {
		return nil, err
	}
	if c.reached == 0 && at.Index < goneBefore(r.trim) {
		return nil, c.refuseTrimmed(at, r.trim.Oldest)
	}
	if c.opened && 0 < c.reached && c.reached < at.Index { // the reader has leapt
		c.abandon(at)
		c.reached = at.Index
	}
	switch {
	case c.opened:
	case c.until > 0:
		r.machine.OpenRun(now, c.id, at.Index, c.until-at.Index)
	case c.appetite == subscribe.Endless:
		r.machine.OpenReader(now, c.id, at.Index)
	default:
		r.machine.OpenBriefReader(now, c.id, at.Index)
	}
	c.opened, c.alone = true, len(r.cursors) == 1
	for {
		next, err := r.machine.Next(now, c.id, c.pieces[:0])
		if trimmed, is := errors.AsType[*gossip.TrimmedError](err); is {
			return nil, c.refuseTrimmed(at, trimmed.Oldest)
		}
		if len(next) == 0 {
			return nil, err
		}
		if subscribe.Holds(next[0].Data.(*held).Header, at.Index) {
			delete(r.stalls, at.Index)
			c.taken, c.reached = next[0].Number, next[0].FirstIndex+next[0].Count
			for _, p := range next {
				r.deliveredBytes += uint64(p.Size)
				p.Data.(*held).retain()
			}
			c.pieces = next
			return next, nil
		}
	}
}

// abandon ends the wait at a position, so that the subscriber may go on after a snapshot. The caller holds the mutex.
func (c *cursor) abandon(at subscribe.Position) {
	c.opened = false
	c.relay.machine.CloseReader(c.id)
	delete(c.relay.stalls, at.Index)
}

// release ends a loan of borrow.
func release(pieces gossip.Block) {
	for _, p := range pieces {
		p.Data.(*held).release()
	}
	clear(pieces)
}

// Release implements subscribe.Lender.
func (c *cursor) Release() { c.giveBack() }

func (c *cursor) giveBack() {
	c.lent.release()
	c.lent = nil
}

func (c *cursor) Close() {
	c.relay.lock()
	defer c.relay.unlock()
	c.giveBack()
	c.forget()
	c.relay.machine.CloseReader(c.id)
	delete(c.relay.cursors, c.id)
	c.relay.removeSkipper(c)
	if c.inquiry != nil {
		c.inquiry.cancel()
	}
}

func (r *Relay) signalCursors() {
	for _, c := range r.cursors {
		c.wake.Raise()
	}
}
