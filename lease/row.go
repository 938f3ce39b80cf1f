package lease

import (
	"cmp"
	"slices"
)

// row has waiters of one line, in its order. Nothing walks a row to find one.
type row []*waiter

func (r row) first() *waiter {
	if len(r) == 0 {
		return nil
	}
	return r[0]
}

func (r row) find(w *waiter) (place int, found bool) {
	return slices.BinarySearchFunc(r, w.number, func(other *waiter, number uint64) int { return cmp.Compare(other.number, number) })
}

// set puts a waiter in the row, or takes it out.
func (r *row) set(w *waiter, belongs bool) {
	switch i, found := r.find(w); {
	case belongs && !found:
		*r = slices.Insert(*r, i, w)
	case !belongs && found && i < len(*r)/2: // The shorter side moves.
		copy((*r)[1:], (*r)[:i])
		(*r)[0], *r = nil, (*r)[1:]
	case !belongs && found:
		*r = slices.Delete(*r, i, i+1)
	}
}

// rows sort a line by what the rules ask of it. They follow from the line, and are not stored.
type rows struct {
	// answered are those who are both present and heard.
	present, away, heard, answered row
}

// file follows any change of a waiter, and its leaving the line.
func (r *rows) file(w *waiter, inLine bool) {
	r.present.set(w, inLine && !w.Away)
	r.away.set(w, inLine && w.Away)
	r.heard.set(w, inLine && w.Heard)
	r.answered.set(w, inLine && w.Heard && !w.Away)
}
