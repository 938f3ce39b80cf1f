package gossip

import (
	"slices"
	"time"
)

// homeRetention is how many times longer a node keeps its home lane, and what a child
// has yet to get. Between them, a few neighbors then reach further back than any one could.
const homeRetention = 6

// held is a piece in memory.
type held struct {
	Piece
	// since is when the node got it. For a block from the log, it is about when
	// the block was new.
	since, keptAt time.Duration
	// age is that of its envelope, with the queue that it met.
	age     time.Duration
	evicted bool
}

// heldBlock has a place for each piece of a block.
type heldBlock struct {
	pieces  []*held
	missing int
}

// cache holds pieces by their block, and by their age for eviction.
type cache struct {
	blocks map[uint64]*heldBlock
	// byAge holds each lane, oldest first. awaited are those that were due to go
	// while a reader still needed them.
	byAge   [Lanes][]*held
	awaited []*held
	bytes   int
}

// next returns the piece that a cursor in a lane stands for, or nil.
func (c *cache) next(lane int, cursor Position) *held {
	for number, last := cursor.block(), firstIn(lane, cursor); number <= last; number++ {
		part := max(cursor, at(number, 0)).part(lane)
		if b := c.blocks[number]; b != nil && part < len(b.pieces) {
			if h := b.pieces[part]; h != nil && h.follows(cursor) {
				return h
			}
			return nil
		}
	}
	return nil
}

func (c *cache) whole(number uint64) bool {
	b := c.blocks[number]
	return b != nil && b.missing == 0
}

// block appends the pieces of a whole block.
func (c *cache) block(to Block, number uint64) Block {
	for _, h := range c.blocks[number].pieces {
		to = append(to, h.Piece)
	}
	return to
}

// find returns the number of the block that holds an index, or 0.
func (c *cache) find(index uint64) uint64 {
	for _, pieces := range append(c.byAge[:], c.awaited) {
		for _, h := range pieces {
			if !h.evicted && index-h.FirstIndex < h.Count && h.Number < FirstRunNumber {
				return h.Number
			}
		}
	}
	return 0
}

// keep adds a piece and returns it, or nil if it was held already.
func (m *Machine) keep(piece Piece, since time.Duration) *held {
	c := &m.cache
	b := c.blocks[piece.Number]
	if b == nil {
		b = &heldBlock{pieces: make([]*held, piece.Parts), missing: piece.Parts}
		c.blocks[piece.Number] = b
	}
	if piece.Part >= len(b.pieces) || b.pieces[piece.Part] != nil {
		return nil
	}
	h, lane := &held{Piece: piece, since: since, keptAt: m.Now}, piece.lane()
	b.pieces[piece.Part], b.missing = h, b.missing-1
	c.byAge[lane], c.bytes = append(c.byAge[lane], h), c.bytes+h.cost()
	m.wakeFeeds(lane)
	return h
}

// evict drops the pieces that have been kept long enough, and then more until
// the rest fit. Those that readers still need go last.
func (m *Machine) evict() {
	c := &m.cache
	c.awaited = slices.DeleteFunc(c.awaited, func(h *held) bool {
		if !m.awaits(h.Number) {
			m.drop(h)
		}
		return h.evicted
	})
	m.makeRoom(m.tuning.Retain)
}

// makeRoom evicts until the pieces fit and none is older than retain.
func (m *Machine) makeRoom(retain time.Duration) {
	for c := &m.cache; c.bytes > MaxHeldBytes || retain != never; {
		oldest, age := -1, time.Duration(-1)
		for lane, pieces := range c.byAge {
			if len(pieces) == 0 {
				continue
			}
			laneAge := m.Now - pieces[0].keptAt
			if !m.Source && (lane == m.Home || m.isOwed(pieces[0])) {
				laneAge /= homeRetention
			}
			if laneAge > age {
				oldest, age = lane, laneAge
			}
		}
		switch {
		case c.bytes <= MaxHeldBytes && age <= retain:
			return
		case oldest < 0:
			m.drop(pop(&c.awaited))
		case m.awaits(c.byAge[oldest][0].Number):
			c.awaited = append(c.awaited, pop(&c.byAge[oldest]))
		default:
			m.drop(pop(&c.byAge[oldest]))
		}
	}
}

// isOwed reports whether a child has yet to get a piece.
func (m *Machine) isOwed(h *held) bool {
	lane := h.lane()
	return m.uplink.children[lane] > 0 && slices.ContainsFunc(m.uplink.feeds, func(f *feed) bool {
		return f.lane == lane && f.cursor < h.after() && h.Number < f.until
	})
}

// pop removes the first of a queue.
func pop[T any](queue *[]T) (first T) {
	first, (*queue)[0] = (*queue)[0], first
	*queue = (*queue)[1:]
	return first
}

func (m *Machine) drop(h *held) {
	if h.evicted {
		return
	}
	c := &m.cache
	b := c.blocks[h.Number]
	if b.pieces[h.Part], b.missing = nil, b.missing+1; b.missing == len(b.pieces) {
		delete(c.blocks, h.Number)
	}
	h.evicted, c.bytes = true, c.bytes-h.cost()
	for _, t := range m.tracks {
		m.lose(t, &h.Piece)
	}
	m.out.Release(h.Piece)
	h.Data = nil
}

// Forget drops the pieces for which unwanted returns true. Any that readers still
// need are fetched again.
func (m *Machine) Forget(unwanted func(Piece) bool) {
	for _, p := range m.Peers {
		m.stopWaiting(p)
	}
	for _, pieces := range append(m.cache.byAge[:], m.cache.awaited) {
		for _, h := range pieces {
			if !h.evicted && unwanted(h.Piece) {
				m.drop(h)
			}
		}
	}
}

// Discard releases all pieces. The machine is of no use afterwards.
func (m *Machine) Discard() {
	m.tracks = nil
	for _, p := range m.Peers {
		m.releaseEarly(p)
	}
	m.ForgetSpool()
	m.Forget(func(Piece) bool { return true })
}
