package vfs

import "golang.org/x/sys/unix"

// BootID implements FS.
func (OS) BootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }

// Birth implements FS. A copy can be given any time of creation here, so it tells nothing.
func (OS) Birth(string) string { return "" }

func (osFile) startWriting(_, _ int64) {}

func (osFile) Evict(_, _ int64) {}

func freeBytes(s *unix.Statfs_t) int64 { return int64(s.Bavail) * int64(s.Bsize) }
