package lease

import (
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/replica"
)

// leastToken is above any index, and below the microseconds of any date since 2006.
const leastToken = 1 << 50

// tokens draws fencing tokens. A restore takes all stored state back, so only the
// clock can keep a token from coming again: a token is its command's time in microseconds.
type tokens struct {
	Last uint64 `json:"last_token"`
	// Drawn is the lease time of Last.
	Drawn time.Time `json:"last_grant"`
}

func (t *tokens) draw(command tidewater.Command) uint64 {
	// While the wall's time stands still, plain counting would repeat itself after a
	// restore. Half of the lease time that has passed does not, and lets the wall catch up.
	next := t.Last + 1
	if t.Last > 0 {
		next += uint64(command.LeaseTime.Sub(t.Drawn).Microseconds() / 2)
	}
	t.Last, t.Drawn = max(next, micros(command.Time), leastToken), command.LeaseTime
	return t.Last
}

// past reports whether a replica has come to where no grant can get a token, or index, any more.
func (t *tokens) past(token uint64, p replica.Progress) bool {
	if token < leastToken {
		return token < p.Next.Index
	}
	return token <= t.Last || token < micros(p.Time)
}

func micros(t time.Time) uint64 { return uint64(max(t.UnixMicro(), 0)) }
