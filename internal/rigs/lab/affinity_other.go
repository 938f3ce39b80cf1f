//go:build !linux

package lab

import "errors"

func allowedProcessors() func(name string) bool { return func(string) bool { return true } }

func confine(int, int) error { return errors.New("slow_host needs Linux") }
