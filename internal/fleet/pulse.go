package fleet

import (
	"sync"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

const (
	beatEvery = stream.DeliveryDeadline / 2
	// hangsAfter is the time between two beats that shows a process to have stood still for longer than the promise.
	hangsAfter = beatEvery + stream.DeliveryDeadline
)

// pulse lets a process find out that it has hung. Somebody must call beat every beatEvery.
type pulse struct {
	mu           sync.Mutex // guards the fields below
	last, wokeAt time.Time
}

// beat returns the time since the last beat, or 0 for the first.
func (p *pulse) beat() (gap time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if !p.last.IsZero() {
		gap = now.Sub(p.last)
	}
	if gap > hangsAfter {
		p.wokeAt = now
	}
	p.last = now
	return gap
}

// hungSince reports whether a hang has ended after a time, also if no beat has followed it yet.
func (p *pulse) hungSince(t time.Time) bool {
	p.beat()
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.wokeAt.After(t)
}
