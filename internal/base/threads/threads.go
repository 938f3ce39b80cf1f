// Package threads gives a process no more threads than it keeps busy. With a spare one, each goroutine that wakes
// another also wakes a thread, which mostly finds nothing to do.
//
// A process that runs short gets all its threads back at once, and gives them up slowly.
//
// The reasons are in journal/decisions: 7500.
package threads

import (
	"context"
	"math"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
)

const (
	lookEvery = 250 * time.Millisecond
	// Threads are short once they are fullShare busy, or a goroutine waits longestTurn behind the others.
	// Only that wait shows it where the machine gives them little time.
	fullShare   = 0.6
	longestTurn = 20 * time.Millisecond
	// They are cut to as few as would have been easyShare busy at most, in each of the last calmLooks.
	easyShare = 0.4
	calmLooks = 8
)

// Fit sets GOMAXPROCS until ctx ends, unless the environment does. Whatever is sized by that must be made first.
// It is for programs, and not for libraries.
func Fit(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	defer runtime.SetDefaultGOMAXPROCS()
	var recent history
	for used, at := processorTime(), time.Now(); wake.After(ctx, lookEvery) == nil; used, at = processorTime(), time.Now() {
		woke := time.Now()
		runtime.Gosched() // What a timer wakes runs first, and would see no queue.
		turn, threads := time.Since(woke), runtime.GOMAXPROCS(0)
		busy := float64(processorTime()-used) / float64(time.Since(at))
		switch wanted := recent.wanted(threads, busy, turn); {
		case wanted > threads:
			runtime.SetDefaultGOMAXPROCS() // which follows the container's limit
		case wanted < threads:
			runtime.GOMAXPROCS(wanted)
		}
	}
}

// history has the processors that were busy at the latest looks since threads were short.
type history []float64

// wanted takes a look, and returns the threads to go on with. Any more than there are stands for all.
func (h *history) wanted(threads int, busy float64, turn time.Duration) int {
	if busy > fullShare*float64(threads) || turn > longestTurn {
		*h = nil
		return math.MaxInt
	}
	if *h = append(*h, busy); len(*h) < calmLooks {
		return threads
	}
	enough := int(slices.Max(*h)/easyShare) + 1
	*h = slices.Delete(*h, 0, 1)
	return min(enough, threads)
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
