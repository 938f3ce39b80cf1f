package lab

import (
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// allowedProcessors returns a test of whether the caller may run on a processor, such as "cpu3".
func allowedProcessors() func(name string) bool {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		set.Fill()
	}
	return func(name string) bool {
		number, err := strconv.Atoi(strings.TrimPrefix(name, "cpu"))
		return err == nil && set.IsSet(number)
	}
}

// confine lets a process run only on the first so many of the caller's processors, or on all of them if that is 0.
func confine(pid, processors int) error {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return err
	}
	if processors > set.Count() {
		return fmt.Errorf("slow_host asks for %d processors, and the lab has %d", processors, set.Count())
	}
	for last := len(set)*strconv.IntSize - 1; processors > 0 && set.Count() > processors; last-- {
		set.Clear(last)
	}
	// A thread starts with its maker's processors, so one that is made meanwhile needs another pass.
	for moved := true; moved; {
		var err error
		moved, err = moveThreads(pid, &set)
		if err != nil {
			return err
		}
	}
	return nil
}

// moveThreads gives each thread of a process a set of processors, and reports whether any had another.
func moveThreads(pid int, to *unix.CPUSet) (moved bool, _ error) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid)) // the pattern is well formed
	for _, path := range threads {
		thread, _ := strconv.Atoi(filepath.Base(path)) // each is named by its number
		var had unix.CPUSet
		err := unix.SchedGetaffinity(thread, &had)
		if err == nil && had != *to {
			moved, err = true, unix.SchedSetaffinity(thread, to)
		}
		if err != nil && !errors.Is(err, unix.ESRCH) { // it may have ended
			return false, err
		}
	}
	return moved, nil
}
