package transport

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestASocketHoldsWhatItIsAskedToAndThenAsLittleAsBefore(t *testing.T) {
	conn, _ := pair(t, nil)
	raw, err := conn.session.wire.Conn.(*socket).SyscallConn()
	check(t, err)
	for _, c := range []struct{ asked, limit int }{{1, UsualUnsentBytes}, {3 << 20, 4 << 20}, {1 << 20, 1 << 20}, {0, UsualUnsentBytes}} {
		conn.HoldUnsent(c.asked)
		var limit int
		check(t, raw.Control(func(fd uintptr) { limit, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT) }))
		check(t, err)
		if limit != c.limit {
			t.Errorf("asked for %d bytes, it holds up to %d", c.asked, limit)
		}
	}
}
