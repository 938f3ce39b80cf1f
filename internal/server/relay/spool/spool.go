// Package spool keeps parts of the stream on a receiver's disk: the latest minutes of one lane, for neighbors that
// have been away, and whole blocks, for the depot's own applications. Only the blocks outlast the process.
//
// Nothing rests on it. It may lose anything at any time, and whoever reads a block from it checks that as if a neighbor had
// sent it. Only reads and the spool's own goroutines touch the disk, and what a slow disk cannot take is dropped.
//
// The reasons are in journal/decisions: 0181 and 7200.
package spool

import (
	"errors"
	"hash/crc32"
	"log/slog"
	"slices"
	"sort"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// DefaultBytes bounds a spool's files, unless it is told otherwise.
	DefaultBytes = 1 << 30
	// MaxAge bounds how much older than the lane's newest piece its others are.
	MaxAge = 3 * time.Minute
	// maxWaitingBytes bounds the lane's pieces that wait for the disk.
	maxWaitingBytes = 8 << 20
	// Pieces wait until flushBytes have gathered, or for flushAfter. Gossip holds them for longer.
	// Waking for a write costs a process more than the bytes of one chunk do.
	flushBytes, flushAfter = 4 * gossip.SpoolReadBytes, stream.DeliveryDeadline / 4
	closePatience          = stream.DeliveryDeadline / 2
)

var (
	errAbsent  = errors.New("not in the spool")
	errDamaged = errors.New("the disk returned other bytes than were written")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Config describes a spool. All fields are required.
type Config struct {
	FS vfs.FS
	// Dir is a folder of the spool's own.
	Dir string
	// Bytes bounds its files.
	Bytes  int64
	Logger *slog.Logger
	// Changed is called, with no lock held, when the disk's work has changed Span.
	Changed func()
	// Loaded is called once the blocks of an earlier process can be read.
	Loaded func()
	// Workers returns the first index that some worker has yet to apply, or math.MaxUint64, and
	// whether there is another worker, whose place is unknown.
	Workers func() (slowest uint64, unknown bool)
	// Warrants gives those of the blocks' signers, and takes them back after a restart.
	Warrants Warrants
}

// Warrants is the part of identity.Credentials that knows the signers.
type Warrants interface {
	Warrant(stream.SignerID) ([]byte, error)
	AddWarrant([]byte) error
}

// Entry is a piece to be kept.
type Entry struct {
	*stream.Piece
	// Span is only for Append.
	Span gossip.Span
	// Release is called once the spool no longer needs the piece's body.
	Release func()
}

// chunk is consecutive pieces of the lane, which are written and read together.
type chunk struct {
	gossip.Span
	firstIndex uint64
	writtenAt  time.Time
	segment    *segment
	offset     int64
	bytes      int
	checksum   uint32
}

// Spool is safe for concurrent use. Only Read, ReadBlocks and Close wait for the disk.
type Spool struct {
	config Config
	// wake is the writer's, and unsynced is raised when it has written blocks.
	wake, unsynced wake.Signal
	flush          *time.Timer // raises wake
	stop, done     chan struct{}

	mu           sync.Mutex // guards all below
	chunks       []chunk    // consecutive, oldest first
	waiting      []Entry
	waitingBytes int
	arrivals     arrivals
	// due are the blocks that wait for the disk.
	due      []*block
	dueBytes int
	extents  []*extent // by index, and without overlap
	// floor is the first index that a worker may lack, as last known.
	floor uint64
	// inherited is as in Inherited.
	inherited *stream.Signed
	// clears counts the calls of Clear, so that a write under way can tell that it is void.
	clears      int
	oldestIndex uint64
	// warned says that the log tells of a failing disk already.
	warned, closed bool
}

// Start starts a spool, which runs until Close. It looks for an earlier process's blocks in the background.
func Start(config Config) *Spool {
	s := &Spool{config: config, wake: wake.New(), unsynced: wake.New(), stop: make(chan struct{}), done: make(chan struct{})}
	s.arrivals.byNumber = map[uint64]*block{}
	s.flush = time.AfterFunc(flushAfter, s.wake.Raise)
	go (&writer{Spool: s}).run()
	go s.keepSyncing()
	return s
}

// Append adds a piece of the lane. After a gap, the lane starts anew.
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

// Span returns what can be read of the lane.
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
	return readPieces(buffer)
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
		s.config.Logger.Warn("cannot keep the stream on the disk; whoever returns gets it from other nodes",
			"folder", s.config.Dir, "error", cause)
	}
}

// Trim drops all of the lane that lies before an index, and some that follows. Of the blocks it drops most before the index.
func (s *Spool) Trim(oldestIndex uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.oldestIndex = oldestIndex
	if s.dropWhile(s.isTrimmed) {
		s.wake.Raise()
	}
	if len(s.extents) > 0 && s.extents[0].next <= oldestIndex {
		s.dropExtents(func(e *extent) bool { return e.next <= oldestIndex })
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

// Clear drops all that it has been given so far, also in an earlier process.
func (s *Spool) Clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropLane()
	s.dropUnwritten()
	s.dropExtents(func(*extent) bool { return true })
	s.inherited, s.floor, s.oldestIndex = nil, 0, 0
	s.clears++
	s.wake.Raise()
}

// dropLane needs the mutex, as dropUnwritten does.
func (s *Spool) dropLane() {
	release(s.waiting)
	s.chunks, s.waiting, s.waitingBytes = nil, nil, 0
}

func (s *Spool) dropUnwritten() {
	s.arrivals.drop(func(*block) bool { return true })
	clear(s.arrivals.completed[:])
	releaseBlocks(s.due)
	s.due, s.dueBytes = nil, 0
}

func release(entries []Entry) {
	for _, e := range entries {
		e.Release()
	}
}

// Close writes the blocks that are still wanted, and deletes the files that have none. It waits a bounded
// time for that, and may be called again.
func (s *Spool) Close() {
	slowest, unknown := s.config.Workers()
	s.mu.Lock()
	if !s.closed {
		s.closed = true
		s.dropLane()
		s.choose(slowest, unknown, 0)
		close(s.stop)
	}
	s.mu.Unlock()
	select {
	case <-s.done:
	case <-time.After(closePatience):
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropUnwritten()
}
