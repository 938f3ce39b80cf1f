package vfs

import "golang.org/x/sys/unix"

var corruptions = []unix.Errno{unix.EDEVERR}

// BootID implements FS.
func (OS) BootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }

func (osFile) startWriting(_, _ int64) {}

func (osFile) Evict(_, _ int64) {}

func freeBytes(s *unix.Statfs_t) int64 { return int64(s.Bavail) * int64(s.Bsize) }
