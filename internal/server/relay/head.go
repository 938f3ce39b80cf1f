package relay

// Gossip moves only whole blocks. So for a reader who wants just the head of one that the receiver does not hold,
// it asks the cores. Whatever goes wrong with that, the reader goes on by gossip, which also gives the verdicts.

import (
	"context"
	"errors"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// inquiryLimit ends one at a core that keeps saying that it has nothing.
	inquiryLimit = 10 * stream.DeliveryDeadline
	// inquiryPause is how long the cores are not asked after none has answered.
	inquiryPause = 15 * stream.DeliveryDeadline
)

// inquiry is a question to the cores. It outlasts the reader's wait. The relay's mutex guards it.
type inquiry struct {
	cancel context.CancelFunc
	done   bool
	head   *stream.Signed // nil after a failure
}

// Expect implements subscribe.Sparer.
func (c *cursor) Expect(appetite subscribe.Appetite) { c.appetite = appetite }

// inquire returns the head at a position, or else whether a signal will follow.
func (c *cursor) inquire(at subscribe.Position) (_ *stream.Signed, asking bool) {
	r := c.relay
	now := r.lock()
	defer r.unlock()
	if admitted, _ := r.admits(at); !admitted || c.opened || at.Index < goneBefore(r.trim) {
		return nil, false
	}
	q := c.inquiry
	if q == nil && r.config.Head != nil && now >= r.inquireAt && at.Index < r.nextIndex && !r.machine.Holds(at.Index) {
		c.startInquiry(at.Index)
		return nil, true
	}
	if q == nil || !q.done {
		return nil, q != nil
	}
	if q.head == nil || !subscribe.Holds(q.head.Header, at.Index) || !r.isOwn(q.head) {
		return nil, false
	}
	return q.head, false
}

// isOwn reports whether a block is of the node's history. The caller holds the mutex.
func (r *Relay) isOwn(block *stream.Signed) bool {
	return block.Epoch == r.epoch && block.Branch.Number <= r.branch.Number && !r.undone(block.Header)
}

func (c *cursor) startInquiry(index uint64) {
	r := c.relay
	ctx, cancel := context.WithTimeout(r.life, inquiryLimit)
	c.inquiry = &inquiry{cancel: cancel}
	r.tasks.Go(func() {
		defer cancel()
		head, err := r.config.Head(ctx, index)
		now := r.lock()
		defer r.unlock()
		if errors.Is(err, subscribe.ErrNoHead) && !errors.Is(ctx.Err(), context.Canceled) {
			r.inquireAt = now + inquiryPause
		}
		if c.inquiry.done = true; err == nil {
			c.inquiry.head = head
		}
		c.wake.Raise()
	})
}
