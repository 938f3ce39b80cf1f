package store

// A core may run from a folder while another process reads it. Only its last segment grows, and a file that is
// removed or replaced stays readable for whoever has it open. So to open all files at once is to stop time.

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/internal/base/vfs"
)

// pinnedFS shows a folder as it was at one moment.
type pinnedFS struct {
	vfs.FS
	entries []vfs.Entry

	mu    sync.Mutex // Guards files.
	files map[string]*pinnedFile
}

// pinnedFile ends where it did at that moment.
type pinnedFile struct {
	vfs.File
	size  int64
	users atomic.Int64
}

// pin tries until no trim comes between its steps.
func (f folder) pin() (*pinnedFS, error) {
	for {
		p := &pinnedFS{FS: f.fs, files: map[string]*pinnedFile{}}
		steady, err := p.openAll(f)
		if steady && err == nil {
			return p, nil
		}
		p.close()
		if err != nil {
			return nil, err
		}
	}
}

func (p *pinnedFS) openAll(f folder) (steady bool, _ error) {
	before, err := f.readMeta()
	if err != nil {
		return false, err
	}
	entries, err := f.fs.List(f.dir)
	if err != nil {
		return false, err
	}
	p.entries = slices.DeleteFunc(entries, func(e vfs.Entry) bool { return !isOwn(e.Name) })
	for _, e := range p.entries {
		file, err := f.fs.Open(f.path(e.Name))
		switch {
		case err == nil:
			p.files[e.Name] = &pinnedFile{File: file, size: e.Size}
			p.files[e.Name].users.Add(1)
		case !errors.Is(err, fs.ErrNotExist) && !vfs.IsFault(err): // Its reader meets those again.
			return false, err
		}
	}
	// A listing is not of one moment: it may have a new segment, and an old size of the one before.
	again, err := f.fs.List(f.dir)
	if err != nil {
		return false, err
	}
	again = slices.DeleteFunc(again, func(e vfs.Entry) bool { return !isOwn(e.Name) })
	if !slices.EqualFunc(p.entries, again, func(a, b vfs.Entry) bool { return a.Name == b.Name }) {
		return false, nil
	}
	p.entries = again
	for _, e := range again {
		if file := p.files[e.Name]; file != nil {
			file.size = e.Size
		}
	}
	after, err := f.readMeta()
	return bytes.Equal(before.encode(), after.encode()), err
}

func (p *pinnedFS) List(string) ([]vfs.Entry, error) { return slices.Clone(p.entries), nil }

func (p *pinnedFS) Open(path string) (vfs.File, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	file := p.files[filepath.Base(path)]
	if file == nil {
		return p.FS.Open(path)
	}
	file.users.Add(1)
	return file, nil
}

func (p *pinnedFS) release(name string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if file := p.files[name]; file != nil {
		delete(p.files, name)
		_ = file.Close() // It was only read.
	}
}

func (p *pinnedFS) close() {
	for _, e := range p.entries {
		p.release(e.Name)
	}
}

// heldBytes returns the size of the files that have been removed, and take space only because they are pinned.
func (p *pinnedFS) heldBytes(dir string) (held int64, _ error) {
	left, err := p.FS.List(dir)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, file := range p.files {
		held += file.size
	}
	for _, e := range left {
		if file := p.files[e.Name]; file != nil {
			held -= file.size
		}
	}
	return held, err
}

func (f *pinnedFile) Size() (int64, error) { return f.size, nil }

func (f *pinnedFile) ReadAt(b []byte, offset int64) (int, error) {
	return io.NewSectionReader(f.File, 0, f.size).ReadAt(b, offset)
}

func (f *pinnedFile) Close() error {
	if f.users.Add(-1) > 0 {
		return nil
	}
	return f.File.Close()
}
