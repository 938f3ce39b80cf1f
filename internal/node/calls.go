package node

import (
	"sync"

	"tidewater.example/tidewater/internal/identity"
)

// reserveShares is how many holders can have their full part of the reserve.
const reserveShares = 64

// calls counts the calls in progress to one part of the API, or the connections
// of one server. Any holder may fill the limit. As many again are kept for holders
// that have few, so that none can shut the others out.
type calls struct {
	limit int

	mu     sync.Mutex // guards the fields below
	total  int
	byName map[string]int
}

func newCalls(limit int) *calls { return &calls{limit: limit, byName: map[string]int{}} }

// enter reports whether the holder may start a call, which must then leave.
func (c *calls) enter(name string) bool {
	name = identity.FoldName(name)
	c.mu.Lock()
	defer c.mu.Unlock()
	hasFew := c.byName[name]*reserveShares < c.limit
	if c.total >= 2*c.limit || c.total >= c.limit && !hasFew {
		return false
	}
	c.total++
	c.byName[name]++
	return true
}

func (c *calls) leave(name string) {
	name = identity.FoldName(name)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.total--
	if c.byName[name]--; c.byName[name] == 0 {
		delete(c.byName, name)
	}
}
