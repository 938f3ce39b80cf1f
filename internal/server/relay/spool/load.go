package spool

// A spool takes over the blocks that an earlier process has left, and deletes all else of that one's.

import (
	"errors"
	"fmt"
	"path/filepath"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/stream"
)

// nameFormat has a segment's generation and its serial number. Each Clear begins a generation, and only the
// last is loaded. So a file that could not be deleted does not come back beside those of another history.
const nameFormat = "%016x-%016x.spool"

// leftover is a segment's file.
type leftover struct {
	vfs.Entry
	generation, serial uint64
}

// leftovers returns those in a folder, oldest first.
func leftovers(fs vfs.FS, dir string) (all []leftover, _ error) {
	entries, err := fs.List(dir)
	for _, entry := range entries {
		l := leftover{Entry: entry}
		_, err := fmt.Sscanf(entry.Name, nameFormat, &l.generation, &l.serial)
		if err == nil && entry.Name == fmt.Sprintf(nameFormat, l.generation, l.serial) {
			all = append(all, l)
		}
	}
	return all, err
}

// Remove deletes a spool that is no longer wanted, as far as it can.
func Remove(fs vfs.FS, dir string) {
	lock, err := fs.Lock(dir)
	if err != nil {
		return
	}
	defer func() { _ = lock.Close() }()
	all, _ := leftovers(fs, dir)
	for _, l := range all {
		_ = fs.Remove(filepath.Join(dir, l.Name))
	}
}

// open takes the folder and loads what is in it, unless it has done so.
func (w *writer) open() error {
	if w.lock != nil {
		return nil
	}
	fs, dir := w.config.FS, w.config.Dir
	if err := fs.MakeDir(dir); err != nil {
		return err
	}
	lock, err := fs.Lock(dir)
	if err != nil {
		return err
	}
	all, err := leftovers(fs, dir)
	if err != nil {
		return errors.Join(err, lock.Close())
	}
	w.lock = lock
	for _, l := range all {
		w.generation, w.serial = l.generation, max(w.serial, l.serial)
	}
	var floor uint64
	for _, l := range all {
		name := filepath.Join(dir, l.Name)
		if l.generation != w.generation || !w.load(name, l, &floor) {
			_ = fs.Remove(name)
		}
	}
	w.inherit(floor)
	w.closeUnused()
	_ = w.makeRoom(0) // the limit may have been lowered
	w.config.Loaded()
	return nil
}

// load lists a segment's blocks, up to any damage, and reports whether it could open the file. It moves floor to the last record's.
func (w *writer) load(name string, l leftover, floor *uint64) bool {
	file, err := w.config.FS.Open(name)
	if err != nil {
		return false
	}
	f := &segment{File: file, name: name, serial: l.serial, bytes: l.Size, sealed: true}
	w.files = append(w.files, f)
	var b [headBytes]byte
	for offset := int64(0); ; {
		n, _ := f.ReadAt(b[:], offset)
		h, ok := readHead(b[:n])
		if !ok || offset+h.bytes() > l.Size {
			return true
		}
		switch h.Kind {
		case warrantRecord:
			warrant := make([]byte, h.Length)
			if _, err := f.ReadAt(warrant, offset+headBytes); err != nil || w.config.Warrants.AddWarrant(warrant) != nil {
				return true // as for another cluster's
			}
		case blocksRecord:
			w.mu.Lock()
			if *floor = h.Floor; w.clears == 0 {
				w.list(f, offset, h)
			}
			w.mu.Unlock()
		}
		offset += h.bytes()
	}
}

// inherit notes where the earlier process's workers were, and its last block that can be read.
func (w *writer) inherit(floor uint64) {
	var last *stream.Signed
	for last == nil {
		w.mu.Lock()
		var index uint64
		if n := len(w.extents); n > 0 {
			index = w.extents[n-1].first
		}
		closed := w.closed
		w.mu.Unlock()
		if index == 0 || closed {
			return
		}
		if blocks := w.ReadBlocks(index); len(blocks) > 0 {
			last = blocks[len(blocks)-1][0].Outline()
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.clears == 0 {
		w.inherited, w.floor = last, floor
	}
}
