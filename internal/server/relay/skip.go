package relay

// Waking a reader costs far more than skipping a block does. So one of some keys that has caught up is woken at
// once for a block that may have them, and otherwise passes many blocks at a time. No delivery depends on which.
//
// Keys are never compared under the relay's mutex, since that work grows with the readers.

import (
	"context"
	"slices"

	"tidewater.example/tidewater/internal/stream"
)

const (
	// skipLag is how long a reader's position may wait behind blocks that it skips, unless a current read waits.
	skipLag = stream.DeliveryDeadline / 40
	// maxUnsifted is how many blocks may wait for sift. The readers find further ones by themselves, within skipLag.
	maxUnsifted = 16
)

// siftJob is a block's outline, and the readers who may want that block.
type siftJob struct {
	outline  *stream.Signed
	skippers []*cursor
}

// Skip implements subscribe.Skipper.
func (c *cursor) Skip(allBut stream.Prefixes) {
	keys := allBut.Selection()
	if keys.All() {
		return
	}
	r := c.relay
	r.lock()
	defer r.unlock()
	c.keys, r.skippers = keys, append(slices.Clip(r.skippers), c)
}

// removeSkipper makes a new list, since sift may be reading the old one. The caller holds the mutex.
func (r *Relay) removeSkipper(c *cursor) {
	if i := slices.Index(r.skippers, c); i >= 0 {
		r.skippers = slices.Concat(r.skippers[:i], r.skippers[i+1:])
	}
}

// alertSkippers takes each piece that arrives. The caller holds the mutex, as for signalBlock.
func (r *Relay) alertSkippers(piece *stream.Piece) {
	// The reader of an older block is behind, and is woken for each.
	if piece.Part > 0 || len(r.skippers) == 0 || piece.Number+stream.Lanes < r.head {
		return
	}
	select {
	case r.unsifted <- siftJob{piece.Outline(), r.skippers}:
	default:
	}
}

// sift wakes the readers whose keys a new block may have.
func (r *Relay) sift() {
	for {
		select {
		case <-r.life.Done():
			return
		case job := <-r.unsifted:
			for _, c := range job.skippers {
				if !job.outline.Lacks(c.keys) {
					c.wanted.Store(max(c.wanted.Load(), job.outline.Number))
					c.wake.Raise()
				}
			}
		}
	}
}

// signalBlock says that the cursor's next block has come.
func (c *cursor) signalBlock() {
	caughtUp := c.taken+stream.Lanes >= c.relay.head
	if c.keys.All() || !caughtUp || c.wanted.Load() > c.taken {
		c.wake.Raise()
		return
	}
	readIndex, lasting := c.relay.config.Node.Wanted().Load()
	if readIndex >= c.reached {
		c.wake.Raise()
		return
	}
	rest, cancel := context.WithTimeout(lasting, skipLag)
	context.AfterFunc(rest, func() {
		cancel()
		c.wake.Raise()
	})
}
