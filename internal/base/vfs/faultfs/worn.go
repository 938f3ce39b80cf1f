package faultfs

import (
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"tidewater.example/tidewater/internal/base/vfs"
)

// Worn puts bad spots under the files of another file system. A spot stays with
// its name until another file is renamed to that.
type Worn struct {
	vfs.FS
	spots  sync.Map // By name.
	outage atomic.Pointer[outage]
}

type outage struct {
	suffix string
	err    error
}

// FailReads makes all reads fail of the files whose names end so, until it is called with no error.
func (w *Worn) FailReads(suffix string, err error) { w.outage.Store(&outage{suffix, err}) }

type spot struct {
	offset     int64
	unreadable bool
	cached     bool // The page cache still has the good byte.
}

// Break makes every read that covers a byte of a file fail with EIO.
func (w *Worn) Break(name string, offset int64) {
	w.spots.Store(name, spot{offset: offset, unreadable: true})
}

// Rot changes a byte on the disk. Reads show it only once the file was evicted.
func (w *Worn) Rot(name string, offset int64) {
	w.spots.Store(name, spot{offset: offset, cached: true})
}

// Open implements vfs.FS.
func (w *Worn) Open(name string) (vfs.File, error) {
	f, err := w.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return wornFile{File: f, fs: w, name: name}, nil
}

// Rename implements vfs.FS.
func (w *Worn) Rename(oldName, newName string) error {
	w.spots.Delete(newName)
	if s, ok := w.spots.LoadAndDelete(oldName); ok {
		w.spots.Store(newName, s)
	}
	return w.FS.Rename(oldName, newName)
}

type wornFile struct {
	vfs.File
	fs   *Worn
	name string
}

func (f wornFile) ReadAt(p []byte, offset int64) (int, error) {
	if o := f.fs.outage.Load(); o != nil && o.err != nil && strings.HasSuffix(f.name, o.suffix) {
		return 0, &fs.PathError{Op: "read", Path: f.name, Err: o.err}
	}
	n, err := f.File.ReadAt(p, offset)
	found, _ := f.fs.spots.Load(f.name)
	if s, ok := found.(spot); ok && !s.cached && offset <= s.offset && s.offset < offset+int64(n) {
		if s.unreadable {
			return 0, &fs.PathError{Op: "read", Path: f.name, Err: syscall.EIO}
		}
		p[s.offset-offset]++
	}
	return n, err
}

func (f wornFile) Evict(offset, length int64) {
	found, _ := f.fs.spots.Load(f.name)
	if s, ok := found.(spot); ok && offset <= s.offset && (length == 0 || s.offset < offset+length) {
		s.cached = false
		f.fs.spots.CompareAndSwap(f.name, found, s)
	}
}
