package fleet

import (
	"sync"
	"time"
)

const (
	// copyEvery is how often a core asks each other one for news of the last hour.
	copyEvery = pollEvery / 2
	// deafAfter is the time without a frame from any of them that shows a core to have hung or been cut off.
	deafAfter = 2 * copyEvery
)

// hearing knows when a core could not have heard a receiver. Such a silence says nothing of the receiver.
type hearing struct {
	mu               sync.Mutex // guards the fields below
	last, regainedAt time.Time
}

// confirm says that the core hears now.
func (h *hearing) confirm() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.regainedAt = h.deafUntil()
	h.last = time.Now()
}

// deafUntil needs the mutex.
func (h *hearing) deafUntil() time.Time {
	if !h.last.IsZero() && time.Since(h.last) > deafAfter {
		return time.Now()
	}
	return h.regainedAt
}

// silentFrom returns from when the silence of a receiver that this core has heard is the receiver's own.
func (h *hearing) silentFrom(heard time.Time) time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	return silentFrom(heard, h.deafUntil())
}

// silentFrom returns when a receiver that ran could be heard again: by its core, or by the next that it turns to.
func silentFrom(heard, coreDeafUntil time.Time) time.Time {
	return heard.Add(min(max(coreDeafUntil.Sub(heard), 0), patience))
}
