package lease

import (
	"sync"
	"time"
)

// lag measures how long verdicts take. An outage delays all that are under way, so a delay
// counts only once a request that was made after it has met it again.
type lag struct {
	mu sync.Mutex // guards the fields below
	// before and latest are how long two verdicts took that did not overlap, and ended is when the latest came.
	before, latest time.Duration
	ended          time.Time
}

// note takes a verdict that has just come.
func (l *lag) note(asked time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !asked.Before(l.ended) {
		l.before, l.latest, l.ended = l.latest, time.Since(asked), time.Now()
	}
}

// lasting returns how long the next verdict is likely to take.
func (l *lag) lasting() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return min(l.before, l.latest)
}
