package store

// This file checks what the disk holds, which the page cache can hide.

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/base/vfs"
)

// maxMetaBytes holds the largest client table twice.
const maxMetaBytes = 512 << 20

// readTwice reads a file of two equal halves from the disk. A half that the disk
// cannot read is left zero, which fails its checksum, if the other is good.
func (f folder) readTwice(name string) (data []byte, err error) {
	file, err := f.fs.Open(f.path(name))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	file.Evict(0, 0)
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	if err := bounded.Check(size, maxMetaBytes); err != nil {
		return nil, fmt.Errorf("%s: %w", f.path(name), err)
	}
	data = make([]byte, size)
	var fault error
	good := false
	for _, half := range [][2]int64{{0, size / 2}, {size / 2, size}} {
		part := data[half[0]:half[1]]
		if _, err := file.ReadAt(part, half[0]); vfs.IsFault(err) {
			fault = err
			clear(part)
		} else if err != nil {
			return nil, err
		} else {
			good = good || unseal(part).Err() == nil
		}
	}
	if fault != nil && !good {
		return nil, fault
	}
	return data, nil
}

// halvesDiffer reports whether a file that readTwice reads is not two good copies.
func (f folder) halvesDiffer(name string) (bool, error) {
	data, err := f.readTwice(name)
	first, second := data[:len(data)/2], data[len(data)/2:]
	return !bytes.Equal(first, second) || unseal(first).Err() != nil, err
}

// MendMeta writes the meta file again if it is damaged, and reports whether it was.
func (l *Log) MendMeta() (bool, error) {
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	damaged, err := l.halvesDiffer(metaName)
	if damaged {
		err = l.writeMeta(l.currentMeta())
	}
	return damaged, l.explain(err)
}

// Uncache has the next read of a block go to the disk, as after a start, and returns the first and
// the last of the blocks for which that now holds. That read takes their index from the disk too.
func (l *Log) Uncache(number uint64) (first, last uint64) {
	p, err := l.locate(number)
	if err != nil {
		return number, number
	}
	for _, fill := range l.currentFills() {
		if fill.nextBlock > p.segment.firstBlock && fill.firstBlock < p.next.firstBlock {
			l.evict(fill.name())
			l.readers.forget(fill)
		}
	}
	l.evict(p.segment.name())
	if p.next.number == 0 {
		return p.segment.firstBlock, p.segment.firstBlock + uint64(len(p.index)) - 1
	}
	l.evict(p.next.name())
	l.readers.forget(p.segment)
	return p.segment.firstBlock, p.next.firstBlock - 1
}

// CheckOpenings reads the segments' openings from the disk, and returns the names of those in which it is damaged.
// That loses no block, since an index can be found again. After each it calls rest, whose error ends it.
func (l *Log) CheckOpenings(rest func() error) (damaged []string, _ error) {
	var previous segment
	for _, s := range l.currentSegments() {
		l.probeJoint(previous, s)
		previous = s
		l.evict(s.name())
		switch _, err := l.readOpening(s); {
		case errors.Is(err, fs.ErrNotExist): // It was trimmed, or CheckFiles tells of it.
		case isDamage(err):
			damaged = append(damaged, s.name())
		case err != nil:
			return damaged, l.explain(err)
		}
		if err := rest(); err != nil {
			return damaged, err
		}
	}
	return damaged, nil
}

// MendTail reads the frames of the last segment from the disk. If one is damaged it reports
// that, and begins another segment, which has the votes again. Its holes remain.
// After each frame it calls rest, whose error ends it.
func (l *Log) MendTail(rest func() error) (damaged bool, _ error) {
	s := l.lastSegment()
	file, err := l.fs.Open(l.path(s.name()))
	if err == nil {
		file.Evict(0, 0)
		for frames := (frameScanner{file: file, size: s.bytes}); err == nil && frames.end < s.bytes; {
			if err = frames.next(func(item) error { return nil }); err == nil {
				err = rest()
			}
		}
		_ = file.Close() // It was only read.
	}
	if !isDamage(err) {
		return false, l.explain(err)
	}
	return true, l.leave(s)
}

// MendCheckpoints reads the checkpoints from the disk, mends or drops those that are
// damaged, and returns their names. After each it calls rest, whose error ends it. A fault does not.
func (l *Log) MendCheckpoints(rest func() error) (names []string, _ error) {
	var fault error
	for _, file := range l.currentCheckpoints() {
		damaged, err := l.mendCheckpoint(file)
		if damaged {
			names = append(names, file.name())
		}
		if vfs.IsFault(err) {
			fault, err = err, nil
		}
		if err := errors.Join(l.explain(err), rest()); err != nil {
			return names, err
		}
	}
	return names, l.explain(fault)
}

// evict drops a file from the page cache. The read that follows meets any error.
func (f folder) evict(name string) { f.evictRange(name, 0, 0) }

func (f folder) evictRange(name string, offset, length int64) {
	if file, err := f.fs.Open(f.path(name)); err == nil {
		file.Evict(offset, length)
		_ = file.Close() // It was not written.
	}
}
