package progress

// A name belongs to the holder who used it first at this node. Anybody else who uses it shows as a guest.
// Such a worker counts like any other, but never in place of the holder's.

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
)

// Standing is how far all workers of a name have got.
type Standing struct {
	// Position is that of the slowest, and zero if it is not known.
	Position
	// Holder is folded.
	Holder string
	// Present says that the application is there.
	Present bool
	// Vacant says that fewer workers than once did have some credentials, or read some keys.
	Vacant bool
	Crew
}

// Standing returns that of a name.
func (b *Board) Standing(name string) Standing {
	now := b.lock()
	defer b.mu.Unlock()
	return b.standing(now, name)
}

func (b *Board) standing(now time.Duration, name string) Standing {
	b.prune(now)
	s := Standing{Holder: b.holders[name], Crew: Crew{Workers: b.count(now, name), Crowded: b.crowded}}
	if c := b.crews[name]; c != nil {
		s.Most, s.Crowded, s.Vacant = c.Most, c.crowded || c.Posts.Overflowed(), len(c.unfilled) > 0
	}
	var positions []Position
	for _, r := range b.readers {
		if r.who.Name != name || !b.counts(now, r) {
			continue
		}
		positions = append(positions, r.positions(now)...)
		s.Present = s.Present || (!b.isForeign(r.who) && (r.present(now) || r.probe(now)))
		s.Anonymous = s.Anonymous || r.mistakable
		s.Early = s.Early || (r.who.Instance == 0 && r.life.from != 0 && now < MissedAfter)
	}
	if len(positions) > 0 {
		s.Position = slowest(positions)
	}
	return s
}

// counts reports whether a reader's place is part of its name's.
// One that was retired counts for as long as it may be between two signs of life.
func (b *Board) counts(now time.Duration, r *Reader) bool {
	return r.who.Name != "" && !r.who.Guest && (!r.forgotten || !b.isForeign(r.who) && now-r.forgottenAt < MissedAfter)
}

// needed returns, by name, the first index that any worker needs.
func (b *Board) needed(now time.Duration, known Stream) map[string]*uint64 {
	first := map[string]*uint64{}
	for _, r := range b.readers {
		if !b.counts(now, r) {
			continue
		}
		index := r.needs(now, known)
		if b.uninformed {
			index = 0
		}
		if least := first[r.who.Name]; least == nil || index < *least {
			first[r.who.Name] = &index
		}
	}
	return first
}

// needs returns the first index that the worker may not have applied in the node's history.
func (r *Reader) needs(now time.Duration, known Stream) uint64 {
	first := uint64(math.MaxUint64)
	for _, at := range r.positions(now) {
		first = min(first, cmp.Or(known.undoneFrom(at), at.Index))
	}
	return first
}

func slowest(positions []Position) Position {
	at := slices.MinFunc(positions, func(a, b Position) int { return cmp.Compare(a.Index, b.Index) })
	if slices.ContainsFunc(positions, func(p Position) bool { return p.Epoch != at.Epoch }) {
		at.Epoch = 0 // One that seems further on may be in another history.
	}
	return at
}

// Assign gives a name to the holder that the cores have on record, who is then expected.
func (b *Board) Assign(name, holder string) {
	now := b.lock()
	defer b.mu.Unlock()
	if CheckName(name) == nil && b.enlist(name) != nil {
		b.holders[name] = holder
		b.expect(now, name)
	}
}

// Names returns those that have a holder.
func (b *Board) Names() []string {
	b.lock()
	defer b.mu.Unlock()
	return slices.Sorted(maps.Keys(b.holders))
}

// claim gives a subscriber its name, if nobody has that.
func (b *Board) claim(who Subscriber) {
	if _, held := b.holders[who.Name]; who.Name != "" && !who.Guest && !held {
		b.holders[who.Name] = identity.FoldName(who.Holder)
		b.claimed.Raise()
	}
}

func (b *Board) isGuest(who Subscriber) bool { return who.Guest || b.isForeign(who) }

func (b *Board) isForeign(who Subscriber) bool {
	holder, held := b.holders[who.Name]
	return held && holder != identity.FoldName(who.Holder)
}

// isOwnLag reports whether a reader's lag counts as the node's. A guest without a call may be reading elsewhere.
func (b *Board) isOwnLag(r *Reader) bool {
	return !r.replays && !b.isForeign(r.who) && (!r.who.Guest || r.open > 0)
}

// has reports whether a name has an entry that is no guest's.
func (b *Board) has(name string) bool {
	return slices.ContainsFunc(b.readers, func(r *Reader) bool { return r.who.Name == name && r.isWorker() && !b.isForeign(r.who) })
}
