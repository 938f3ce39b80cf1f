package shape

import (
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// makeTransparent keeps a loopback socket from adding conditions of its own: it
// must not pace, and it must hold all that is on the simulated wire. It is best
// effort, because a socket left as it was can only deliver later.
func makeTransparent(c net.Conn) {
	tcp, ok := c.(interface {
		syscall.Conn
		SetReadBuffer(int) error
	})
	if !ok {
		return
	}
	_ = tcp.SetReadBuffer(windowBytes / 2) // the kernel doubles it
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, math.MaxInt32)
		})
	}
}
