package spool

// The index of the blocks on the disk, and their reading.

import (
	"hash/crc32"
	"math"
	"slices"
	"sort"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// extentCost is what an extent counts for at least, which bounds the index in memory.
	extentCost = 16 << 10
	// syncAfter is how long blocks may stay unsynced, so that a power cut costs only the last.
	syncAfter = stream.DeliveryDeadline
)

// extent is the blocks from one index up to another, which lie in a stretch of a segment and are read together.
type extent struct {
	first, next uint64
	segment     *segment
	from, to    int64
}

// extentOf returns the one that holds an index, or nil. The caller holds the mutex, as for all unexported methods here.
func (s *Spool) extentOf(index uint64) *extent {
	if i := s.placeOf(index); i < len(s.extents) && s.extents[i].first <= index {
		return s.extents[i]
	}
	return nil
}

// placeOf returns that of the first extent that ends after an index.
func (s *Spool) placeOf(index uint64) int {
	return sort.Search(len(s.extents), func(i int) bool { return s.extents[i].next > index })
}

// list adds a record of blocks to the index, unless that has some of them.
func (s *Spool) list(f *segment, offset int64, h head) {
	i := s.placeOf(h.First)
	if h.First >= h.Next || i < len(s.extents) && s.extents[i].first < h.Next {
		return
	}
	if i > 0 {
		if e := s.extents[i-1]; e.segment == f && e.next == h.First && offset-e.from < gossip.SpoolReadBytes {
			e.next, e.to = h.Next, offset+h.bytes()
			return
		}
	}
	s.extents = slices.Insert(s.extents, i, &extent{h.First, h.Next, f, offset, offset + h.bytes()})
	f.extents++
}

func (s *Spool) dropExtents(match func(*extent) bool) {
	s.extents = slices.DeleteFunc(s.extents, func(e *extent) bool {
		if !match(e) {
			return false
		}
		e.segment.extents--
		return true
	})
}

// costOf returns what a segment counts for. Small ones count for more, which bounds the open files.
func (s *Spool) costOf(f *segment) int64 {
	return max(f.bytes, int64(f.extents)*extentCost, s.config.Bytes/maxSegments)
}

// reserved returns the segments that stay for the slowest worker and, once they have filled its room, the index at
// which they end. About a quarter is not for it, so that a worker that has gone for good does not stop all else.
func (s *Spool) reserved() (kept []*segment, horizon uint64) {
	room, last := s.config.Bytes-s.config.Bytes/4, (*segment)(nil)
	for _, e := range s.extents[s.placeOf(max(s.floor, 1)-1):] {
		if e.segment != last && !slices.Contains(kept, e.segment) {
			cost := s.costOf(e.segment)
			if room <= 0 || cost > room+s.config.Bytes/4 { // the limit may have been lowered
				return kept, horizon
			}
			kept, room = append(kept, e.segment), room-cost
		}
		last, horizon = e.segment, e.next
	}
	if room > 0 {
		horizon = math.MaxUint64
	}
	return kept, horizon
}

// Keeps reports whether the block of an index is on the disk.
func (s *Spool) Keeps(index uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.extentOf(index) != nil
}

// Inherited returns the unchecked head of the last block that an earlier process has left, or nil.
func (s *Spool) Inherited() *stream.Signed {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.inherited
}

// ReadBlocks returns the pieces of the block that holds an index, and those of some that follow. None is checked.
// If it cannot, it gives the block up and returns nothing.
func (s *Spool) ReadBlocks(index uint64) [][]*stream.Piece {
	s.mu.Lock()
	listed := s.extentOf(index)
	if listed == nil {
		s.mu.Unlock()
		return nil
	}
	e := *listed
	s.mu.Unlock()
	blocks, err := e.read(index)
	if len(blocks) == 0 {
		s.giveUpBlocks(index, listed, err)
	}
	return blocks
}

// read returns the blocks from an index on, as far as they can be read, and why no more.
func (e extent) read(index uint64) (blocks [][]*stream.Piece, _ error) {
	b := make([]byte, e.to-e.from)
	n, err := e.segment.ReadAt(b, e.from)
	for b = b[:n]; ; {
		h, ok := readHead(b)
		if !ok || h.bytes() > int64(len(b)) {
			break
		}
		body := b[headBytes:h.bytes()]
		if b = b[h.bytes():]; h.Kind != blocksRecord || index < h.First || index >= h.Next || crc32.Checksum(body, castagnoli) != h.Checksum {
			continue
		}
		pieces, _ := readPieces(body)
		for len(pieces) > 0 && 0 < pieces[0].Parts && pieces[0].Parts <= len(pieces) {
			first := pieces[0]
			if first.FirstIndex <= index && index < first.NextIndex() {
				blocks, index = append(blocks, pieces[:first.Parts]), first.NextIndex()
			}
			pieces = pieces[first.Parts:]
		}
	}
	if err == nil {
		err = errDamaged
	}
	return blocks, err
}

// GiveUp drops the block of an index, which has failed a check, and some that follow.
func (s *Spool) GiveUp(index uint64, cause error) {
	s.mu.Lock()
	listed := s.extentOf(index)
	s.mu.Unlock()
	s.giveUpBlocks(index, listed, cause)
}

// giveUpBlocks ends an extent before an index, unless it has been dropped meanwhile.
func (s *Spool) giveUpBlocks(index uint64, e *extent, cause error) {
	s.mu.Lock()
	listed := e != nil && e == s.extentOf(index) && !s.closed
	if listed {
		e.next = index
		s.dropExtents(func(e *extent) bool { return e.first == e.next })
	}
	s.mu.Unlock()
	if listed {
		s.warn(cause)
		s.wake.Raise()
	}
}

// keepSyncing is no job of the writer's, which would leave gaps meanwhile.
func (s *Spool) keepSyncing() {
	for {
		select {
		case <-s.unsynced:
		case <-s.stop:
			return
		}
		select {
		case <-time.After(syncAfter):
		case <-s.stop:
			return
		}
		var files []*segment
		s.mu.Lock()
		for _, e := range s.extents {
			if f := e.segment; f.unsynced {
				files, f.unsynced = append(files, f), false
			}
		}
		s.mu.Unlock()
		for _, f := range files { // What fails here is found out when it is read.
			if f.Sync() == nil && !f.named {
				f.named = s.config.FS.SyncDir(s.config.Dir) == nil
			}
		}
	}
}
