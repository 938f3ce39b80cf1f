package transport

// UsualUnsentBytes bounds what a socket holds beyond the data in flight. It
// covers one block at peak, so a write to a healthy peer returns at once.
const UsualUnsentBytes = 256 << 10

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
	if socket, ok := c.session.wire.Conn.(interface{ SetUnsentLimit(bytes int) }); ok {
		socket.SetUnsentLimit(UsualUnsentBytes << doublings)
	}
}
