// Package spool keeps a receiver's latest minutes of one lane on its disk, for neighbors
// that have been away.
//
// Nothing rests on it. Its files have no names and are never synced, so they end with the
// process. What is in them, and the checksum of each chunk, is known only in memory: bytes
// that the disk has changed are never returned. Only Read and the spool's own goroutine
// touch the disk, and what a slow disk cannot take is dropped.
//
//	segment:  chunk | chunk | ...
//	chunk:    length uvarint | stream.Piece | length uvarint | stream.Piece | ...
package spool

import (
	"errors"
	"hash/crc32"
	"log/slog"
	"slices"
	"sort"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// DefaultBytes bounds a spool's files, unless it is told otherwise.
	DefaultBytes = 1 << 30
	// MaxAge bounds how much older than its newest piece the others are.
	MaxAge = 3 * time.Minute
	// maxWaitingBytes bounds the pieces that wait for the disk.
	maxWaitingBytes = 8 << 20
	// Pieces wait until flushBytes have gathered, or for flushAfter. Gossip holds them for longer.
	// Waking for a write costs a process more than the bytes of one chunk do.
	flushBytes, flushAfter = 4 * gossip.SpoolReadBytes, stream.DeliveryDeadline / 4
)

var (
	errAbsent  = errors.New("not in the spool")
	errDamaged = errors.New("the disk returned other bytes than were written")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Config describes a spool. All fields are required.
type Config struct {
	FS  vfs.FS
	Dir string
	// Bytes bounds its files.
	Bytes  int64
	Logger *slog.Logger
	// Changed is called, with no lock held, when the disk's work has changed Span.
	Changed func()
}

// Entry is a piece to be kept.
type Entry struct {
	*stream.Piece
	Span gossip.Span
	// Release is called once the spool no longer needs the piece's body.
	Release func()
}

// chunk is consecutive pieces, which are written and read together.
type chunk struct {
	gossip.Span
	firstIndex uint64
	writtenAt  time.Time
	segment    *segment
	offset     int64
	bytes      int
	checksum   uint32
}

// Spool is safe for concurrent use. Only Read and Close wait for the disk.
type Spool struct {
	config     Config
	wake       wake.Signal
	flush      *time.Timer // raises wake
	stop, done chan struct{}

	mu           sync.Mutex // guards all below
	chunks       []chunk    // consecutive, oldest first
	waiting      []Entry
	waitingBytes int
	// clears counts the calls of Clear, so that a write under way can tell that it is void.
	clears      int
	oldestIndex uint64
	// warned says that the log tells of a failing disk already.
	warned, closed bool
}

// Start starts an empty spool, which runs until Close.
func Start(config Config) *Spool {
	s := &Spool{config: config, wake: wake.New(), stop: make(chan struct{}), done: make(chan struct{})}
	s.flush = time.AfterFunc(flushAfter, s.wake.Raise)
	go (&writer{Spool: s}).run()
	return s
}

// Append adds a piece. After a gap, the spool starts anew.
func (s *Spool) Append(e Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || s.waitingBytes >= maxWaitingBytes {
		e.Release()
		return
	}
	s.waiting, s.waitingBytes = append(s.waiting, e), s.waitingBytes+costOf(e)
	if s.waitingBytes >= flushBytes {
		s.wake.Raise()
	} else if len(s.waiting) == 1 {
		s.flush.Reset(flushAfter)
	}
}

func costOf(e Entry) int { return len(e.Body) + len(e.Keys) + stream.MaxHeadBytes }

// Span returns what can be read.
func (s *Spool) Span() gossip.Span {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.chunks) == 0 {
		return gossip.Span{}
	}
	return gossip.Span{From: s.chunks[0].From, Next: s.chunks[len(s.chunks)-1].Next}
}

// Read returns the pieces of the chunk that holds a position. Their bodies lie in the one
// buffer that it asks for. A chunk that cannot be read is given up, with all before it.
func (s *Spool) Read(from gossip.Position, allocate func(bytes int) []byte) (pieces []*stream.Piece, err error) {
	c, ok := s.find(from)
	if !ok {
		return nil, errAbsent
	}
	buffer := allocate(c.bytes)
	if _, err = c.segment.ReadAt(buffer, c.offset); err == nil && crc32.Checksum(buffer, castagnoli) != c.checksum {
		err = errDamaged
	}
	if err != nil {
		s.giveUp(c, err)
		return nil, err
	}
	for r := codec.NewReader(buffer); r.Len() > 0 && r.Err() == nil; {
		pieces = append(pieces, stream.ReadPiece(codec.NewReader(r.Bytes())))
	}
	return pieces, nil
}

func (s *Spool) find(from gossip.Position) (c chunk, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := sort.Search(len(s.chunks), func(i int) bool { return s.chunks[i].Next > from }); i < len(s.chunks) {
		c = s.chunks[i]
	}
	return c, c.Holds(from)
}

// giveUp drops a chunk that could not be read, unless it has been dropped meanwhile.
func (s *Spool) giveUp(c chunk, cause error) {
	s.mu.Lock()
	i := slices.Index(s.chunks, c)
	s.chunks = s.chunks[i+1:]
	s.mu.Unlock()
	if i >= 0 {
		s.warn(cause)
		s.config.Changed()
	}
}

// warn tells of the first failure only, since a failing disk fails often.
func (s *Spool) warn(cause error) {
	s.mu.Lock()
	warned := s.warned
	s.warned = true
	s.mu.Unlock()
	if !warned {
		s.config.Logger.Warn("cannot keep history for neighbors that return; they get it elsewhere", "folder", s.config.Dir, "error", cause)
	}
}

// Trim drops all that lies before an index, and some that follows.
func (s *Spool) Trim(oldestIndex uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.oldestIndex = oldestIndex; s.dropWhile(s.isTrimmed) {
		s.wake.Raise()
	}
}

func (s *Spool) isTrimmed(c *chunk) bool { return c.firstIndex < s.oldestIndex }

// dropWhile drops the oldest chunks that match, and reports whether any did. The caller holds the mutex.
func (s *Spool) dropWhile(match func(*chunk) bool) (dropped bool) {
	for len(s.chunks) > 0 && match(&s.chunks[0]) {
		s.chunks, dropped = s.chunks[1:], true
	}
	return dropped
}

// Clear drops all that was appended so far.
func (s *Spool) Clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	release(s.waiting)
	s.chunks, s.waiting, s.waitingBytes, s.oldestIndex = nil, nil, 0, 0
	s.clears++
	s.wake.Raise()
}

func release(entries []Entry) {
	for _, e := range entries {
		e.Release()
	}
}

// Close deletes the files. It waits a bounded time for that, and may be called again.
func (s *Spool) Close() {
	s.mu.Lock()
	if !s.closed {
		s.closed = true
		close(s.stop)
	}
	s.mu.Unlock()
	s.Clear()
	select {
	case <-s.done:
	case <-time.After(flushAfter):
	}
}
