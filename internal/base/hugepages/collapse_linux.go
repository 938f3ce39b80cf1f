package hugepages

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugeBytes = 2 << 20
	// leastFill is how much of a huge page must be in memory already. The rest is what it costs.
	leastFill = 0.75
	// restFactor spaces the moves, since whatever touches a page waits while it moves.
	restFactor = 20
)

// collapse is best effort. It changes no byte, so a mapping that changes meanwhile comes to no harm.
func collapse() {
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x rw-p 00000000 00:00 0", &from, &to); err != nil {
			continue // It is not the process's own memory.
		}
		for page := (from + hugeBytes - 1) &^ (hugeBytes - 1); page+hugeBytes <= to; page += hugeBytes {
			if fillOf(page) >= leastFill {
				began := time.Now()
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugeBytes, unix.MADV_COLLAPSE)
				time.Sleep(restFactor * time.Since(began))
			}
		}
	}
}

// fillOf returns the share of a huge page's place that is in memory.
func fillOf(page uintptr) float64 {
	resident := make([]byte, hugeBytes/os.Getpagesize())
	_, _, _ = unix.Syscall(unix.SYS_MINCORE, page, hugeBytes, uintptr(unsafe.Pointer(&resident[0])))
	return float64(bytes.Count(resident, []byte{1})) / float64(len(resident))
}
