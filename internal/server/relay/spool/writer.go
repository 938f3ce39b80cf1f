package spool

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// segments is how many files a full spool has. It gives up one at a time.
	segments = 16
	// maxSegments bounds the smaller ones that restarts leave.
	maxSegments = 128
	// spareBytes of the disk are left to others.
	spareBytes = 1 << 30
)

var (
	errFull   = fmt.Errorf("less than %d MiB of the disk are free", spareBytes>>20)
	errNoRoom = errors.New("the spool's limit leaves no room")
)

// segment is a file.
type segment struct {
	vfs.File
	name   string
	serial uint64
	// clears is the spool's when it was made. Nothing more is written to one that is sealed.
	clears int
	sealed bool
	// signers are those whose warrants it has.
	signers []stream.SignerID
	// named says that its name is durable. Only keepSyncing uses it.
	named bool

	// The spool's mutex guards these.
	bytes    int64
	extents  int
	unsynced bool
}

// writer is the goroutine that writes, makes and closes a spool's files.
type writer struct {
	*Spool
	// lock is nil until the folder is loaded. generation is the last that was found there.
	lock               io.Closer
	generation, serial uint64
	files              []*segment // oldest first
}

func (w *writer) run() {
	defer close(w.done)
	if err := w.open(); err != nil {
		w.warn(err)
	}
	for last := false; !last; {
		select {
		case <-w.wake:
		case <-w.stop:
			last = true
		}
		for more := true; more; w.closeUnused() {
			lane, blocks := w.writeChunk(), w.writeBlocks()
			more = lane || blocks
		}
	}
	for _, f := range w.files {
		_ = f.Close() // what it lacks is found out when it is read
	}
	if w.lock != nil {
		_ = w.lock.Close()
	}
}

// writeChunk writes the lane's next, and reports whether there was one.
func (w *writer) writeChunk() bool {
	entries, clears := w.takeChunk()
	if len(entries) == 0 {
		return false
	}
	first, last, h := entries[0], entries[len(entries)-1], head{Kind: laneRecord}
	c := chunk{Span: gossip.Span{From: first.Span.From, Next: last.Span.Next}, firstIndex: first.FirstIndex, writtenAt: time.Now()}
	record := h.seal(appendPieces(make([][]byte, 0, 3*len(entries)), entries))
	f, err := w.roomFor(h.bytes(), clears)
	if err == nil {
		c.segment, c.offset, c.bytes, c.checksum = f, f.bytes+headBytes, int(h.Length), h.Checksum
		err = w.write(f, h, record)
	}
	if release(entries); err != nil {
		w.warn(err)
	}
	w.add(c, clears, err == nil)
	w.config.Changed()
	return true
}

func (w *writer) takeChunk() (entries []Entry, clears int) {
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

// add lists a chunk. What lies before a gap is of no use, since a child is offered one span.
func (w *writer) add(c chunk, clears int, written bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !written || len(w.chunks) > 0 && !c.Holds(w.chunks[len(w.chunks)-1].Next) {
		w.chunks = nil
	}
	if written && clears == w.clears && !w.closed {
		w.chunks = append(w.chunks, c)
	}
	w.dropWhile(func(old *chunk) bool { return w.isTrimmed(old) || c.writtenAt.Sub(old.writtenAt) > MaxAge })
}

// writeBlocks writes the next record of blocks, and reports whether there was one.
func (w *writer) writeBlocks() bool {
	blocks, h, clears := w.takeBlocks()
	if len(blocks) == 0 {
		return false
	}
	defer releaseBlocks(blocks)
	var entries []Entry
	for _, b := range blocks {
		entries = append(entries, b.pieces...)
	}
	record := h.seal(appendPieces(make([][]byte, 0, 3*len(entries)), entries))
	f, err := w.roomFor(h.bytes(), clears)
	if err == nil {
		err = w.introduce(f, entries)
	}
	if err == nil {
		err = w.write(f, h, record)
	}
	if err != nil {
		w.warn(err)
		return true
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if clears == w.clears {
		w.list(f, f.bytes-h.bytes(), h)
		f.unsynced = true
		w.unsynced.Raise()
	}
	return true
}

func (w *writer) takeBlocks() (blocks []*block, _ head, clears int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.due) > 0 {
		_, horizon := w.reserved()
		for len(w.due) > 0 && !w.due[0].slow && w.due[0].firstIndex >= horizon {
			w.dropFirstDue()
		}
	}
	count, bytes := 0, 0
	for ; count < len(w.due) && int64(bytes) < min(gossip.SpoolReadBytes, w.config.Bytes/segments+1); count++ {
		if count > 0 && w.due[count].firstIndex != w.due[count-1].nextIndex {
			break
		}
		bytes += w.due[count].bytes
	}
	if count == 0 {
		return nil, head{}, 0
	}
	blocks = slices.Clone(w.due[:count])
	clear(w.due[:count])
	w.due, w.dueBytes = w.due[count:], w.dueBytes-bytes
	next := blocks[count-1].nextIndex
	return blocks, head{Kind: blocksRecord, First: blocks[0].firstIndex, Next: next, Floor: min(w.floor, next)}, w.clears
}

// introduce writes the warrants that a segment lacks for some pieces.
func (w *writer) introduce(f *segment, entries []Entry) error {
	for _, e := range entries {
		if slices.Contains(f.signers, e.Signer) {
			continue
		}
		warrant, err := w.config.Warrants.Warrant(e.Signer)
		if err != nil {
			continue // the signer has lapsed, so nobody will take the block
		}
		h := head{Kind: warrantRecord}
		record := h.seal([][]byte{warrant})
		if err := w.write(f, h, record); err != nil {
			return err
		}
		f.signers = append(f.signers, e.Signer)
	}
	return nil
}

// write appends a record. After a failure, the next takes its place, since loading ends at any damage.
func (w *writer) write(f *segment, h head, record [][]byte) error {
	if err := f.WriteAt(f.bytes, record...); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	f.bytes += h.bytes()
	return nil
}

// roomFor returns the segment to write to. On a disk that fills up, the spool shrinks.
func (w *writer) roomFor(bytes int64, clears int) (*segment, error) {
	if err := w.open(); err != nil {
		return nil, err
	}
	const warrantsBytes = 8 << 10
	most, bytes := w.config.Bytes/segments, bytes+warrantsBytes
	if n := len(w.files); n > 0 {
		f := w.files[n-1]
		w.mu.Lock()
		fits := !f.sealed && f.clears == clears && w.costOf(f)+bytes <= most
		w.mu.Unlock()
		if f.sealed = !fits; fits {
			return f, nil
		}
	}
	if err := w.makeRoom(max(most, bytes)); err != nil {
		return nil, err
	}
	for {
		free, err := w.config.FS.Free(w.config.Dir)
		if err != nil {
			return nil, err
		}
		if free >= spareBytes+most {
			break
		}
		if !w.closeOldest() {
			return nil, errFull
		}
	}
	w.serial++
	name := filepath.Join(w.config.Dir, fmt.Sprintf(nameFormat, w.generation+uint64(clears), w.serial))
	file, err := w.config.FS.Create(name)
	if err != nil {
		return nil, err
	}
	w.files = append(w.files, &segment{File: file, name: name, serial: w.serial, clears: clears})
	return w.files[len(w.files)-1], nil
}

// makeRoom deletes segments until so many more bytes are within the limit.
func (w *writer) makeRoom(bytes int64) error {
	for {
		sum := bytes
		w.mu.Lock()
		for _, f := range w.files {
			sum += w.costOf(f)
		}
		w.mu.Unlock()
		if sum <= w.config.Bytes {
			return nil
		}
		if bytes > w.config.Bytes || !w.closeOldest() {
			return errNoRoom
		}
	}
}

// closeOldest deletes the oldest segment that is not reserved, and reports whether there was one.
func (w *writer) closeOldest() bool {
	w.mu.Lock()
	reserved, _ := w.reserved()
	i := slices.IndexFunc(w.files, func(f *segment) bool { return !slices.Contains(reserved, f) })
	if i >= 0 {
		f := w.files[i]
		if slices.ContainsFunc(w.chunks, func(c chunk) bool { return c.segment == f }) {
			w.dropWhile(func(c *chunk) bool { return c.segment.serial <= f.serial })
		}
		w.dropExtents(func(e *extent) bool { return e.segment == f })
	}
	w.mu.Unlock()
	if i >= 0 {
		w.remove(w.files[i])
	}
	return i >= 0
}

// closeUnused deletes the segments that have neither a chunk nor a block left.
func (w *writer) closeUnused() {
	var unused []*segment
	w.mu.Lock()
	for _, f := range w.files {
		if f.extents == 0 && (len(w.chunks) == 0 || f.serial < w.chunks[0].segment.serial) {
			unused = append(unused, f)
		}
	}
	w.mu.Unlock()
	for _, f := range unused {
		w.remove(f)
	}
}

func (w *writer) remove(f *segment) {
	w.files = slices.DeleteFunc(w.files, func(other *segment) bool { return other == f })
	if err := errors.Join(f.Close(), w.config.FS.Remove(f.name)); err != nil {
		w.warn(err)
	}
}
