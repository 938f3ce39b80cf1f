package store

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// maxReaders bounds the segments that are kept open, each with its index.
const maxReaders = 32

var errChecksum = errors.New("wrong checksum")

// ReadBlock returns a block. Its error matches ErrTrimmed before First, ErrNotYet
// after Last, and is a *DamageError in a hole.
func (l *Log) ReadBlock(number uint64) (stream.Block, error) {
	block, _, err := l.read(number, new([]byte))
	return block, err
}

// Parts returns how many pieces a block makes. It fails like ReadBlock, but does
// not read the body, nor notice damage in it.
func (l *Log) Parts(number uint64) (int, error) {
	block, bytes, err := l.read(number, nil)
	return block.Grain.PartsOf(bytes), err
}

// BranchOf returns the branch of a command or, if the log does not hold that, the
// nearest that it knows: its last, or that of the oldest command left.
func (l *Log) BranchOf(index uint64) (stream.Branch, error) {
	branch := l.Last().Branch
	if kept := max(index, l.Oldest().FirstIndex); kept < branch.FirstIndex {
		number, err := l.FindBlock(kept)
		if err != nil {
			return stream.Branch{}, err
		}
		block, _, err := l.read(number, nil)
		if err != nil {
			return stream.Branch{}, err
		}
		branch = block.Branch
	}
	return branch, nil
}

// FindBlock returns the number of the block that holds an index. Its error
// matches ErrTrimmed below Oldest; otherwise it fails like ReadBlock.
func (l *Log) FindBlock(index uint64) (uint64, error) {
	l.mu.Lock()
	oldest, last := l.meta.oldest, l.last
	low, high := oldest.Number, last.Number
	after := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].firstIndex > index })
	if after > 0 {
		low = max(low, l.segments[after-1].firstBlock)
	}
	if after < len(l.segments) {
		high = min(high, l.segments[after].firstBlock-1)
	}
	l.mu.Unlock()
	if index < oldest.FirstIndex {
		return 0, fmt.Errorf("index %d is %w; the oldest left is %d", index, ErrTrimmed, oldest.FirstIndex)
	}
	if index >= last.NextIndex() {
		return 0, fmt.Errorf("index %d is %w", index, ErrNotYet)
	}
	for low < high {
		middle := low + (high-low)/2
		block, _, err := l.read(middle, nil)
		run := record.HoleBetween(block.Header, following(block.Header))
		if damage, ok := errors.AsType[*DamageError](err); ok {
			run = damage.Hole
		} else if err != nil {
			return 0, err
		}
		switch {
		case index < run.Indexes.First:
			high = min(run.First, middle) - 1
		case index >= run.Indexes.Next:
			low = max(run.Next, middle+1)
		default:
			return block.Number, err
		}
	}
	return low, nil
}

// place is where to look for a block.
type place struct {
	segment segment
	next    segment // Zero for a fill, and for the last segment,
	index   []span  // whose index is this.
}

func (l *Log) locate(number uint64) (place, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if number <= l.meta.gone() {
		return place{}, fmt.Errorf("block %d is %w", number, ErrTrimmed)
	}
	if number > l.end.Number {
		return place{}, fmt.Errorf("block %d is %w", number, ErrNotYet)
	}
	if len(l.segments) == 0 {
		return place{}, nil
	}
	switch i := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].firstBlock > number }); i {
	case 0:
		return place{next: l.segments[0]}, nil // Its segment is lost, and opening this one fails.
	case len(l.segments):
		return place{segment: l.segments[i-1], index: l.index}, nil
	default:
		return place{segment: l.segments[i-1], next: l.segments[i]}, nil
	}
}

// read reads a block's body into a buffer, which it grows. Without one it reads only the header.
func (l *Log) read(number uint64, buffer *[]byte) (_ stream.Block, bodyBytes int, _ error) {
	if number > l.Last().Number {
		return stream.Block{}, 0, fmt.Errorf("block %d is %w", number, ErrNotYet)
	}
	reread := l.faults.reread.Load()
	block, bodyBytes, err := l.readStored(number, buffer)
	if damage, ok := errors.AsType[*DamageError](err); ok {
		hole, holeErr := l.noteHole(number, reread)
		if holeErr != nil {
			return stream.Block{}, 0, holeErr
		}
		if number < hole.First || number >= hole.Next { // It was filled meanwhile.
			return l.read(number, buffer)
		}
		damage.Hole = hole
	} else if err == nil && buffer != nil {
		l.closeHole(block.Header, block.Header) // A file may have been put back.
	}
	return block, bodyBytes, err
}

// readStored is read, also for a block that is kept. It notes no hole.
func (l *Log) readStored(number uint64, buffer *[]byte) (_ stream.Block, bodyBytes int, _ error) {
	p, err := l.locate(number)
	if err != nil {
		return stream.Block{}, 0, err
	}
	block, bodyBytes, err := l.readAt(p, number, buffer)
	if err == nil || !isDamage(err) {
		return block, bodyBytes, l.explain(err)
	}
	block, bodyBytes, fillErr := l.readFilled(number, block.Header, buffer)
	if !isDamage(fillErr) {
		return block, bodyBytes, l.explain(fillErr)
	}
	if _, err := l.locate(number); err != nil {
		return stream.Block{}, 0, err // It was trimmed meanwhile.
	}
	return stream.Block{}, 0, &DamageError{Block: number, Cause: fmt.Errorf("segment %s: %w", p.segment.name(), err)}
}

func (l *Log) readAt(p place, number uint64, buffer *[]byte) (block stream.Block, bodyBytes int, _ error) {
	err := l.withIndex(p, func(r *reader, index []span) (err error) {
		i := number - p.segment.firstBlock
		if i >= uint64(len(index)) {
			return errBadFrame
		}
		block, bodyBytes, err = readBlock(r.file, index[i], buffer)
		if err == nil && block.Number != number {
			err = errChecksum
		}
		return err
	})
	return block, bodyBytes, err
}

// withIndex calls use with the open file at a place, and its index.
func (l *Log) withIndex(p place, use func(*reader, []span) error) error {
	r, err := l.readers.acquire(l.folder, p.segment)
	if err != nil {
		return err
	}
	defer l.readers.release(r)
	if p.next.number > 0 || p.segment.nextBlock > 0 {
		p.index, err = r.loadIndex(l.folder, p.next)
	}
	if err != nil {
		return err
	}
	return use(r, p.index)
}

// readBlock reads the block whose entry lies at a span. It uses the buffer as Log.read does.
func readBlock(file vfs.File, at span, buffer *[]byte) (_ stream.Block, bodyBytes int, _ error) {
	encoded, err := gather(file, []span{at}, make([]byte, at.length))
	if err != nil {
		return stream.Block{}, 0, err
	}
	entry, err := decodeBlockEntry(encoded)
	if err != nil {
		return stream.Block{}, 0, errChecksum
	}
	block := stream.Block{Header: entry.header}
	if buffer != nil {
		size := entry.bodyBytes()
		if *buffer == nil || cap(*buffer) < size {
			*buffer = make([]byte, size)
		}
		block.Body = (*buffer)[:size]
		block.Runs, err = readBody(file, entry.body, block.Body)
		if err == nil && checksum(block.Body) != entry.bodySum {
			err = errChecksum
		}
	}
	return block, entry.bodyBytes(), err
}

// openingFrame is the part of a segment's first frame that later readers need.
type openingFrame struct {
	opening
	previousIndex []span
}

func (f folder) readOpening(s segment) (o openingFrame, err error) {
	file, err := f.fs.Open(f.path(s.name()))
	if err != nil {
		return o, err
	}
	frames, err := newFrameScanner(file)
	if err == nil {
		err = frames.next(func(it item) error {
			if it.kind == kindOpening {
				o.opening, o.previousIndex = readOpening(it.fields), readSpans(codec.NewReader(it.data))
			}
			return it.fields.Err()
		})
	}
	return o, errors.Join(err, file.Close())
}

// reader is an open segment.
type reader struct {
	segment segment
	file    vfs.File
	users   int // Counts the cache too. Guarded by the cache's mutex.

	mu    sync.Mutex // Guards index, and is held while it is loaded.
	index []span
}

// gather fills data with the spans of a file, and returns it.
func gather(file vfs.File, spans []span, data []byte) ([]byte, error) {
	at := 0
	for _, s := range spans {
		if _, err := file.ReadAt(data[at:at+int(s.length)], int64(s.offset)); err != nil {
			return nil, err
		}
		at += int(s.length)
	}
	return data, nil
}

// loadIndex takes the index from the next segment's opening. If that is damaged
// or speaks of another segment, it searches this one, as it does a fill.
func (r *reader) loadIndex(f folder, next segment) ([]span, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.index != nil {
		return r.index, nil
	}
	if next.number > 0 {
		o, err := f.readOpening(next)
		if err == nil && o.previous.segment == r.segment.number && len(o.previousIndex) > 0 {
			r.index = o.previousIndex
			return r.index, nil
		}
	}
	found, err := search(r.file, position{})
	if err != nil {
		return nil, err
	}
	r.index = found.index(r.segment.firstBlock, min(max(next.firstBlock, r.segment.nextBlock)-1, found.lastSeen))
	return r.index, nil
}

// readerCache keeps the segments that were read last open.
type readerCache struct {
	mu      sync.Mutex // Guards the fields, and each reader's users.
	readers []*reader  // The most recently used comes last.
	closed  bool
}

func (c *readerCache) acquire(f folder, s segment) (*reader, error) {
	if r, err := c.use(s, nil); r != nil || err != nil {
		return r, err
	}
	file, err := f.fs.Open(f.path(s.name()))
	if err != nil {
		return nil, err
	}
	fresh := &reader{segment: s, file: file, users: 1}
	r, err := c.use(s, fresh)
	c.release(fresh)
	c.drop(func(i int, _ *reader) bool { return i < len(c.readers)-maxReaders })
	return r, err
}

// use returns the cached reader of a segment, which becomes fresh if there is none.
func (c *readerCache) use(s segment, fresh *reader) (*reader, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil, errClosed
	}
	r := fresh
	if i := slices.IndexFunc(c.readers, func(r *reader) bool { return r.segment.sameFile(s) }); i >= 0 {
		r = c.readers[i]
		c.readers = slices.Delete(c.readers, i, i+1)
	} else if fresh != nil {
		fresh.users++
	}
	if r != nil {
		r.users++
		c.readers = append(c.readers, r)
	}
	return r, nil
}

func (c *readerCache) release(r *reader) {
	c.mu.Lock()
	assert.That(r.users > 0, "a reader is released once for each use")
	r.users--
	unused := r.users == 0
	c.mu.Unlock()
	if unused {
		_ = r.file.Close() // It was only read.
	}
}

// drop removes the readers that unwanted, which runs with mu held, picks.
func (c *readerCache) drop(unwanted func(i int, r *reader) bool) {
	var kept, dropped []*reader
	c.mu.Lock()
	for i, r := range c.readers {
		if unwanted(i, r) {
			dropped = append(dropped, r)
		} else {
			kept = append(kept, r)
		}
	}
	c.readers = kept
	c.mu.Unlock()
	for _, r := range dropped {
		c.release(r)
	}
}

// forget has the next read of a segment open its file again.
func (c *readerCache) forget(s segment) {
	c.drop(func(_ int, r *reader) bool { return r.segment.sameFile(s) })
}

func (c *readerCache) close() {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	c.drop(func(int, *reader) bool { return true })
}
