package lab

import (
	"fmt"
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyTheProcessorsThatTasksetAllowsCount(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test.
	var all, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		t.Fatal(err)
	}
	for number := 0; one.Count() == 0; number++ {
		if all.IsSet(number) {
			one.Set(number)
		}
	}
	if err := unix.SchedSetaffinity(0, &one); err != nil {
		t.Fatal(err)
	}
	allowed := allowedProcessors()
	for number := range 1024 {
		if name := fmt.Sprint("cpu", number); allowed(name) != one.IsSet(number) {
			t.Errorf("%s counts: %v", name, allowed(name))
		}
	}
}

func TestAConfinedProcessGetsItsProcessorsBack(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "600")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Wait() }) // the test's context has ended it
	count := func(pid int) int {
		var set unix.CPUSet
		if err := unix.SchedGetaffinity(pid, &set); err != nil {
			t.Fatal(err)
		}
		return set.Count()
	}
	pid, all := child.Process.Pid, count(0)
	for _, c := range []struct{ processors, want int }{{1, 1}, {0, all}} {
		if err := confine(pid, c.processors); err != nil || count(pid) != c.want {
			t.Errorf("confined to %d, it has %d: %v", c.processors, count(pid), err)
		}
	}
	if confine(pid, all+1) == nil {
		t.Error("it got more processors than there are")
	}
}
