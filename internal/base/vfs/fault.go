package vfs

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// FaultPatience is how long reads must have failed before their bytes count as lost.
	FaultPatience = 10 * time.Second
	retryEvery    = FaultPatience / retries
	retries       = 40
)

// IsFault reports whether the disk or its file system has failed to give some bytes. That may pass or last,
// and says nothing about the bytes.
func IsFault(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && (errno == syscall.EIO || slices.Contains(corruptions, errno))
}

// Patient is a file system on which a read that meets a fault is tried again, for FaultPatience.
// Once a fault has outlasted that, no read waits any more.
type Patient struct {
	FS
	failures atomic.Int64 // In a row.
}

// End has no later read wait. None may be under way.
func (p *Patient) End() { p.failures.Store(retries) }

func (p *Patient) retry(try func() error) error {
	err := try()
	for IsFault(err) && p.failures.Add(1) <= retries {
		time.Sleep(retryEvery)
		err = try()
		if !IsFault(err) {
			p.failures.Store(0)
		}
	}
	return err
}

// Open implements FS.
func (p *Patient) Open(name string) (File, error) {
	var file File
	err := p.retry(func() (err error) {
		file, err = p.FS.Open(name)
		return err
	})
	if err != nil {
		return nil, err
	}
	return patientFile{file, p}, nil
}

type patientFile struct {
	File
	fs *Patient
}

func (f patientFile) ReadAt(b []byte, offset int64) (n int, _ error) {
	err := f.fs.retry(func() (err error) {
		n, err = f.File.ReadAt(b, offset)
		return err
	})
	return n, err
}
