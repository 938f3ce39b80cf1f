package intake

import (
	"fmt"

	"connectrpc.com/connect"

	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/network/rpc"
)

// connection is the submit calls of one HTTP connection. They share its receive
// window, which a message that waits unread uses up. The calls whose messages may be
// read would then get no more bytes, and never give back what that one waits for. So
// only a lone call waits for its claim; others overdraw, or are refused.
type connection struct {
	calls int
	// shared is closed once there have been two calls at once.
	shared   chan struct{}
	isShared bool
}

// join counts a caller among the calls of the connection from an address, until leave.
func (in *Intake) join(s *caller, address string) (leave func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	c := in.connections[address]
	if c == nil {
		c = &connection{shared: make(chan struct{})}
		in.connections[address] = c
	} else if !c.isShared {
		c.isShared = true
		close(c.shared)
	}
	c.calls, s.connection = c.calls+1, c
	return func() {
		in.mu.Lock()
		defer in.mu.Unlock()
		if c.calls--; c.calls == 0 {
			delete(in.connections, address)
		}
	}
}

// overdraw grants a claim that cannot wait, while all together are within the limit.
// A holder that is within its part may take them to twice that.
func (m *memory) overdraw(s *caller, bytes int) error {
	most := m.limit
	if h := s.holder; h.claimed == 0 || m.withinPart(h, bytes) {
		most *= 2
	}
	if !m.fits(s.holder, bytes) && m.claimed+bytes > most {
		return rpc.Refusal(connect.CodeResourceExhausted, fmt.Errorf(
			"%w: over the limit of %d MiB of messages at once, for calls that share a connection", submit.ErrRefused, m.limit>>20))
	}
	m.grant(s, bytes)
	return nil
}
