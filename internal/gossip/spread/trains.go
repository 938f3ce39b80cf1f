package spread

// Trains of fillers time an uplink beyond what its pieces ask of it. They go only while there is something to learn.
//
// Signal: whether the latest train, or the children's pieces, bore out the capacity.
// Action: each train that does doubles the wait for the next. A surprise shortens it again.
// Bound: a train takes trainTime, or twice that under noise, and the next waits twice as long as it took. An idle node sends none.
// It settles because a line that stays as it is brings no surprise.

import (
	"time"

	"tidewater.example/tidewater/internal/gossip"
)

const (
	trainTime       = 20 * time.Millisecond
	leastTrainBytes = 1 << 10
	// The wait between trains is at most doubtWait after a surprise, and fullWait while the capacity keeps children away.
	leastWait, doubtWait, fullWait, mostWait = 4 * trainTime, 500 * time.Millisecond, 2 * time.Second, 8 * time.Second
	// A node that knows its uplink lets the rush of a start pass first.
	restartWait = time.Second
)

// timetable has the next train go at since+wait.
type timetable struct {
	since, wait time.Duration
	// shown is the least rate that the latest one allowed.
	shown float64
}

// arrived notes a train that found so many times the capacity.
func (t *timetable) arrived(now, took time.Duration, times float64) {
	switch {
	case times > 2 || 2*times < 1:
		t.wait = min(t.wait, doubtWait) / 2
	case times > tolerance:
		t.wait = min(2*t.wait, doubtWait)
	default:
		t.wait *= 2
	}
	t.since, t.wait = now, min(max(t.wait, 2*took, leastWait), mostWait)
}

func (t *timetable) doubt() { t.wait = min(t.wait, doubtWait) }

// restart gives the queue on an uplink that has narrowed time to drain.
func (t *timetable) restart(now time.Duration) { t.since = now }

// trainBytes returns the size of the train that is due, or 0.
func (p *Policy) trainBytes(v *gossip.View) int {
	u := &p.uplink
	wait := u.trains.wait
	lanes := max(float64(v.Load)/100, p.share)
	if lanes > 0.5 && (lanes+1)*v.StreamRate > gossip.Lanes*u.capacity {
		wait = min(wait, fullWait)
	}
	if v.Idle || v.Now < u.trains.since+wait || v.Backlog > 0 {
		return 0
	}
	length := min(max(trainTime, 4*u.noise), 2*trainTime)
	rate := min(u.capacity, mostGrowth*u.trains.shown) // a remembered capacity may be that of another line
	return int(min(max(rate*length.Seconds(), leastTrainBytes), float64(gossip.MostTrainBytes(p.trainLength(v)))))
}
