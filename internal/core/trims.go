package core

// A core that missed a trim, or refills from a checkpoint before it, holds trimmed commands until
// its log reaches that decision. The cores' statuses tell it at once, and it hides them from readers.
//
// The log does not record the trims of formats 1 and 2. So a core that is refilled also gives up
// what none of the others serves. No other core does that: it may be the one to keep more.

import (
	"cmp"
	"math"
	"sync/atomic"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
)

// knownTrim is the furthest trim that any core has told of.
type knownTrim struct {
	before atomic.Uint64
	found  atomic.Pointer[foundTrim]
	// refilling says that the core began with no command to serve, and has yet to hear from all others. oldestTold
	// is the least index that any has served meanwhile. Core.mu guards both.
	refilling  bool
	oldestTold uint64
	// unserved is the index before which no other core served a command then, until the log is trimmed to it.
	unserved atomic.Uint64
}

// foundTrim is the oldest block that a trim leaves.
type foundTrim struct {
	before uint64
	oldest stream.Header
}

// noteTrims is for the machine's goroutine, or for a core that has none yet. It reports whether it has heard of a further trim.
func (c *Core) noteTrims(v *paxos.View) (news bool) {
	before := c.seq.Docket().State.TrimmedBefore
	// Cores that have no epoch yet also hear those of other histories.
	epoch := v.Me().Epoch
	fellows := v.Others().Where(func(p record.Core) bool { return epoch.Number > 0 && v.Peers[p].Epoch == epoch })
	if before = max(before, v.TrimmedBefore(fellows)); c.trim.refilling {
		before = max(before, c.trim.survey(v, fellows))
	}
	if news = before > c.trim.before.Load(); news {
		c.trim.before.Store(before)
	}
	return news
}

// survey returns the index before which no other core has served a command, once all have told. Any one may keep more than the rest.
func (t *knownTrim) survey(v *paxos.View, fellows paxos.Set) (unserved uint64) {
	told := fellows.Where(func(p record.Core) bool { return v.Peers[p].Disk.Oldest > 0 })
	for p := range told.All() {
		t.oldestTold = min(cmp.Or(t.oldestTold, math.MaxUint64), v.Peers[p].Disk.Oldest)
	}
	if told == 0 || told != v.Others() {
		return 0
	}
	t.refilling = false
	t.unserved.Store(t.oldestTold)
	return t.oldestTold
}

// catchUp has a log that is being refilled give up what the others do not serve.
func (t *knownTrim) catchUp(log *store.Log) error {
	before := t.unserved.Load()
	if before == 0 {
		return nil
	}
	reached := before <= log.Last().NextIndex()
	err := log.Trim(before)
	if err == nil && reached {
		t.unserved.Store(0)
	}
	return err
}

// oldest returns what the log's Oldest will be once it has made the trim.
func (t *knownTrim) oldest(log *store.Log) stream.Header {
	oldest, before := log.Oldest(), t.before.Load()
	if before <= oldest.FirstIndex {
		return oldest
	}
	found := t.found.Load()
	if found == nil || found.before != before {
		reached := before <= log.Last().NextIndex()
		after, err := log.OldestAfterTrim(before)
		if err != nil { // The block at the trim is being repaired.
			return stream.Header{Number: oldest.Number, FirstIndex: before}
		}
		if found = (&foundTrim{before, after}); reached {
			t.found.Store(found)
		}
	}
	if found.oldest.Number > oldest.Number {
		return found.oldest
	}
	return oldest
}
