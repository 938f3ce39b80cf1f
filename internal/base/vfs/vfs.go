// Package vfs is the file system as the log sees it: small enough that a test
// can stand in for it and cut the power.
package vfs

import (
	"errors"
	"fmt"
	"io"
	"time"

	"tidewater.example/tidewater/internal/base/bounded"
)

// ErrLocked is returned by Lock for a folder that somebody else holds.
var ErrLocked = errors.New("locked by another process")

// ErrNotPrivate is the cause of a failure of MakePrivateDir.
var ErrNotPrivate = errors.New("is not private")

// FS is a file system, safe for concurrent use. A name that was created,
// renamed or removed is durable only after SyncDir. A missing name gives an
// error that matches fs.ErrNotExist.
type FS interface {
	// Create makes an empty file, in place of any that has the name.
	Create(name string) (File, error)
	// Open opens a file for everything but writing.
	Open(name string) (File, error)
	// Rename replaces newName atomically. Both are in the same folder.
	Rename(oldName, newName string) error
	// Remove removes a file. Whoever has it open can still read it.
	Remove(name string) error
	// MakeDir durably makes a folder and its parents, if they are missing.
	MakeDir(dir string) error
	// MakePrivateDir is MakeDir for a folder in a place that others can write to.
	// It fails with ErrNotPrivate unless this user alone decides what is in it.
	MakePrivateDir(dir string) error
	// List returns the files in a folder, sorted by name.
	List(dir string) ([]Entry, error)
	// SyncDir makes the folder's names durable, but not those of one that failed.
	SyncDir(dir string) error
	// Lock holds a folder until the result is closed or the process ends.
	Lock(dir string) (io.Closer, error)
	// Free returns the bytes that can still be written under dir.
	Free(dir string) (int64, error)
	// BootID returns a string that changes whenever the machine starts.
	BootID() (string, error)
}

// File is an open file.
type File interface {
	io.ReaderAt
	io.Closer
	// WriteAt writes the parts one after another, from offset on.
	WriteAt(offset int64, parts ...[]byte) error
	// Sync makes the content and the size durable. What a failed one covered may
	// still read well, also in another process, and no later one writes it.
	Sync() error
	// Size returns the size in bytes.
	Size() (int64, error)
	// Evict drops a synced range from the page cache, so that the next read of it
	// goes to the disk. A length of 0 reaches to the end.
	Evict(offset, length int64)
}

// Entry describes a file in a folder.
type Entry struct {
	Name     string
	Size     int64
	Modified time.Time
}

// ReadFile returns the content of a small file, as the disk has it.
func ReadFile(fs FS, name string) ([]byte, error) {
	f, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	f.Evict(0, 0)
	size, err := f.Size()
	if err := bounded.Check(size, bounded.Text); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", name, err), f.Close())
	}
	data := make([]byte, size)
	if size > 0 {
		_, err = f.ReadAt(data, 0)
	}
	return data, errors.Join(err, f.Close())
}
