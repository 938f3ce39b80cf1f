package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"sort"
	"sync"
	"syscall"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/vfs"
)

// maxReaders bounds the segments that are kept open, each with its index.
const maxReaders = 32

var errChecksum = errors.New("wrong checksum")

// ReadBlock returns a block. Its error matches ErrTrimmed up to Base's Gone, ErrNotYet
// after Last, and is a *DamageError for a block that needs Repair.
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
		// Damage must hide no block but its own, so it takes the good ones on either side.
		after, err := l.nearest(middle, +1, high)
		before := after
		if err == nil && after.Number != middle {
			before, err = l.nearest(middle, -1, low)
		}
		switch {
		case err != nil:
			return 0, err
		case after.Number > 0 && after.NextIndex() <= index:
			low = after.Number + 1
		case after.Number > 0 && after.FirstIndex <= index:
			return after.Number, nil
		case before.Number > 0 && before.NextIndex() > index:
			high = before.Number
		default:
			_, _, err := l.read(max(before.Number+1, low), nil)
			if err != nil {
				return 0, err
			}
		}
	}
	return low, nil
}

// nearest returns the first header that is not damaged, from a block on in steps of
// +1 or -1 up to the block end. It is zero if there is none.
func (l *Log) nearest(number uint64, step int64, end uint64) (stream.Header, error) {
	for ; ; number += uint64(step) {
		if b, _, err := l.read(number, nil); !errors.Is(err, ErrDamaged) {
			return b.Header, err
		} else if number == end {
			return stream.Header{}, nil
		}
	}
}

// Unreadable returns the indexes that a damaged block takes with it: its own, or, if
// not even its header is left, all between the good headers around it. There may be none.
func (l *Log) Unreadable(number uint64) (lost stream.Indexes, damaged bool) {
	if _, err := l.ReadBlock(number); !errors.Is(err, ErrDamaged) {
		return lost, false
	}
	first, last := l.currentMeta().first(), l.Last()
	before, beforeErr := l.nearest(number, -1, first.Number)
	after, afterErr := l.nearest(number, +1, last.Number)
	if before.Number > 0 {
		first = following(before)
	}
	if lost = (stream.Indexes{First: first.FirstIndex, Next: cmp.Or(after.FirstIndex, last.NextIndex())}); after.Number == number {
		lost = stream.Indexes{First: after.FirstIndex, Next: after.NextIndex()}
	}
	return lost, beforeErr == nil && afterErr == nil
}

// Gap is a run of blocks that a log cannot give.
type Gap struct {
	stream.Indexes
	// NextBlock is the first block after it that may be good.
	NextBlock uint64
}

// GapAt returns the gap that a block lies in, whether that is damaged, trimmed or yet to come.
func (l *Log) GapAt(number uint64) (gap Gap, lacks bool) {
	switch _, err := l.ReadBlock(number); {
	case errors.Is(err, ErrTrimmed):
		first := l.currentMeta().first()
		return Gap{stream.Indexes{Next: first.FirstIndex}, first.Number}, true
	case errors.Is(err, ErrNotYet):
		return Gap{stream.Indexes{First: l.Last().NextIndex(), Next: math.MaxUint64}, math.MaxUint64}, true
	}
	lost, damaged := l.Unreadable(number)
	if !damaged {
		return Gap{}, false
	}
	after, err := l.nearest(number, +1, l.Last().Number)
	return Gap{lost, max(cmp.Or(after.Number, l.Last().Number+1), number+1)}, err == nil
}

// Within returns the part of a gap that lies in another too.
func (g Gap) Within(o Gap) Gap {
	return Gap{stream.Indexes{First: max(g.First, o.First), Next: min(g.Next, o.Next)}, min(g.NextBlock, o.NextBlock)}
}

// place is where to look for a block.
type place struct {
	segment segment
	next    segment // Zero for the last segment,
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
	switch i := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].firstBlock > number }); i {
	case 0:
		return place{}, nil // Its segment is lost, and opening this one fails.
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
	return l.readStored(number, buffer)
}

// readStored is read, also for a block that is kept.
func (l *Log) readStored(number uint64, buffer *[]byte) (_ stream.Block, bodyBytes int, _ error) {
	p, err := l.locate(number)
	if err != nil {
		return stream.Block{}, 0, err
	}
	block, bodyBytes, err := l.readAt(p, number, buffer)
	if err == nil || !isDamage(err) {
		return block, bodyBytes, l.explain(err)
	}
	// What is left of the block may show that the patch is of another history.
	if patch, patchErr := l.readPatch(number); patchErr == nil && (block.Number != number || block.Header == patch.Header) {
		return patch, len(patch.Body), nil
	}
	if _, err := l.locate(number); err != nil {
		return stream.Block{}, 0, err // It was trimmed meanwhile.
	}
	return stream.Block{}, 0, &DamageError{Block: number, Cause: fmt.Errorf("segment %s: %w", p.segment.name(), err)}
}

// isDamage tells lost data from a passing failure, such as a lack of descriptors.
func isDamage(err error) bool {
	causes := []error{errChecksum, errBadFrame, codec.ErrMalformed, io.EOF, fs.ErrNotExist, syscall.EIO}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

func (l *Log) readAt(p place, number uint64, buffer *[]byte) (_ stream.Block, bodyBytes int, _ error) {
	r, err := l.readers.acquire(l.folder, p.segment)
	if err != nil {
		return stream.Block{}, 0, err
	}
	defer l.readers.release(r)
	if p.next.number > 0 {
		if p.index, err = r.loadIndex(l.folder, p.next); err != nil {
			return stream.Block{}, 0, err
		}
	}
	i := number - p.segment.firstBlock
	if i >= uint64(len(p.index)) {
		return stream.Block{}, 0, errBadFrame
	}
	block, bodyBytes, err := readBlock(r.file, p.index[i], buffer)
	if err == nil && block.Number != number {
		err = errChecksum
	}
	return block, bodyBytes, err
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
		if block.Body, err = gather(file, entry.body, (*buffer)[:size]); err == nil && checksum(block.Body) != entry.bodySum {
			err = errChecksum
		}
	}
	return block, entry.bodyBytes(), err
}

// openingFrame is the part of a segment's first frame that later readers need.
type openingFrame struct {
	opening
	previousIndex []span
	checkpoint    stream.Header
	table         []byte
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
			if it.kind == kindCheckpoint {
				o.checkpoint, o.table = stream.ReadHeader(it.fields), cloneOrNil(it.data)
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
// or speaks of another segment, it searches this one.
func (r *reader) loadIndex(f folder, next segment) ([]span, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.index != nil {
		return r.index, nil
	}
	o, err := f.readOpening(next)
	if err == nil && o.previous.segment == r.segment.number && len(o.previousIndex) > 0 {
		r.index = o.previousIndex
		return r.index, nil
	}
	found, err := search(r.file, position{})
	if err != nil {
		return nil, err
	}
	r.index = found.index(r.segment.firstBlock, min(next.firstBlock-1, found.lastSeen))
	return r.index, nil
}

// readerCache keeps the segments that were read last open.
type readerCache struct {
	mu      sync.Mutex // Guards the fields, and each reader's users.
	readers []*reader  // The most recently used comes last.
	closed  bool
}

func (c *readerCache) acquire(f folder, s segment) (*reader, error) {
	if r, err := c.use(s.number, nil); r != nil || err != nil {
		return r, err
	}
	file, err := f.fs.Open(f.path(s.name()))
	if err != nil {
		return nil, err
	}
	fresh := &reader{segment: s, file: file, users: 1}
	r, err := c.use(s.number, fresh)
	c.release(fresh)
	c.drop(func(i int, _ *reader) bool { return i < len(c.readers)-maxReaders })
	return r, err
}

// use returns the cached reader of a segment, which becomes fresh if there is none.
func (c *readerCache) use(number uint64, fresh *reader) (*reader, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil, errClosed
	}
	r := fresh
	if i := slices.IndexFunc(c.readers, func(r *reader) bool { return r.segment.number == number }); i >= 0 {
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

func (c *readerCache) close() {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	c.drop(func(int, *reader) bool { return true })
}
