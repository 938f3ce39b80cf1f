package store

// This file checks what the disk holds, which the page cache can hide.

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"tidewater.example/tidewater/internal/bounded"
)

// maxMetaBytes holds the largest client table twice.
const maxMetaBytes = 512 << 20

// readTwice reads a file of two equal halves from the disk. A half that the disk
// cannot read is left zero, which fails its checksum.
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
	for _, half := range [][2]int64{{0, size / 2}, {size / 2, size}} {
		if _, err := file.ReadAt(data[half[0]:half[1]], half[0]); errors.Is(err, syscall.EIO) {
			clear(data[half[0]:half[1]])
		} else if err != nil {
			return nil, err
		}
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
	if err != nil || p.segment.number == 0 {
		return number, number
	}
	l.evict(p.segment.name())
	if p.next.number == 0 {
		return p.segment.firstBlock, p.segment.firstBlock + uint64(len(p.index)) - 1
	}
	l.evict(p.next.name())
	l.readers.drop(func(_ int, r *reader) bool { return r.segment.number == p.segment.number })
	return p.segment.firstBlock, p.next.firstBlock - 1
}

// CheckOpenings reads the segments' openings from the disk, and returns the names of those in which it is damaged.
// That loses no block, since an index can be found again. After each it calls rest, whose error ends it.
func (l *Log) CheckOpenings(rest func() error) (damaged []string, _ error) {
	for _, s := range l.currentSegments() {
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

// evict drops a file from the page cache. The read that follows meets any error.
func (f folder) evict(name string) {
	if file, err := f.fs.Open(f.path(name)); err == nil {
		file.Evict(0, 0)
		_ = file.Close() // It was not written.
	}
}
