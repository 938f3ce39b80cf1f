package relay

// A reader gets a block from the spool if the machine does not hold it. The disk is trusted no more than a neighbor is,
// and it has no say in the node's history: it only gives blocks of the one that the node is in.
//
// A node that has started and hears nobody is in none. It then gives what the signed history and the reader's
// position admit, as it would have done if it had stayed up, and it is stale.

import (
	"context"
	"errors"
	"time"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// recallPatience is how long a reader waits for the disk alone, before it asks the neighbors too.
	recallPatience = stream.DeliveryDeadline / 40
	// spoolReaders bounds the reads of blocks that are under way.
	spoolReaders = 8
)

var (
	errOtherHistory = errors.New("a block on the disk is of another history")
	errMixedPieces  = errors.New("the pieces on the disk are not those of one block")
)

// recollection is one read of the spool, for one cursor.
type recollection struct {
	index   uint64
	beganAt time.Duration
	cancel  context.CancelFunc
	// done is closed once blocks is set. They are yet to be checked.
	done   chan struct{}
	blocks [][]*stream.Piece
}

// take returns the block at a position, or nil if a signal will follow. A reader stays with the source of its last block.
func (c *cursor) take(at subscribe.Position) (block *stream.Signed, err error) {
	if c.relay.spool == nil || c.until > 0 {
		return c.takeGossiped(at)
	}
	if c.gossiped {
		if block, err = c.takeGossiped(at); block != nil || err != nil {
			return block, err
		}
	}
	if block, soon := c.recall(at); block != nil || soon || c.gossiped {
		c.gossiped = c.gossiped && block == nil
		return block, nil
	}
	block, err = c.takeGossiped(at)
	c.gossiped = block != nil
	return block, err
}

// recall returns the spool's block at a position, or else whether that is worth a wait.
func (c *cursor) recall(at subscribe.Position) (_ *stream.Signed, soon bool) {
	r := c.relay
	if !r.spool.Keeps(at.Index) {
		return nil, false
	}
	pieces, soon := c.recollect(at)
	if pieces == nil {
		return nil, soon
	}
	if err := r.checkBlock(pieces); err != nil {
		c.forget()
		r.spool.GiveUp(at.Index, err)
		return nil, false
	}
	if !c.accept(at, pieces[0]) {
		return nil, false
	}
	if c.appetite == subscribe.OneHead || pieces[0].Lacks(c.keys) {
		return pieces[0].Outline(), false
	}
	bytes := 0
	for _, p := range pieces {
		bytes += p.PlainBytes()
	}
	var buffer []byte
	buffer, c.lent = r.allocate(min(bytes, stream.MaxBodyBytes))
	block, err := stream.Join(buffer, pieces...)
	if err != nil {
		c.giveBack()
		r.spool.GiveUp(at.Index, err)
	}
	return block, false
}

// recollect returns the pieces at a position if they have been read. Otherwise it may begin that.
func (c *cursor) recollect(at subscribe.Position) (_ []*stream.Piece, soon bool) {
	r := c.relay
	now := r.lock()
	defer r.unlock()
	if !r.mayRecall(now, at) {
		return nil, false
	}
	if q := c.recollection; q != nil {
		select {
		case <-q.done:
			for ; len(q.blocks) > 0; q.blocks = q.blocks[1:] {
				if subscribe.Holds(q.blocks[0][0].Header, at.Index) {
					return q.blocks[0], false
				}
			}
		default:
			if q.index == at.Index {
				return nil, now-q.beganAt < recallPatience
			}
			return nil, false // the neighbors have overtaken the disk
		}
	}
	if c.forget(); r.machine.Holds(at.Index) {
		return nil, false
	}
	c.recollection = c.startRecollection(now, at.Index)
	return nil, true
}

// startRecollection is no task of the relay's, so that a disk that hangs does not hold up Close.
func (c *cursor) startRecollection(now time.Duration, index uint64) *recollection {
	r := c.relay
	ctx, cancel := context.WithCancel(r.life)
	q := &recollection{index: index, beganAt: now, cancel: cancel, done: make(chan struct{})}
	impatience := time.AfterFunc(recallPatience, c.wake.Raise)
	go func() {
		select {
		case r.spoolReads <- struct{}{}:
			q.blocks = r.spool.ReadBlocks(index)
			<-r.spoolReads
		case <-ctx.Done():
		}
		impatience.Stop()
		close(q.done)
		c.wake.Raise()
	}()
	return q
}

// forget drops what the cursor has read of the spool.
func (c *cursor) forget() {
	if c.recollection != nil {
		c.recollection.cancel()
		c.recollection = nil
	}
}

// mayRecall reports whether a reader may be served from the spool now. The caller holds the mutex.
func (r *Relay) mayRecall(now time.Duration, at subscribe.Position) bool {
	if r.epoch.Number == 0 {
		return !r.closed && !r.trust.heard && r.outOfTouch(now)
	}
	admitted, _ := r.admits(at)
	return admitted && at.Index >= goneBefore(r.trim)
}

// checkBlock returns nil if some pieces are all of one block, in order, and a signer that has not lapsed has signed each.
func (r *Relay) checkBlock(pieces []*stream.Piece) error {
	first := pieces[0]
	for part, p := range pieces {
		if p.Part != part || p.Parts != len(pieces) || p.Header != first.Header || p.Epoch != first.Epoch {
			return errMixedPieces
		}
		if err := r.checkPiece(p); err != nil {
			return err
		}
	}
	return nil
}

// accept reports whether a reader may have a checked block of the spool, and moves it on if so.
func (c *cursor) accept(at subscribe.Position, first *stream.Piece) bool {
	r := c.relay
	now := r.lock()
	defer r.unlock()
	switch {
	case !r.mayRecall(now, at):
		return false
	case r.disowns(&first.Signed):
		c.forget()
		r.spool.GiveUp(at.Index, errOtherHistory)
		return false
	case r.epoch.Number == 0 && at.Prove(first.Epoch, first.Branch) != nil: // a verdict takes word from the cores
		return false
	case r.epoch.Number != 0 && !r.isOwn(&first.Signed): // the node has yet to hear of its branch
		return false
	}
	c.abandon(at)
	c.taken, c.reached = first.Number, first.NextIndex()
	return true
}

// disowns reports whether the node knows that a block is of another history, or can no longer tell. The caller holds the mutex.
func (r *Relay) disowns(block *stream.Signed) bool {
	known := r.epoch.Number != 0
	return r.ruledOut(block.Epoch) || known && (block.Epoch != r.epoch || r.undone(block.Header) || r.branch.Forgets(block.Header))
}
