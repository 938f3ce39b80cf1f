package lease

import (
	"cmp"
	"slices"

	"tidewater.example/tidewater"
)

// keptChanges is the least that a Table remembers: a client's whole window, twice.
const keptChanges = 2 * tidewater.RetryWindow

// change is what one command did to a name.
type change struct {
	index uint64
	name  string
	// id is that of the request, if it had one.
	id string
	// lease is what the command left, if it granted one or set its end.
	lease Lease
}

// changes are a Table's latest. They tell a Client which lease a verdict gave, and
// which waiters to look at. A Table that is loaded gets new ones.
type changes struct {
	list    []change
	dropped int
}

func (t *Table) note(c change) {
	if t.recent == nil {
		t.recent = new(changes)
	}
	r := t.recent
	if len(r.list) == 2*keptChanges {
		r.list, r.dropped = slices.Delete(r.list, 0, keptChanges), r.dropped+keptChanges
	}
	r.list = append(r.list, c)
}

// changeAt returns what the command at an index did, if that is still known.
func (t *Table) changeAt(index uint64) (change, bool) {
	if t.recent != nil {
		if i, ok := slices.BinarySearchFunc(t.recent.list, index, func(c change, index uint64) int { return cmp.Compare(c.index, index) }); ok {
			return t.recent.list[i], true
		}
	}
	return change{}, false
}

// cursor is a place in a Table's changes.
type cursor struct {
	in       *changes
	next     int
	restores uint64
	format7  bool
}

// advance returns the changes since the last call. If they are not all known, any name may have changed.
func (c *cursor) advance(t *Table, restores uint64) (news []change, all bool) {
	was := *c
	*c = cursor{in: t.recent, restores: restores, format7: t.format7}
	follows := was.in == c.in && was.restores == restores && was.format7 == t.format7
	if c.in == nil {
		return nil, follows
	}
	c.next = c.in.dropped + len(c.in.list)
	if !follows || was.next < c.in.dropped {
		return nil, false
	}
	return c.in.list[was.next-c.in.dropped:], true
}
