package main

import (
	"context"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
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
	if !slices.ContainsFunc(n.receivers, func(name string) bool { return len(spoolFiles(n.path(name, "data"))) > 0 }) {
		n.load.trouble("no receiver has a spool's file to rot")
	}
	n.ail(rotting, rest...)
	for range 4 { // long enough for what they miss to leave their neighbors' memory
		n.hold(n.away(gone))
	}
	n.start(gone...)
	n.hold(history.Fault{Excused: gone})
	n.ail(healthy, rest...)
	n.restart(syscall.SIGKILL, rest[:1]) // so that it loads what has rotted
}

// rotWhileAiling damages the files of this process's spool.
func rotWhileAiling(ctx context.Context, dataDir string) {
	for sleep(ctx, 100*time.Millisecond) {
		if !(ailingDisk{dataDir: dataDir}).has(rotting) {
			continue
		}
		for _, name := range spoolFiles(dataDir) {
			if file, err := os.OpenFile(name, os.O_RDWR, 0); err == nil { // the spool may have deleted it
				rot(file)
				_ = file.Close()
			}
		}
	}
}

func spoolFiles(dataDir string) []string {
	names, _ := filepath.Glob(filepath.Join(dataDir, "spool", "*.spool")) // the pattern is good
	return names
}

// rot ignores errors, which only leave a file whole.
func rot(file *os.File) {
	size, _ := file.Seek(0, io.SeekEnd)
	if size == 0 {
		return
	}
	at, stretch := rand.Int64N(size), make([]byte, 1+rand.IntN(4096))
	switch choice := rand.IntN(20); {
	case choice == 0:
		_ = file.Truncate(at)
	case choice < 10:
		_, _ = file.ReadAt(stretch, rand.Int64N(size))
		_, _ = file.WriteAt(stretch, at)
	default:
		_, _ = file.ReadAt(stretch[:1], at)
		_, _ = file.WriteAt([]byte{stretch[0] ^ 1<<rand.IntN(8)}, at)
	}
}
