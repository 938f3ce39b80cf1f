package lab

import (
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
