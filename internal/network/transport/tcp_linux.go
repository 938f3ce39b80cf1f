package transport

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// tuneSocket is best effort: a socket without these options is slower, not
// wrong, and BBR reports what is missing.
func tuneSocket(fd uintptr) {
	_ = askForBBR(int(fd))
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, UsualUnsentBytes)
}

// giveUpAfter bounds how long written data may stay unsent or unacknowledged.
// It is best effort too.
func giveUpAfter(fd uintptr, d time.Duration) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(d.Milliseconds()))
}

// GiveUpAfter implements limited.
func (s *socket) GiveUpAfter(d time.Duration) {
	_ = s.raw.Control(func(fd uintptr) { giveUpAfter(fd, d) }) // fails only once the socket is closed
}

// HoldUnsent implements queued.
func (s *socket) HoldUnsent(bytes int) {
	_ = s.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}

func stopListening(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RDWR) }

func askForBBR(fd int) error {
	return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}

// bbrGranted saves a socket for each status, which a receiver reports every few seconds.
var bbrGranted atomic.Bool

// BBR reports whether the system has granted BBR to this process's sockets.
func BBR() bool {
	if bbrGranted.Load() {
		return true
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(fd) }()
	bbrGranted.Store(askForBBR(fd) == nil)
	return bbrGranted.Load()
}
