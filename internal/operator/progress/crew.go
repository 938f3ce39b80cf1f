package progress

// Every named subscription that is served is counted, or prevents a yes.
//
// A worker that restarts has a new instance, so nothing says which one it replaces. What can be known is how
// many have run at once. A name is short of workers while fewer do, whichever have ended and begun since.
// Each holder's are counted apart, so that nobody stands in for a worker with other credentials.

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/network/identity"
)

// Crew tells whether a Standing speaks for all workers of its name.
type Crew struct {
	// Workers is how many of those in the Standing are known to have run at once, and Most is the most that ever have.
	Workers, Most uint32
	// Anonymous says that the reports of some cannot be told apart.
	Anonymous bool
	// Crowded says that one may have been served without a place on the board.
	Crowded bool
	// Early says that one without an instance may not have spoken since the node's start.
	Early bool
}

// Roll is what outlasts a node's process of a name's workers.
type Roll struct {
	// Generation is the name's in the roster, or 0 until a core has told it.
	Generation uint64
	// Most is as in Crew.
	Most uint32
	// Posts says what they read.
	Posts facts.Posts
}

// crew is the board's record of a name.
type crew struct {
	Roll
	// byHolder has the most that have run at once at this process.
	byHolder map[string]uint32
	// crowded says that a worker found no room.
	crowded bool
	// unfilled and vacant are what staff.unfilled gave at the last count.
	unfilled facts.Posts
	vacant   bool
	// strayed says that Most includes a stray, whose zone is not known.
	strayed bool
	// next counts only those that have run since askedAt, when a core last asked who does. A recount
	// begins with it, since workers may come and go before word of the retirement arrives. It may be nil.
	next    *crew
	askedAt time.Duration
}

// IsNew reports whether a name has had workers that no retirement is known to be
// about: they have no generation, and no core has asked who runs.
func (b *Board) IsNew(name string) bool {
	b.lock()
	defer b.mu.Unlock()
	c := b.crews[name]
	return c != nil && c.Generation == 0 && c.Most > 0 && c.next == nil
}

func (b *Board) beginRecount(name string, asked time.Duration) {
	if c := b.crews[name]; c != nil && asked > c.askedAt {
		c.next, c.askedAt = &crew{byHolder: map[string]uint32{}}, asked
	}
}

// count brings a name's record up to date, and returns how many of its workers have run at once.
func (b *Board) count(now time.Duration, name string) (together uint32) {
	c := b.crews[name]
	if c == nil {
		return 0
	}
	workers := b.workers(name)
	for _, r := range workers {
		r.probe(now)
	}
	together, grown := c.count(workers)
	if grown {
		b.announce()
	}
	if c.next != nil {
		c.next.count(slices.DeleteFunc(workers, func(r *Reader) bool { return !r.ranSince(c.askedAt) }))
	}
	return together
}

// count also reports whether the roll has grown.
func (c *crew) count(workers []*Reader) (together uint32, grown bool) {
	// Doubt counts towards the most that have run, and only evidence towards those that do.
	possible, proven, seen := map[string][]life{}, map[string][]life{}, map[Subscriber]bool{}
	possibleStaff, provenStaff := staff{}, staff{}
	for _, r := range slices.Backward(workers) {
		if r.life.from == 0 {
			continue
		}
		holder, longest := identity.FoldName(r.who.Holder), life{from: r.life.from, until: max(r.life.until, r.life.assumed)}
		possible[holder] = append(possible[holder], longest)
		possibleStaff.add(r, longest)
		if !seen[r.who] { // those that look alike may be one
			proven[holder] = append(proven[holder], r.life)
			provenStaff.add(r, r.life)
		}
		seen[r.who] = true
	}
	if posts := possibleStaff.posts(c.Posts, workers); c.Posts.Lacks(posts) {
		c.Posts, grown = posts, true
	}
	c.unfilled, c.vacant = provenStaff.unfilled(c.Posts)
	for holder, lives := range possible {
		together += atOnce(proven[holder])
		c.byHolder[holder] = max(c.byHolder[holder], atOnce(lives))
	}
	var most uint32
	for _, count := range c.byHolder {
		most += count
	}
	if most > c.Most {
		c.Most, grown = most, true
	}
	assert.That(together <= c.Most, "every worker that runs is on the roll")
	return together, grown
}

// workers returns the readers that count for a name.
func (b *Board) workers(name string) (workers []*Reader) {
	for _, r := range b.readers {
		if r.who.Name == name && r.isWorker() {
			workers = append(workers, r)
		}
	}
	return workers
}

func (r *Reader) isWorker() bool { return r.who.Name != "" && !r.who.Guest && !r.forgotten }

// enlist gives a name a record, unless there is no room for it.
func (b *Board) enlist(name string) *crew {
	if b.crews[name] == nil && len(b.crews) < MaxNames {
		b.crews[name] = &crew{byHolder: map[string]uint32{}}
		b.changed.Raise()
	}
	return b.crews[name]
}

// announce says that a worker has added to Rolls.
func (b *Board) announce() {
	b.claimed.Raise()
	b.changed.Raise()
}

// Claimed wakes one goroutine when a subscriber has added to Names or Rolls.
func (b *Board) Claimed() <-chan struct{} { return b.claimed }

// Changed wakes one goroutine at any change of Rolls.
func (b *Board) Changed() <-chan struct{} { return b.changed }

// Rolls returns one for each name that the board misses when its application is away.
func (b *Board) Rolls() map[string]Roll {
	b.lock()
	defer b.mu.Unlock()
	rolls := make(map[string]Roll, len(b.crews))
	for name, c := range b.crews {
		rolls[name] = c.Roll
	}
	return rolls
}

// Recall expects a name, with what the disk or the roster has on it. A later generation
// than the board knows says that an operator wants the workers counted anew.
func (b *Board) Recall(name string, roll Roll) {
	now := b.lock()
	defer b.mu.Unlock()
	if c := b.crews[name]; c != nil && c.Generation != 0 && c.Generation < roll.Generation {
		b.recount(now, name, func(r *Reader) bool {
			return r.probe(now) || (r.present(now) && !r.left && now-r.heardAt < MissedAfter)
		})
	}
	b.expect(now, name)
	if c := b.crews[name]; c != nil {
		c.Roll = Roll{roll.Generation, max(c.Most, roll.Most), c.Posts.Join(roll.Posts)}
		b.changed.Raise()
	}
}

// Forget stops missing a name, also one that was used a moment ago. The next sign of life brings it back, as anybody's.
func (b *Board) Forget(name string) {
	now := b.lock()
	defer b.mu.Unlock()
	// Only a call in this process shows life. Another outlasts a machine that was switched off.
	b.recount(now, name, func(r *Reader) bool { return r.open > 0 && !r.reports && r.call.Line == nil })
}

// recount clears a name's record, and begins it anew with the workers that run, if any.
func (b *Board) recount(now time.Duration, name string, runs func(*Reader) bool) {
	old := b.crews[name]
	delete(b.crews, name)
	delete(b.holders, name)
	b.crowded = false
	b.changed.Raise()
	workers := b.workers(name)
	for _, r := range workers {
		r.reportLine = nil
		r.forgotten, r.forgottenAt = !runs(r), now
	}
	b.remove(func(r *Reader) bool { return r.forgotten && r.open == 0 && r.ended })
	for _, r := range slices.DeleteFunc(workers, func(r *Reader) bool { return r.forgotten }) {
		b.admit(now, r)
	}
	if old != nil && old.next != nil && old.next.Most > 0 {
		b.expect(now, name)
		c := b.crews[name]
		c.Most, c.Posts = max(c.Most, old.next.Most), c.Posts.Join(old.next.Posts)
	}
	b.prune(now)
}
