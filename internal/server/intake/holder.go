package intake

import (
	"cmp"
	"context"
	"slices"

	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// freeBytes is the largest message that is read without a claim, so that a
	// ping or a lone command never waits for memory.
	freeBytes = 4 << 10
	// claimBytes is shared by the holders that have claims. One of them gets a
	// quarter at most. One that has none may also borrow from a reserve.
	claimBytes = 256 << 20
	claimParts = 4
)

// holder is all that comes under one name of credentials, however many
// connections and client ids it uses. It exists while it has a caller.
type holder struct {
	id      sequencer.Holder
	callers int
	// answers counts those that its callers have gathered or are sending.
	answers int
	// unanswered counts the commands whose digests its callers keep.
	unanswered int

	// Its part of the queue.
	lines  map[stream.ClientID]*line
	round  []*line // the front is served next
	credit int

	// claimed is the bytes of its messages, from before each is read until its
	// last command is taken.
	claimed int
	// claims wait in the order in which they would be met if all got bytes at the
	// same pace; paced is how many each would have got by now.
	claims []*claim
	paced  int64
	// loan is what it owes a reserve.
	loan loan
}

// claim is a wish to read a message.
type claim struct {
	caller  *caller
	bytes   int
	due     int64 // in holder.paced
	granted chan struct{}
}

// memory bounds the messages that a core holds.
type memory struct {
	limit, claimed int
	// overdrawn is what holders have claimed past the largest part. It takes nothing from the others.
	overdrawn int
	// holders counts those that have claimed any.
	holders int
	// reserves are for small messages, and for large ones.
	reserves [2]reserve
}

func (m *memory) fits(h *holder, bytes int) bool {
	if h.claimed == 0 {
		return len(m.reserveFor(bytes).line) == 0 && m.fitsFirst(bytes)
	}
	return m.withinLimit(bytes) && m.withinPart(h, bytes)
}

func (m *memory) withinLimit(bytes int) bool { return m.claimed-m.overdrawn+bytes <= m.limit }

func (m *memory) withinPart(h *holder, bytes int) bool {
	return h.claimed+bytes <= m.limit/max(m.holders, claimParts)
}

// release gives back bytes of a holder's, and grants the claims that then fit.
func (m *memory) release(h *holder, bytes int) {
	m.charge(h, -bytes)
	for len(h.claims) > 0 && m.fits(h, h.claims[0].bytes) {
		m.grantNext(h)
	}
	if len(h.claims) > 0 && h.claimed == 0 {
		m.reserveFor(h.claims[0].bytes).join(h)
	}
	m.serveLines()
}

func (m *memory) grantNext(h *holder) {
	c := h.claims[0]
	h.paced += int64(c.bytes / len(h.claims))
	h.claims[0], h.claims = nil, h.claims[1:]
	m.grant(c.caller, c.bytes)
	close(c.granted)
}

func (m *memory) grant(s *caller, bytes int) {
	if s.holder.claimed == 0 && !m.withinLimit(bytes) && m.fitsFirst(bytes) {
		s.holder.loan = m.reserveFor(bytes).lend(bytes)
	}
	s.claimed += bytes
	m.charge(s.holder, bytes)
}

func (m *memory) charge(h *holder, bytes int) {
	m.holders += min(h.claimed+bytes, 1) - min(h.claimed, 1)
	m.overdrawn += max(h.claimed+bytes, m.limit/claimParts) - max(h.claimed, m.limit/claimParts)
	m.claimed, h.claimed = m.claimed+bytes, h.claimed+bytes
	h.loan.repay(-bytes)
}

// giveBack releases what a caller has claimed and not queued, and drops its wish for more.
func (m *memory) giveBack(s *caller) {
	h, bytes := s.holder, s.claimed
	if s.claimed = 0; s.holding {
		h.claims = slices.DeleteFunc(h.claims, func(c *claim) bool { return c.caller == s })
	}
	m.release(h, bytes)
}

// claim waits until a caller may read a message of some size. The message
// stays with its sender meanwhile.
func (in *Intake) claim(ctx context.Context, s *caller, bytes int) error {
	if bytes <= freeBytes {
		return nil
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	h, m := s.holder, &in.queue.memory
	if s.ended {
		return context.Canceled
	}
	if len(h.claims) == 0 && m.fits(h, bytes) {
		m.grant(s, bytes)
		return nil
	}
	in.releaseHolder(h)
	var shared chan struct{}
	if s.connection != nil {
		if shared = s.connection.shared; s.connection.isShared {
			return m.overdraw(s, bytes)
		}
	}
	c := &claim{caller: s, bytes: bytes, due: h.paced + int64(bytes), granted: make(chan struct{})}
	behind, _ := slices.BinarySearchFunc(h.claims, c.due+1, func(c *claim, due int64) int { return cmp.Compare(c.due, due) })
	h.claims = slices.Insert(h.claims, behind, c)
	m.release(h, 0) // it may be the first now, and fit
	err := in.hold(ctx, s, c.granted, shared)
	if err != nil {
		m.giveBack(s)
	} else if slices.Contains(h.claims, c) { // the connection has got another call
		m.giveBack(s)
		err = m.overdraw(s, bytes)
	}
	s.holding = false
	return err
}

// keep gives back all of a caller's claim but what its decoded message holds.
func (in *Intake) keep(s *caller, bytes int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if spare := s.claimed - bytes; spare > 0 {
		s.claimed = bytes
		in.queue.memory.release(s.holder, spare)
	}
}
