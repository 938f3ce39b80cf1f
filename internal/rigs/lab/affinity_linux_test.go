package lab

import (
	"fmt"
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
