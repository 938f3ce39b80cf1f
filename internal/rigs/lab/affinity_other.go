//go:build !linux

package lab

func allowedProcessors() func(name string) bool { return func(string) bool { return true } }
