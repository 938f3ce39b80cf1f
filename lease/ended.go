package lease

// An attempt that has ended is never granted again, although a call that still waits, or a request that was held up at
// another replica, may repeat it. The table cannot remember them all, so forgetting one refuses every request that is as old.
// A UUID of version 7 tells the age of its attempt. With any other id, a request tells that of its call.
// Stored logs rest on each bound in this file.

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// MaxEnded is how many ended attempts a table remembers with ids that are UUIDs of version 7, and how many with others.
	MaxEnded = 1 << 18
	// keptFor is how long after its id's date an attempt is remembered, and how long a line is that nobody asks in.
	// Format 6 rests on it too.
	keptFor = 24 * time.Hour
	// maxAhead is how far an id's date may be ahead of the cores' time, unless fewer than maxEarly such attempts have ended.
	// To forget one of those would refuse every caller whose clock is right, so they must never fill the table.
	maxAhead = time.Minute
	maxEarly = MaxEnded / 2
	// ownIDPrefix starts an id that no other Client knows. Its requests keep their order, so none repeats it late.
	ownIDPrefix = "tidewater/"
)

var (
	errAttemptEnded = fmt.Errorf("%w: the attempt with this id was withdrawn, or has had its lease", ErrEnded)
	errTooOld       = fmt.Errorf("%w, or may have: attempts as old as this id are forgotten; make a new one, by a clock that is right", ErrEnded)
	errCallTooOld   = fmt.Errorf("%w, or may have: attempts that ended since this call began are forgotten; make a new one", ErrEnded)

	uuid7 = regexp.MustCompile(`^[[:xdigit:]]{8}-[[:xdigit:]]{4}-7[[:xdigit:]]{3}-[89abAB][[:xdigit:]]{3}-[[:xdigit:]]{12}$`)
)

func ownID() string { return ownIDPrefix + rand.Text() }

// mayBeRepeated reports whether an id is one that a caller chose.
func mayBeRepeated(id string) bool { return id != "" && !strings.HasPrefix(id, ownIDPrefix) }

// dateOf returns the Unix time in milliseconds of a UUID of version 7, and 0 for any other id.
func dateOf(id string) int64 {
	if !uuid7.MatchString(id) {
		return 0
	}
	ms, _ := strconv.ParseInt(id[:8]+id[9:13], 16, 64) // they are 12 hexadecimal digits
	return ms
}

func digestOf(name, id string) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %s%s", len(name), name, id))
	return binary.LittleEndian.Uint64(sum[:])
}

// knows reports whether an attempt holds a name, or has a place in its line. The entry may be nil.
func (e *entry) knows(id string) bool { return e != nil && (e.ID == id || e.byID[id] != nil) }

// admit refuses a request to acquire whose attempt has ended, or may have. Its name's entry may be nil.
func (t *Table) admit(r request, e *entry, wall time.Time) error {
	switch {
	case !mayBeRepeated(r.ID):
		return nil
	case t.ended6.has(r), e != nil && e.ID == r.ID && e.Void:
		return errAttemptEnded
	case e.knows(r.ID):
		return nil
	case t.ended6.Expired.count()[digestOf(r.Name, r.ID)] > 0:
		return errAttemptEnded
	}
	return cmp.Or(t.ended.check(r), t.ended.checkRoom(r.ID, wall))
}

// ended are the attempts that have. Those whose ids have no date are kept apart, under the time of their end.
type ended struct {
	Dated   endings `json:"dated,omitzero"`
	Undated endings `json:"undated,omitzero"`
}

// IsZero is for the JSON encoder.
func (e ended) IsZero() bool { return e.Dated.IsZero() && e.Undated.IsZero() }

// endings account for each attempt that was ever added: it is in List, or is dated before Horizon.
type endings struct {
	List    sorted `json:"attempts,omitzero"`
	Horizon int64  `json:"horizon,omitempty"`

	digests map[uint64]struct{} // of all in List; nil until it is needed
}

// IsZero is for the JSON encoder.
func (e endings) IsZero() bool { return e.List.count == 0 && e.Horizon == 0 }

// check refuses a request whose attempt has ended, or is as old as one that is forgotten.
func (e *ended) check(r request) error {
	one := ending{dateOf(r.ID), digestOf(r.Name, r.ID)}
	if one.Date == 0 {
		return e.checkUndated(one.Digest, r.BeganMillis)
	}
	switch {
	case e.Dated.List.has(one):
		return errAttemptEnded
	case one.Date < e.Dated.Horizon:
		return errTooOld
	}
	return nil
}

// checkUndated refuses every call that was under way when a forgotten attempt ended.
// A later call with that attempt's id cannot be told from one with a fresh id, and passes.
func (e *ended) checkUndated(digest, began uint64) error {
	switch {
	case e.Undated.has(digest):
		return errAttemptEnded
	case began != 0 && began < uint64(e.Undated.Horizon):
		return errCallTooOld
	}
	return nil
}

// has finds an attempt whose date is not known.
func (e *endings) has(digest uint64) bool {
	if e.digests == nil {
		e.digests = make(map[uint64]struct{}, e.List.count)
		for _, one := range slices.Concat(e.List.runs...) {
			e.digests[one.Digest] = struct{}{}
		}
	}
	_, found := e.digests[digest]
	return found
}

// checkRoom refuses an id from the future, if those have used up their share of the table.
func (e *ended) checkRoom(id string, wall time.Time) error {
	date, limit := dateOf(id), wall.Add(maxAhead).UnixMilli()
	if date <= limit || e.Dated.List.countAfter(limit) < maxEarly {
		return nil
	}
	return fmt.Errorf("%w: the id is dated %s, over a minute ahead of the cores: check the caller's clock",
		ErrInvalid, time.UnixMilli(date).UTC().Format(time.RFC3339))
}

// add takes an attempt, and when it ends by the cores' wall clocks.
func (e *ended) add(name, id string, wall time.Time) {
	one := ending{dateOf(id), digestOf(name, id)}
	switch {
	case !mayBeRepeated(id):
	case one.Date != 0:
		e.Dated.add(one)
	case !e.Undated.has(one.Digest):
		one.Date = max(wall.UnixMilli(), e.Undated.Horizon)
		e.Undated.add(one)
	}
}

func (e *endings) add(one ending) {
	if one.Date < e.Horizon || e.List.has(one) {
		return
	}
	if e.List.insert(one); e.digests != nil {
		e.digests[one.Digest] = struct{}{}
	}
	if e.List.count > MaxEnded {
		e.forgetBefore(e.List.first().Date + 1)
	}
}

func (e *ended) forgetBefore(wall time.Time) { e.Dated.forgetBefore(wall.UnixMilli()) }

func (e *endings) forgetBefore(date int64) {
	for e.List.count > 0 && e.List.first().Date < date {
		e.Horizon = e.List.first().Date + 1
		delete(e.digests, e.List.first().Digest)
		e.List.dropFirst()
	}
}

func (e *ended) clone() ended { return ended{e.Dated.clone(), e.Undated.clone()} }

func (e *endings) clone() endings { return endings{List: e.List.clone(), Horizon: e.Horizon} }
