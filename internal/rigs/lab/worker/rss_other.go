//go:build !linux

package worker

import (
	"runtime"
	"syscall"
)

// peakRSS returns the most resident memory that this process has had, in bytes.
func peakRSS() (uint64, error) {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	if runtime.GOOS != "darwin" {
		usage.Maxrss *= 1024
	}
	return uint64(usage.Maxrss), err
}
