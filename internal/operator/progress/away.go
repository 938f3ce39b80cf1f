package progress

// A worker that reads at a standby must be missed by some node. Its own node has only its reports, so it watches
// the line that those come on. If it has never reached that node it is a stray, and the standby adopts it when it goes.

import (
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
)

// away is what a Reader knows of such a worker.
type away struct {
	// reportLine is nil unless the worker has gone on reporting without a call, which it began at reportsSince.
	reportLine   Line
	reportsSince time.Duration
	// done says that it has sent its last report.
	done bool
	// stray says that a guest has been one, and settled that it has said otherwise.
	stray, settled bool
}

// watchReports takes the line of a report. Those that only trail the end of a call do not count.
func (r *Reader) watchReports(now time.Duration, line Line) {
	switch {
	case r.open > 0 || r.done || !r.isWorker():
		r.reportLine, r.reportsSince = nil, 0
	case r.reportsSince == 0:
		r.reportsSince = now
	case now-r.reportsSince >= endTakes:
		r.reportLine = line
	}
	r.takeLine(line)
}

// takeLine has a line show the life of no other worker that has reported on it.
func (r *Reader) takeLine(line Line) {
	for _, other := range r.board.workers(r.who.Name) {
		if other != r && r.isWorker() && other.reportLine == line {
			other.reportLine = nil
		}
	}
}

// Leave follows a worker's last report.
func (b *Board) Leave(who Subscriber) {
	b.lock()
	defer b.mu.Unlock()
	if readers := b.alike(who); len(readers) == 1 {
		r := readers[0]
		r.done, r.reportLine, r.left = true, nil, r.open == 0
	}
}

// SetStray takes what a guest says of itself in a call or a report.
func (b *Board) SetStray(who Subscriber, stray bool) {
	b.lock()
	defer b.mu.Unlock()
	for _, r := range b.readers {
		if who.Guest && who.Name != "" && r.visits == who.Name && r.who.Holder == who.Holder && r.who.Instance == who.Instance {
			r.stray, r.settled = r.stray || stray, r.settled || !stray
		}
	}
}

func (r *Reader) isStray() bool { return r.stray && !r.settled }

// slowestGuest returns nil if there is none with a name. One that is silent may have gone back, unless it is a stray.
func (b *Board) slowestGuest(now time.Duration, known Stream) (slowest *v1.Progress) {
	for _, r := range b.readers {
		if r.visits == "" || !r.present(now) && !r.isStray() {
			continue
		}
		if index := r.needs(now, known); slowest == nil || index < slowest.GetNeededIndex() {
			slowest = &v1.Progress{Name: r.visits, NeededIndex: &index}
		}
	}
	return slowest
}

// adopt has the board miss a stray that has gone, until the name is retired.
func (b *Board) adopt(now time.Duration, r *Reader) {
	c := b.enlist(r.visits)
	if c == nil {
		b.crowded = true
		return
	}
	c.Most, c.strayed = min(c.Most+1, MaxWorkers), true
	b.claim(Subscriber{Name: r.visits, Holder: r.who.Holder})
	b.expect(now, r.visits)
	b.announce()
}
