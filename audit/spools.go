package main

import (
	"context"
	"math/rand/v2"
	"syscall"
	"time"

	"tidewater.example/tidewater/audit/history"
)

// rotting is a receiver's ailment: its disk changes, misplaces and loses what the spool has written.
const rotting ailment = "rotting"

// rotSpools has receivers return from a crash, and catch up from neighbors whose disks have rotted meanwhile.
func (n *nemesis) rotSpools() {
	gone := n.some(n.receivers, n.third())
	rest := n.some(without(n.receivers, gone), len(n.receivers)-len(gone))
	n.stop(syscall.SIGKILL, gone...)
	n.ail(rotting, rest...)
	for range 4 { // long enough for what they miss to leave their neighbors' memory
		n.hold(n.away(gone))
	}
	n.start(gone...)
	n.hold(history.Fault{Excused: gone})
	n.ail(healthy, rest...)
}

// rotWhileAiling damages this process's files that have no name, as those of a spool have none.
func rotWhileAiling(ctx context.Context, dataDir string) {
	for sleep(ctx, 100*time.Millisecond) {
		if !(ailingDisk{dataDir: dataDir}).has(rotting) {
			continue
		}
		for fd := range 512 {
			if sizeIfNameless(fd) == 0 {
				continue
			}
			if own, err := syscall.Dup(fd); err == nil { // a copy stays the same file, whatever the spool closes
				rot(own)
				_ = syscall.Close(own)
			}
		}
	}
}

// sizeIfNameless is 0 for any other descriptor.
func sizeIfNameless(fd int) int64 {
	var info syscall.Stat_t
	if syscall.Fstat(fd, &info) != nil || info.Mode&syscall.S_IFMT != syscall.S_IFREG || info.Nlink > 0 {
		return 0
	}
	return info.Size
}

// rot ignores errors, which only leave a file whole.
func rot(fd int) {
	size := sizeIfNameless(fd)
	if size == 0 {
		return
	}
	at, stretch := rand.Int64N(size), make([]byte, 1+rand.IntN(4096))
	switch choice := rand.IntN(20); {
	case choice == 0:
		_ = syscall.Ftruncate(fd, at)
	case choice < 10:
		_, _ = syscall.Pread(fd, stretch, rand.Int64N(size))
		_, _ = syscall.Pwrite(fd, stretch, at)
	default:
		_, _ = syscall.Pread(fd, stretch[:1], at)
		_, _ = syscall.Pwrite(fd, []byte{stretch[0] ^ 1<<rand.IntN(8)}, at)
	}
}
