package store

// Bytes that fail their checksum, or are not there, are damaged. A read that fails proves nothing: the sector may be
// bad, or the storage away for a moment. Its blocks are a hole all the same, so that peers stand in for them.
// But the holes are then in doubt, and are read again for as long as any read fails. The doubt ends when
// they can be read, or have failed for vfs.FaultPatience.

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
)

// IsLoss tells what a data folder has lost from a failure of the process, such as a lack of descriptors.
func IsLoss(err error) bool { return errors.Is(err, ErrDamaged) || isUnreadable(err) }

func isUnreadable(err error) bool { return vfs.IsFault(err) || errors.Is(err, fs.ErrNotExist) }

// isDamage is IsLoss for the reads and decoders of this package, whose errors have yet to become an ErrDamaged.
func isDamage(err error) bool {
	proofs := []error{errChecksum, errBadFrame, codec.ErrMalformed, io.EOF}
	return isUnreadable(err) || slices.ContainsFunc(proofs, func(proof error) bool { return errors.Is(err, proof) })
}

// faultCounter is the file system through which a log reads, so that no fault goes unseen, whatever is made of it.
type faultCounter struct {
	vfs.FS
	// met counts them, and reread is what that was when the last whole Reread began.
	met, reread atomic.Uint64
	// failed has the reads that have met one while starting was set. Only one goroutine reads then.
	failed   []fileRange
	starting bool
}

type fileRange struct {
	path   string
	offset int64
	length int
}

func (c *faultCounter) count(read fileRange, err error) error {
	if !vfs.IsFault(err) {
		return err
	}
	c.met.Add(1)
	if c.starting {
		c.failed = append(c.failed, read)
	}
	return err
}

func (c *faultCounter) Open(name string) (vfs.File, error) {
	file, err := c.FS.Open(name)
	if err != nil {
		return nil, c.count(fileRange{path: name}, err)
	}
	return countedFile{file, name, c}, nil
}

type countedFile struct {
	vfs.File
	path   string
	faults *faultCounter
}

func (f countedFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	return n, f.faults.count(fileRange{f.path, offset, len(b)}, err)
}

// holeDoubt is the doubt about a log's holes.
type holeDoubt struct {
	raised bool
	// since is the time of the first Reread after it was last raised, or zero.
	since time.Time
}

// Doubts reports whether some hole may rest only on a fault that passes. It does not block.
func (l *Log) Doubts() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.holeDoubt.raised && len(l.holes) > 0
}

// doubtIfFaulty is for a new hole. The caller holds mu.
func (l *Log) doubtIfFaulty(reread uint64) {
	if l.faults.met.Load() != reread {
		l.faults.met.Add(1) // A Reread that is under way misses this hole.
		l.holeDoubt = holeDoubt{raised: true}
	}
}

// Reread closes the holes that can be read again. It does nothing unless a read has failed since the last call began.
// One goroutine at a time may call it.
func (l *Log) Reread(now time.Time) error {
	met := l.faults.met.Load()
	if met == l.faults.reread.Load() {
		return nil
	}
	l.readers.drop(func(int, *reader) bool { return true }) // An index lacks what a search could not read.
	for _, hole := range l.Holes() {
		if err := l.rereadHole(hole); err != nil {
			return err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.faults.reread.Store(met)
	if l.holeDoubt.since.IsZero() {
		l.holeDoubt.since = now
	}
	if l.faults.met.Load() == met || now.Sub(l.holeDoubt.since) >= vfs.FaultPatience {
		l.holeDoubt.raised = false
	}
	return nil
}

func (l *Log) rereadHole(hole record.Hole) error {
	var buffer []byte
	for n := hole.First; n < hole.Next; n++ {
		switch block, _, err := l.readStored(n, &buffer); {
		case err == nil:
			l.closeHole(block.Header, block.Header)
		case errors.Is(err, ErrDamaged):
			_, next := l.unfiled(n)
			n = next - 1
		case !errors.Is(err, ErrTrimmed) && !errors.Is(err, ErrNotYet):
			return err
		}
	}
	return nil
}

// ReadsFail reports whether a hole may rest on a fault, whether or not that has lasted.
func (l *Log) ReadsFail() bool { return l.faults.met.Load() != l.faults.reread.Load() }

// judgeFaults ends a start's reading. It fails if a read that has failed now succeeds.
func (l *Log) judgeFaults() error {
	failed := l.faults.failed
	l.faults.failed, l.faults.starting = nil, false
	costly := l.damage != nil || l.meta.version < formatVersion // A conversion keeps only what it has read.
	for _, read := range failed {
		err, name := read.try(l.faults), filepath.Base(read.path)
		if !vfs.IsFault(err) {
			return fmt.Errorf("%w for a while in the file %s", ErrUnread, name)
		}
		if costly && l.unread == nil {
			l.unread = fmt.Errorf("%w in the file %s: %w", ErrUnread, name, err)
		}
	}
	return nil
}

// Unread returns an error that matches ErrUnread if Begin would give up votes or blocks that may only be out of reach.
// That cannot be taken back, and storage can be away for all cores at once. Nothing on one disk tells that from a
// bad sector, so the caller may begin only once it knows that the other cores can make up for the loss.
func (l *Log) Unread() error { return l.explain(l.unread) }

func (r fileRange) try(fs vfs.FS) error {
	file, err := fs.Open(r.path)
	if err != nil {
		return err
	}
	_, err = file.ReadAt(make([]byte, r.length), r.offset)
	return errors.Join(err, file.Close())
}
