//go:build !linux

package process

import "syscall"

// childAttributes leaves a node in its parent's process group, which is the
// only way here to end it along with a parent that is killed.
func childAttributes() *syscall.SysProcAttr { return nil }
