package gossip

// A reader may pause for longer than pieces are kept, and one that polls is closed between its calls. What has been
// fetched for either must not cross the line again. So the node keeps the blocks that follow each reader's place.

import (
	"slices"
	"sort"
	"time"
)

const (
	// bookmarkFor is how long the place of a closed reader is kept.
	bookmarkFor  = 2 * time.Minute
	maxBookmarks = 512
	// All places together keep maxMarkedBytes. One keeps at most placeBytes, which is more than a poller's track fetches ahead.
	maxMarkedBytes = MaxHeldBytes / 4
	placeBytes     = 4 * leastAheadBytes
)

// bookmark is the last block of a reader that has been closed. The next may begin within that block.
type bookmark struct {
	number uint64
	madeAt time.Duration
}

// span is the blocks from one number up to another.
type span struct{ from, until uint64 }

// leaveBookmark takes a reader that is being closed. If that began at a bookmark, it moves that one.
func (m *Machine) leaveBookmark(r *reader) {
	if !r.placed {
		return
	}
	if i := slices.IndexFunc(m.bookmarks, func(b bookmark) bool { return b.number == r.first || b.number+1 == r.first }); i >= 0 {
		m.bookmarks = slices.Delete(m.bookmarks, i, i+1)
	}
	if len(m.bookmarks) == maxBookmarks {
		pop(&m.bookmarks)
	}
	number := r.number
	if r.first > 0 {
		number--
	}
	m.bookmarks = append(m.bookmarks, bookmark{number, m.Now})
}

// tendBookmarks works out which blocks are kept for them, and for the open readers.
func (m *Machine) tendBookmarks() {
	m.bookmarks = slices.DeleteFunc(m.bookmarks, func(b bookmark) bool { return m.Now-b.madeAt > bookmarkFor })
	var places []uint64
	for _, b := range m.bookmarks {
		places = append(places, b.number)
	}
	for _, r := range m.readers {
		if r.placed && !r.waiting {
			places = append(places, r.number)
		}
	}
	m.marked = m.cache.spansAfter(m.marked[:0], places)
}

// spansAfter appends the held blocks that follow some places, in order, and within maxMarkedBytes and one block.
// Each place adds its share to what those before it keep.
func (c *cache) spansAfter(spans []span, places []uint64) []span {
	slices.Sort(places)
	left, next := maxMarkedBytes, uint64(0)
	for i, place := range places {
		from := max(place, next)
		floor := left - min(left/(len(places)-i), placeBytes)
		for next = from; left > max(floor, 0) && c.blocks[next] != nil; next++ {
			left -= c.blocks[next].cost()
		}
		if next > from {
			spans = append(spans, span{from, next})
		}
	}
	return spans
}

func (b *heldBlock) cost() (bytes int) {
	for _, h := range b.pieces {
		if h != nil {
			bytes += h.cost()
		}
	}
	return bytes
}

// isMarked reports whether a block is kept for a reader's place.
func (m *Machine) isMarked(number uint64) bool {
	i := sort.Search(len(m.marked), func(i int) bool { return m.marked[i].until > number })
	return i < len(m.marked) && m.marked[i].from <= number
}
