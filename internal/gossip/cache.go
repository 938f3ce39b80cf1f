package gossip

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

const (
	// blockOverhead is what a block is charged beyond its size, which also
	// bounds how many are held.
	blockOverhead = 2 << 10
	// keepBytes is how much is kept however old, so that a quiet stream's
	// readers need not go to the cores.
	keepBytes = MaxHeldBytes / 16
	// Memory that a process has not used before can cost as much as relaying what
	// it holds. So beyond the blocks younger than freshFor, the cache grows by one
	// byte in growthShare, and a sudden load does not cost twice at first.
	freshFor    = stream.Promise / 3
	growthShare = 6
)

// cache is the blocks that a node holds.
type cache struct {
	blocks map[uint64]Block
	have   Ranges
	queue  []arrival // oldest first
	bytes  int
	// grown is the size that the cache has worked up to.
	grown int
	// newest is the block with the highest number ever held, without its Data.
	newest Block
}

type arrival struct {
	number uint64
	at     time.Duration
}

func (c *cache) add(now time.Duration, b Block) {
	c.blocks[b.Number], c.have = b, c.have.plus(b.Number)
	c.queue = append(c.queue, arrival{b.Number, now})
	if c.bytes += b.Size + blockOverhead; c.bytes > c.grown {
		c.grown += (b.Size + blockOverhead) / growthShare
	}
	if b.Number > c.newest.Number {
		c.newest = Block{Number: b.Number, FirstIndex: b.FirstIndex, Count: b.Count}
	}
}

// keep adds a block that the node lacks.
func (m *Machine) keep(b Block) {
	m.cache.add(m.Now, b)
	m.BlockBytes += (b.Size - m.BlockBytes) / 32
}

// covers reports whether a reader at an index may start with b.
func (b Block) covers(index uint64) bool {
	return b.FirstIndex <= index && index-b.FirstIndex < max(b.Count, 1)
}

// find returns the number of a held block that covers an index, or 0.
func (c *cache) find(index uint64) uint64 {
	for _, a := range c.queue {
		if c.blocks[a.number].covers(index) {
			return a.number
		}
	}
	return 0
}

// room returns how many bytes of blocks the node keeps at most. It follows the
// stream's rate, so that at night a node stays small even if it reads history.
func (m *Machine) room() int {
	live := m.tuning.Span * m.BlockBytes * 3 / 2 // this follows a sudden load at once
	return clamp(max(int(m.Growth*keptFor.Seconds()), live), MaxHeldBytes/3, MaxHeldBytes)
}

// evict drops the blocks that came first, while there are too many or they are
// too old. It spares those that a reader is about to take, unless they alone
// are too many.
func (m *Machine) evict() {
	c, room, ahead := &m.cache, m.room(), m.readAhead()
	if !m.following || slices.ContainsFunc(m.readers, func(r *reader) bool { return r.waiting && r.number < m.cursor }) {
		c.grown = max(c.grown, c.bytes) // history needs the room now
	}
	for i := 0; c.bytes > keepBytes; {
		full, retain := c.bytes > room, m.tuning.Retain
		if c.bytes > c.grown {
			retain = min(retain, freshFor)
		}
		switch {
		case i == len(c.queue) && full:
			i = slices.IndexFunc(c.queue, func(a arrival) bool { return !m.awaited(a.number, 1) })
			m.drop(max(i, 0))
			i = len(c.queue)
		case i == len(c.queue) || !full && m.Now-c.queue[i].at < retain:
			c.grown = max(c.grown, c.bytes)
			return
		case m.awaited(c.queue[i].number, ahead):
			i++
		default:
			m.drop(i)
		}
	}
}

func (m *Machine) drop(place int) {
	c := &m.cache
	b := c.blocks[c.queue[place].number]
	copy(c.queue[1:], c.queue[:place])
	c.queue = c.queue[1:]
	delete(c.blocks, b.Number)
	c.have, c.bytes = c.have.minus(b.Number), c.bytes-b.Size-blockOverhead
	m.out.Release(b)
}

// Forget releases the blocks that can no longer be trusted. Readers that still
// need them get them anew.
func (m *Machine) Forget(void func(Block) bool) {
	for i := len(m.cache.queue) - 1; i >= 0; i-- {
		if void(m.cache.blocks[m.cache.queue[i].number]) {
			m.drop(i)
		}
	}
}

// Discard releases every block, before the Machine is thrown away.
func (m *Machine) Discard() {
	for len(m.cache.queue) > 0 {
		m.drop(0)
	}
}
