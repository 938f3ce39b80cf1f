package spool

import (
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/gossip"
)

const (
	// segments is how many files a full spool has. It gives up one at a time.
	segments = 16
	// spareBytes of the disk are left to others.
	spareBytes = 1 << 30
	// fileName is a segment's for the moment after it is made.
	fileName = "spool.tmp"
)

var errFull = fmt.Errorf("less than %d MiB of the disk are free", spareBytes>>20)

// segment is a file without a name.
type segment struct {
	vfs.File
	bytes int64
}

// writer is the goroutine that writes, makes and closes a spool's files.
type writer struct {
	*Spool
	files []*segment // oldest first
}

func (w *writer) run() {
	defer close(w.done)
	if err := w.config.FS.MakeDir(w.config.Dir); err != nil {
		w.warn(err)
	}
	for {
		select {
		case <-w.wake:
		case <-w.stop:
			w.closeOldest(len(w.files))
			return
		}
		for entries, clears := w.take(); len(entries) > 0; entries, clears = w.take() {
			c, err := w.write(entries)
			if release(entries); err != nil {
				w.warn(err)
			}
			w.add(c, clears, err == nil)
			w.config.Changed()
			w.closeUnused()
		}
		w.closeUnused()
	}
}

// take returns the next chunk's pieces.
func (w *writer) take() (entries []Entry, clears int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	count, bytes := 0, 0
	for ; count < len(w.waiting) && bytes < gossip.SpoolReadBytes; count++ {
		if count > 0 && !w.waiting[count].Span.Holds(w.waiting[count-1].Span.Next) {
			break
		}
		bytes += costOf(w.waiting[count])
	}
	entries, w.waiting, w.waitingBytes = w.waiting[:count], w.waiting[count:], w.waitingBytes-bytes
	return entries, w.clears
}

func (w *writer) write(entries []Entry) (chunk, error) {
	first, last := entries[0], entries[len(entries)-1]
	c := chunk{Span: gossip.Span{From: first.Span.From, Next: last.Span.Next}, firstIndex: first.FirstIndex, writtenAt: time.Now()}
	parts := make([][]byte, 0, 3*len(entries))
	for _, e := range entries {
		head := e.AppendHead(nil)
		parts = append(parts, codec.AppendUint(nil, len(head)+len(e.Body)), head, e.Body)
	}
	for _, part := range parts {
		c.bytes, c.checksum = c.bytes+len(part), crc32.Update(c.checksum, castagnoli, part)
	}
	var err error
	if c.segment, err = w.roomFor(int64(c.bytes)); err != nil {
		return c, err
	}
	c.offset = c.segment.bytes
	c.segment.bytes += int64(c.bytes)
	return c, c.segment.WriteAt(c.offset, parts...)
}

// add lists a chunk. What lies before a gap is of no use, since a child is offered one span.
func (w *writer) add(c chunk, clears int, written bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !written || len(w.chunks) > 0 && !c.Holds(w.chunks[len(w.chunks)-1].Next) {
		w.chunks = nil
	}
	if written && clears == w.clears {
		w.chunks = append(w.chunks, c)
	}
	w.dropWhile(func(old *chunk) bool { return w.isTrimmed(old) || c.writtenAt.Sub(old.writtenAt) > MaxAge })
}

// roomFor returns the segment to write to. On a disk that fills up, the spool shrinks.
func (w *writer) roomFor(bytes int64) (*segment, error) {
	most := w.config.Bytes / segments
	if n := len(w.files); n > 0 && w.files[n-1].bytes+bytes <= most {
		return w.files[n-1], nil
	}
	for len(w.files) > 0 && w.bytes()+max(most, bytes) > w.config.Bytes {
		w.closeOldest(1)
	}
	fs, name := w.config.FS, filepath.Join(w.config.Dir, fileName)
	for {
		free, err := fs.Free(w.config.Dir)
		if err != nil {
			return nil, err
		}
		if free >= spareBytes+most {
			break
		}
		if len(w.files) == 0 {
			return nil, errFull
		}
		w.closeOldest(1)
	}
	file, err := fs.Create(name)
	if err != nil {
		return nil, err
	}
	if err := fs.Remove(name); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	w.files = append(w.files, &segment{File: file})
	return w.files[len(w.files)-1], nil
}

func (w *writer) bytes() (sum int64) {
	for _, f := range w.files {
		sum += f.bytes
	}
	return sum
}

// closeOldest deletes so many segments, with their chunks.
func (w *writer) closeOldest(count int) {
	for _, f := range w.files[:count] {
		w.mu.Lock()
		w.dropWhile(func(c *chunk) bool { return c.segment == f })
		w.mu.Unlock()
		_ = f.Close() // nothing in it is wanted
	}
	w.files = w.files[count:]
}

// closeUnused deletes the segments that have no chunk left.
func (w *writer) closeUnused() {
	unused := len(w.files)
	w.mu.Lock()
	if len(w.chunks) > 0 {
		unused = slices.Index(w.files, w.chunks[0].segment)
	}
	w.mu.Unlock()
	w.closeOldest(unused)
}
