package store

// This file gives files their names, so that a name that is relied on is durable.

import (
	"errors"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"tidewater.example/tidewater/internal/base/vfs"
)

// strictFS fails every SyncDir after one that failed. That one may have covered
// the names of other goroutines, whose own calls would succeed. A fault in the sync of any file counts
// as such a failure too, which ends the log at its next Append.
type strictFS struct {
	vfs.FS
	syncing sync.Mutex
	failed  atomic.Pointer[error]
	// atStart is the one listing that all steps of a start share, since a long log has many files.
	atStart []vfs.Entry
}

func (s *strictFS) List(dir string) ([]vfs.Entry, error) {
	if s.atStart != nil {
		return s.atStart, nil
	}
	return s.FS.List(dir)
}

func (s *strictFS) SyncDir(dir string) error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	if s.err() == nil {
		if err := s.FS.SyncDir(dir); err != nil {
			s.failed.Store(&err)
		}
	}
	return s.err()
}

func (s *strictFS) Create(name string) (vfs.File, error) {
	file, err := s.FS.Create(name)
	if err != nil {
		return nil, err
	}
	return strictFile{file, s}, nil
}

type strictFile struct {
	vfs.File
	fs *strictFS
}

func (f strictFile) Sync() error {
	err := f.File.Sync()
	if vfs.IsFault(err) {
		f.fs.failed.CompareAndSwap(nil, new(err))
	}
	return err
}

func (s *strictFS) err() error {
	if err := s.failed.Load(); err != nil {
		return *err
	}
	return nil
}

// publish creates a file that is never seen without all that fill wrote.
func (f folder) publish(name string, fill func(vfs.File) error) (vfs.File, error) {
	temporary := f.path(name + temporarySuffix)
	file, err := f.fs.Create(temporary)
	if err != nil {
		return nil, err
	}
	if err = fill(file); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = f.install(temporary, name)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), ignoreMissing(f.fs.Remove(temporary)))
	}
	return file, nil
}

// writeFile atomically and durably gives a file its content.
func (f folder) writeFile(name string, parts ...[]byte) error {
	file, err := f.publish(name, func(file vfs.File) error { return file.WriteAt(0, parts...) })
	if err != nil {
		return err
	}
	return file.Close()
}

// writeInSteps is writeFile for a file that may be large. It syncs as it goes, so the log's
// syncs wait behind little of it. The figures are in journal/decisions: 7101.
func (f folder) writeInSteps(name string, whole []byte) error {
	const leastStepBytes, mostSteps = 256 << 10, 20
	stepBytes := max(leastStepBytes, len(whole)/mostSteps+1)
	file, err := f.publish(name, func(file vfs.File) (err error) {
		for at := 0; at < len(whole) && err == nil; at += stepBytes {
			end := min(at+stepBytes, len(whole))
			if err = file.WriteAt(int64(at), whole[at:end]); err == nil && end < len(whole) {
				err = file.Sync()
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return file.Close()
}

// install durably names the synced file at the path temporary. Until it has,
// a flag tells the next start that the name may be in the page cache alone.
func (f folder) install(temporary, name string) error {
	flag := f.path(name + unsyncedSuffix)
	file, err := f.fs.Create(flag)
	if err != nil {
		return err
	}
	if err = file.Close(); err == nil {
		err = f.fs.Rename(temporary, f.path(name))
	}
	if err == nil {
		err = f.fs.SyncDir(f.dir)
	}
	if err != nil {
		return err
	}
	return ignoreMissing(f.fs.Remove(flag))
}

// reinstall replaces each flagged file by a copy, which is the one atomic way to write a name again.
func (f folder) reinstall() error {
	entries, err := f.fs.List(f.dir)
	if err != nil {
		return err
	}
	for _, e := range entries {
		name, flagged := strings.CutSuffix(e.Name, unsyncedSuffix)
		if !flagged || !isOwn(name) {
			continue
		}
		err := f.copyFile(f, name)
		switch {
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, ErrDamaged): // Nothing rests on it.
			err = f.fs.Remove(f.path(e.Name))
		case errors.Is(err, syscall.ENOSPC) && strings.HasSuffix(name, snapshotSuffix):
			err = nil // Only a running core can free its disk, and a lost snapshot is fetched again.
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// remove removes those of some files that are there.
func (f folder) remove(names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, ignoreMissing(f.fs.Remove(f.path(name))))
	}
	return err
}
