package quota

import (
	"sync"

	"tidewater.example/tidewater/internal/network/identity"
)

// reserveShares is how many holders can have their full part of the reserve.
const reserveShares = 64

// Calls counts the calls in progress to one part of the API, or the connections
// of one server. Any holder may fill the limit. As many again are kept for holders
// that have few, so that none can shut the others out.
type Calls struct {
	Limit int

	mu     sync.Mutex // guards the fields below
	total  int
	byName map[string]int
}

// NewCalls returns a count of zero.
func NewCalls(limit int) *Calls { return &Calls{Limit: limit, byName: map[string]int{}} }

// Enter reports whether the holder may start a call, which must then Leave.
func (c *Calls) Enter(name string) bool {
	name = identity.FoldName(name)
	c.mu.Lock()
	defer c.mu.Unlock()
	hasFew := c.byName[name]*reserveShares < c.Limit
	if c.total >= 2*c.Limit || c.total >= c.Limit && !hasFew {
		return false
	}
	c.total++
	c.byName[name]++
	return true
}

// Total returns how many calls are in progress.
func (c *Calls) Total() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.total
}

// Leave ends a call that Enter allowed.
func (c *Calls) Leave(name string) {
	name = identity.FoldName(name)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.total--
	if c.byName[name]--; c.byName[name] == 0 {
		delete(c.byName, name)
	}
}
