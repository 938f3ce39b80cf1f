package vfs

import (
	"errors"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestFreeSpaceIsCountedInFragments(t *testing.T) {
	if got := freeBytes(&unix.Statfs_t{Bavail: 10, Bsize: 1 << 20, Frsize: 4096}); got != 40960 {
		t.Errorf("got %d bytes", got)
	}
}

func TestDiskWithoutInodesIsFull(t *testing.T) {
	for _, c := range []struct {
		files, free uint64
		want        int64
	}{{1000, 0, 0}, {1000, 3, 0}, {1000, 31, 40960}, {1000, 500, 40960}, {0, 0, 40960}} {
		if got := freeBytes(&unix.Statfs_t{Bavail: 10, Frsize: 4096, Files: c.files, Ffree: c.free}); got != c.want {
			t.Errorf("with %d of %d inodes free, %d bytes are, want %d", c.free, c.files, got, c.want)
		}
	}
}

func TestALockEndsThoughAChildSharesItsDescriptor(t *testing.T) {
	dir := t.TempDir()
	for range 2 {
		lock, err := OS{}.Lock(dir)
		if err != nil {
			t.Fatal(err)
		}
		shared, err := unix.Dup(int(lock.(heldLock).file.Fd()))
		if err := errors.Join(err, lock.Close()); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = unix.Close(shared) })
	}
}

// The race detector fails this if a call can use a descriptor that has been closed, and may be another file's by then.
func TestAFileCanBeClosedWhileItIsInUse(t *testing.T) {
	f, err := OS{}.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	var calls sync.WaitGroup
	for _, call := range []func() error{f.Sync, func() error { return f.WriteAt(0, []byte("x")) }, func() error { f.Evict(0, 0); return nil }, f.Close} {
		calls.Go(func() { _ = call() })
	}
	calls.Wait()
	if f.Sync() == nil || f.WriteAt(0, []byte("x")) == nil {
		t.Error("a closed file still works")
	}
}
