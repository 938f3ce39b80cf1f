package transport

import "time"

const (
	// UsualUnsentBytes bounds what a socket holds beyond the data in flight. It
	// covers one block at peak, so a write to a healthy peer returns at once.
	UsualUnsentBytes = 256 << 10
	// slowUnsentBytes takes its place for a peer that takes less than twice as much a second.
	slowUnsentBytes = 16 << 10
)

// queued is a connection on which the system holds data that it has yet to send.
type queued interface {
	HoldUnsent(bytes int)
}

// Backlog fits what the system holds for a session to the pace of one writer. Pings of HTTP/2 and their answers wait behind
// that, and on a thin line a full queue would outlast them. It is not safe for concurrent use.
type Backlog struct {
	socket queued // nil if the system cannot be told
	holds  int
	// bytes have been written since a time.
	bytes int
	since time.Time
}

// NewBacklog begins with a short queue.
func (s *Session) NewBacklog() *Backlog {
	b := &Backlog{since: time.Now()}
	b.socket, _ = s.wire.Conn.(queued)
	b.hold(slowUnsentBytes)
	return b
}

// Wrote follows each write. b may be nil.
func (b *Backlog) Wrote(bytes int) {
	if b == nil {
		return
	}
	switch b.bytes += bytes; {
	case time.Since(b.since) > time.Second:
		b.hold(slowUnsentBytes)
	case b.bytes >= 2*UsualUnsentBytes:
		b.hold(UsualUnsentBytes)
	default:
		return
	}
	b.bytes, b.since = 0, time.Now()
}

func (b *Backlog) isFast() bool { return b != nil && b.holds == UsualUnsentBytes }

func (b *Backlog) hold(bytes int) {
	if b.socket != nil && b.holds != bytes {
		b.socket.HoldUnsent(bytes)
	}
	b.holds = bytes
}

// HoldUnsent lets the socket take at least so many bytes beyond the data in flight, and never less than is
// usual. The system goes on sending those while the process does not run, but no notice can overtake them.
//
// The limit moves by doublings, so that a caller may follow a noisy estimate without a system call each time.
func (c *Conn) HoldUnsent(bytes int) {
	doublings := int32(0)
	for UsualUnsentBytes<<doublings < bytes {
		doublings++
	}
	if c.unsentDoublings.Swap(doublings) == doublings {
		return
	}
	if socket, ok := c.session.wire.Conn.(queued); ok {
		socket.HoldUnsent(UsualUnsentBytes << doublings)
	}
}
