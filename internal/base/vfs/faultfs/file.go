package faultfs

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"time"
)

// sectorBytes is the unit in which a power cut keeps or loses data. It is
// smaller than any real sector, so that small writes tear too.
const sectorBytes = 32

type inode struct {
	data     []byte
	synced   int      // data[:synced] survives a power cut, except for lost.
	lost     [][2]int // Ranges whose sync failed. They are clean, and only in the page cache.
	modified time.Time
}

// evict drops the lost ranges that lie between two offsets. The disk has zeros there.
func (n *inode) evict(from, to int) {
	for _, r := range n.lost {
		if start, end := max(r[0], from), min(r[1], to); start < end {
			clear(n.data[start:end])
		}
	}
}

func (n *inode) cut(rng *rand.Rand) {
	n.evict(0, len(n.data))
	if last := len(n.lost) - 1; last >= 0 && n.lost[last][1] == len(n.data) {
		n.synced = n.lost[last][0] // Not even the size is certain.
	}
	if unsynced := len(n.data) - n.synced; unsynced > 0 {
		if rng.IntN(2) == 0 {
			n.data = n.data[:n.synced+rng.IntN(unsynced)]
		}
		if rng.IntN(2) == 0 {
			for at := n.synced; at < len(n.data); at += sectorBytes {
				if rng.IntN(4) == 0 {
					clear(n.data[at:min(at+sectorBytes, len(n.data))])
				}
			}
		}
	}
	n.synced, n.lost = len(n.data), nil
}

type memoryFile struct {
	fs     *Memory
	inode  *inode
	name   string
	closed bool
}

func (f *memoryFile) ReadAt(p []byte, offset int64) (int, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if f.closed {
		return 0, fs.ErrClosed
	}
	n := copy(p, f.inode.data[min(int(offset), len(f.inode.data)):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *memoryFile) WriteAt(offset int64, parts ...[]byte) error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if f.closed {
		return fs.ErrClosed
	}
	n, at, size := f.inode, int(offset), 0
	for _, p := range parts {
		size += len(p)
	}
	err := f.fs.fault(OpWrite, f.name)
	if err != nil {
		// Overwrites are small, and so all or nothing.
		if size = f.fs.rng.IntN(size + 1); at < len(n.data) {
			return err
		}
	} else if room := f.fs.free(); int64(at+size-len(n.data)) > room {
		size, err = len(n.data)+int(room)-at, errFull
	}
	if grow := at + size - len(n.data); grow > 0 {
		n.data = append(n.data, make([]byte, grow)...)
	}
	for rest := n.data[at : at+size]; len(rest) > 0; parts = parts[1:] {
		rest = rest[copy(rest, parts[0]):]
	}
	n.synced, n.modified = min(n.synced, at), f.fs.now
	return err
}

func (f *memoryFile) Sync() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	n := f.inode
	err := f.fs.fault(OpSync, f.name)
	if !errors.Is(err, ErrDead) {
		if err != nil {
			n.lost = append(n.lost, [2]int{n.synced, len(n.data)})
		}
		n.synced = len(n.data)
	}
	return err
}

func (f *memoryFile) Size() (int64, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	return int64(len(f.inode.data)), nil
}

func (f *memoryFile) Evict(offset, length int64) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.inode.evict(int(offset), int(offset)+cmp.Or(int(length), len(f.inode.data)))
}

func (f *memoryFile) Close() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.closed = true
	return nil
}
