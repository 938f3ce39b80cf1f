package relay

// Waking a reader costs far more than skipping a block does. So one of some keys that has caught up is woken at
// once for a block that may have them, and otherwise passes many blocks at a time. No delivery depends on which.

import (
	"context"

	"tidewater.example/tidewater/internal/stream"
)

// skipLag is how long a reader's position may wait behind blocks that it skips, unless a current read waits.
const skipLag = stream.DeliveryDeadline / 40

// Skip implements subscribe.Skipper.
func (c *cursor) Skip(allBut stream.Prefixes) {
	if allBut.Select(nil) {
		return
	}
	r := c.relay
	r.lock()
	defer r.unlock()
	c.keys, r.skippers = allBut, append(r.skippers, c)
}

// alertSkippers takes each piece that arrives. The caller holds the mutex, as for signalBlock.
func (r *Relay) alertSkippers(piece *stream.Piece) {
	for _, c := range r.skippers {
		if piece.Part == 0 && !piece.Lacks(c.keys) {
			c.wanted = max(c.wanted, piece.Number)
			c.wake.Raise()
		}
	}
}

// signalBlock says that the cursor's next block has come.
func (c *cursor) signalBlock() {
	caughtUp := c.taken+stream.Lanes >= c.relay.head
	if c.keys == nil || !caughtUp || c.wanted > c.taken {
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
