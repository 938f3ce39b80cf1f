//go:build linux || darwin

package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// maxParts is IOV_MAX, the most parts that one system call writes.
	maxParts = 1024
	// stepBytes is about how much of a long write is handed to the disk at a time.
	stepBytes = 1 << 20
)

// Create implements FS.
func (OS) Create(name string) (File, error) { return open(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC) }

// Open implements FS.
func (OS) Open(name string) (File, error) { return open(name, os.O_RDONLY) }

func open(name string, flag int) (File, error) {
	f, err := os.OpenFile(filepath.Clean(name), flag, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

// MakePrivateDir implements FS.
func (o OS) MakePrivateDir(dir string) error {
	dir = filepath.Clean(dir)
	if err := o.MakeDir(dir); err != nil {
		return err
	}
	var s unix.Stat_t
	switch err := unix.Lstat(dir, &s); {
	case err != nil:
		return &fs.PathError{Op: "lstat", Path: dir, Err: err}
	case s.Mode&unix.S_IFMT != unix.S_IFDIR:
		return fmt.Errorf("%s %w: it is a symbolic link or a file", dir, ErrNotPrivate)
	case int(s.Uid) != os.Geteuid():
		return fmt.Errorf("%s %w: it belongs to user %d", dir, ErrNotPrivate, s.Uid)
	case s.Mode&(unix.S_IWGRP|unix.S_IWOTH) != 0:
		return fmt.Errorf("%s %w: other users can write to it", dir, ErrNotPrivate)
	}
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if e.Type()&fs.ModeSymlink != 0 {
			return fmt.Errorf("%s %w: %s in it is a symbolic link", dir, ErrNotPrivate, e.Name())
		}
	}
	return err
}

// Lock implements FS. NFS locks a file only if it is open for writing, which a folder or a read-only file cannot be.
func (OS) Lock(path string) (io.Closer, error) {
	f, err := os.OpenFile(filepath.Clean(path), os.O_RDWR, 0)
	if err != nil {
		f, err = os.Open(filepath.Clean(path))
	}
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(err, f.Close())
	}
	return heldLock{f}, nil
}

type heldLock struct{ file *os.File }

// Close unlocks first, since a child process shares the descriptor from its fork to its exec.
func (l heldLock) Close() error {
	return errors.Join(unix.Flock(int(l.file.Fd()), unix.LOCK_UN), l.file.Close())
}

func giveOwnerOf(old fs.FileInfo, f *os.File) error {
	owner := old.Sys().(*syscall.Stat_t)
	return f.Chown(int(owner.Uid), int(owner.Gid))
}

// Free implements FS.
func (OS) Free(dir string) (int64, error) {
	var s unix.Statfs_t
	if err := unix.Statfs(dir, &s); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: dir, Err: err}
	}
	return freeBytes(&s), nil
}

type osFile struct{ *os.File }

// control makes a system call. A Close meanwhile frees the descriptor only afterwards, so no call reaches another file.
func (f osFile) control(call func(fd int) error) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = call(int(fd)) }); closed != nil {
		return closed
	}
	return err
}

// WriteAt lets the disk start on one step while it copies the next, since a sync
// follows every write.
func (f osFile) WriteAt(offset int64, parts ...[]byte) error {
	parts = slices.Clone(parts)
	for len(parts) > 0 {
		var n int
		err := f.control(func(fd int) (err error) {
			n, err = unix.Pwritev(fd, firstStep(parts), offset)
			return err
		})
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			return &fs.PathError{Op: "write", Path: f.Name(), Err: err}
		}
		step := offset
		offset += int64(n)
		for len(parts) > 0 && n >= len(parts[0]) {
			n, parts = n-len(parts[0]), parts[1:]
		}
		if n > 0 {
			parts[0] = parts[0][n:]
		}
		if len(parts) > 0 {
			f.startWriting(step, offset-step)
		}
	}
	return nil
}

// firstStep returns the parts for one system call.
func firstStep(parts [][]byte) [][]byte {
	count := 0
	for bytes := 0; count < min(len(parts), maxParts) && bytes < stepBytes; count++ {
		bytes += len(parts[count])
	}
	return parts[:count]
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
