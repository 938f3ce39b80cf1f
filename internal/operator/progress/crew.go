package progress

// A worker that restarts has a new instance, so nothing says which one it replaces. What can be known is how
// many have run at once. A name is short of workers while fewer do, whichever have ended and begun since.

import (
	"maps"
	"math"
)

// Crew tells whether a Standing speaks for all workers of its name.
type Crew struct {
	// Workers is how many of those in the Standing are known to have run at once, and Most is the most that ever have.
	Workers, Most uint32
	// Anonymous says that some cannot be told apart, and so cannot be counted.
	Anonymous bool
	// Early says that one without an instance may not have spoken since the node's start.
	Early bool
}

// moment orders what a board hears. A clock could give two events one time.
type moment uint64

// life is when a worker is known to have run.
type life struct{ from, until, lastWord moment }

// stillRuns is the end of a life in the node's own process, until the board sees it end.
const stillRuns moment = math.MaxUint64

func (b *Board) nextMoment() moment {
	b.moment++
	return b.moment
}

// noteCall takes the start of a reader's call.
func (b *Board) noteCall(r *Reader) {
	r.life.lastWord = b.nextMoment()
	r.life.until = r.life.lastWord
	if r.who.Holder == "" {
		r.life.until = stillRuns
	}
	b.noteLife(r)
}

// noteReport takes a report to show only that its sender outlived the word before.
// The last one of a worker may arrive after the first call of its successor.
func (b *Board) noteReport(r *Reader) {
	r.life.until = max(r.life.until, r.life.lastWord)
	r.life.lastWord = b.nextMoment()
	b.noteLife(r)
}

// noteEnd takes the end of a call. That of another process may come long after the process's own.
func (b *Board) noteEnd(r *Reader) {
	if r.life.until == stillRuns {
		r.life.until = b.nextMoment()
	}
}

func (b *Board) noteLife(r *Reader) {
	if r.life.from == 0 {
		r.life.from, r.life.until = r.life.lastWord, max(r.life.until, r.life.lastWord)
	}
	b.noteCrew(r, atOnce(b.workers(r.who.Name)))
}

// noteCrew says that so many workers of a reader's name have run at once.
func (b *Board) noteCrew(r *Reader, count uint32) {
	if b.isWorker(r) && count > max(b.crews[r.who.Name], 1) {
		b.crews[r.who.Name] = count
		b.claimed.Raise()
	}
}

func (b *Board) isWorker(r *Reader) bool {
	return r.who.Name != "" && !b.isGuest(r.who) && !r.forgotten
}

// workers returns the readers that count for a name.
func (b *Board) workers(name string) (workers []*Reader) {
	for _, r := range b.readers {
		if r.who.Name == name && b.isWorker(r) {
			workers = append(workers, r)
		}
	}
	return workers
}

// atOnce returns the most workers whose lives share a moment.
func atOnce(workers []*Reader) (most uint32) {
	for _, youngest := range workers {
		var count uint32
		at := youngest.life.from
		for _, r := range workers {
			if at != 0 && r.life.from <= at && at <= r.life.until {
				count++
			}
		}
		most = max(most, count)
	}
	return most
}

// Crews returns, for each name that has had several workers at once, the most.
func (b *Board) Crews() map[string]uint32 {
	b.lock()
	defer b.mu.Unlock()
	return maps.Clone(b.crews)
}
