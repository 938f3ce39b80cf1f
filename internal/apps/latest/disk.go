package latest

// Pebble ends the process when its log cannot be written, and a receiver must outlive its disk. So Pebble never
// sees such a failure: the call waits, and the view refuses meanwhile.

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// patientDisk repeats a write until it succeeds. After a failed sync it never returns, since nobody knows what was lost.
type patientDisk struct {
	vfs.FS

	mu      sync.Mutex // guards the fields below
	waiting int
	cause   error
}

// trouble returns why a write waits, or nil.
func (d *patientDisk) trouble() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.waiting == 0 {
		return nil
	}
	return d.cause
}

// wait returns the function that ends the wait.
func (d *patientDisk) wait(cause error) (over func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting, d.cause = d.waiting+1, cause
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.waiting--
	}
}

func (d *patientDisk) repeat(try func() error) {
	err := try()
	if err == nil {
		return
	}
	if errors.Is(err, syscall.ENOSPC) {
		err = fmt.Errorf("the view's disk is full, and it goes on once there is room: %w", err)
	} else {
		err = fmt.Errorf("the view cannot write to its disk, and keeps trying: %w", err)
	}
	defer d.wait(err)()
	for ; err != nil; err = try() {
		time.Sleep(time.Second / 4)
	}
}

// halt returns only without an error.
func (d *patientDisk) halt(err error) error {
	if err != nil {
		d.wait(fmt.Errorf("the view's database has failed, so check the disk and restart the receiver: %w", err))
		select {}
	}
	return nil
}

func (d *patientDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f := patientFile{disk: d}
	d.repeat(func() (err error) {
		f.File, err = d.FS.Create(name, category)
		return err
	})
	return f, nil
}

// ReuseForWrite does not, since that takes two steps, and could not be repeated.
func (d *patientDisk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	_ = d.Remove(old) // or the next start does
	return d.Create(name, category)
}

func (d *patientDisk) OpenDir(name string) (vfs.File, error) {
	dir, err := d.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return patientFile{dir, d}, nil
}

type patientFile struct {
	vfs.File
	disk *patientDisk
}

func (f patientFile) Write(p []byte) (written int, _ error) {
	f.disk.repeat(func() error {
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
	return written, nil
}

func (f patientFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.disk.halt(err)
}

func (f patientFile) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	return full, f.disk.halt(err)
}

func (f patientFile) Sync() error     { return f.disk.halt(f.File.Sync()) }
func (f patientFile) SyncData() error { return f.disk.halt(f.File.SyncData()) }
func (f patientFile) Close() error    { return f.disk.halt(f.File.Close()) }
