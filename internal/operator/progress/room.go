package progress

// The board is bounded, and refuses nobody. One who finds no room is served without a name, and prevents a yes.

import (
	"time"
)

const (
	// MaxNames bounds the names that a node misses. It is as many as the roster holds of one node.
	MaxNames = 128
	// MaxWorkers bounds the readers of one name. It is as many as a node serves at once.
	MaxWorkers = 512
	// maxGuests bounds the guests that are shown by name. They take no room from workers.
	maxGuests = 64
)

// add gives a subscriber a new reader.
func (b *Board) add(now time.Duration, who Subscriber) *Reader {
	r := &Reader{board: b, who: who, changedAt: now}
	if who.Guest {
		r.visits = who.Name
	}
	guests := 0
	for _, other := range b.readers {
		if other.who.Guest && other.who.Name != "" {
			guests++
		}
	}
	switch {
	case who.Guest && guests >= maxGuests:
		r.who.Name = ""
	case r.isWorker() && !b.hasRoom(who.Name):
		b.turnAway(r)
	}
	b.readers = append(b.readers, r)
	return r
}

func (b *Board) hasRoom(name string) bool {
	return b.enlist(name) != nil && len(b.workers(name)) < MaxWorkers
}

// turnAway takes a reader's name from it, until there is room.
func (b *Board) turnAway(r *Reader) {
	if c := b.crews[r.who.Name]; c != nil {
		c.crowded = true
	} else {
		b.crowded = true
	}
	r.wanted, r.who.Name = r.who.Name, ""
}

// admit counts a reader that has shown life.
func (b *Board) admit(now time.Duration, r *Reader) {
	r.forgotten = false
	switch {
	case !r.isWorker():
	case b.enlist(r.who.Name) == nil:
		b.turnAway(r)
	default:
		b.claim(r.who)
		b.count(now, r.who.Name)
	}
}

// readmit tries again for a reader that was turned away.
func (b *Board) readmit(now time.Duration, r *Reader) {
	fits := b.hasRoom(r.wanted)
	r.who.Name, r.wanted = r.wanted, ""
	if fits {
		b.admit(now, r)
	} else {
		b.turnAway(r)
	}
}
