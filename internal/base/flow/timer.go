package flow

import "time"

// Timer follows a delay by its mean and its deviation, as TCP follows the round
// trip (RFC 6298). The zero value has seen nothing.
type Timer struct {
	mean, deviation time.Duration
	started         bool
}

// Add records a delay.
func (t *Timer) Add(delay time.Duration) {
	if !t.started {
		*t = Timer{mean: delay, deviation: delay / 2, started: true}
		return
	}
	t.deviation += ((delay - t.mean).Abs() - t.deviation) / 4
	t.mean += (delay - t.mean) / 8
}

// Mean returns the smoothed delay.
func (t *Timer) Mean() time.Duration { return t.mean }

// Timeout returns a delay that is seldom exceeded.
func (t *Timer) Timeout() time.Duration { return t.mean + 4*t.deviation }
