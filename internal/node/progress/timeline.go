package progress

import (
	"math/bits"
	"sort"
	"time"
)

const (
	// A timeline errs by at most finestStep, or one part in precision of an age.
	finestStep = 1 << 25 * time.Nanosecond
	precision  = 128
)

// timeline remembers when each index came to exist. It forgets none, but keeps
// old ones more coarsely, so that a year takes a few thousand marks.
type timeline struct {
	marks []mark
	// kept is how many marks the last thinning left.
	kept int
}

// mark says that the indexes from the mark before up to next came at about this time, and no earlier.
type mark struct {
	at   time.Duration
	next uint64
}

// add notes that all before an index exist by now.
func (t *timeline) add(now time.Duration, next uint64) {
	if n := len(t.marks); n > 0 && next <= t.marks[n-1].next {
		return
	}
	if t.marks = merge(t.marks, mark{now, next}, finestStep); len(t.marks) > t.kept+t.kept/4+precision {
		thinned := t.marks[:0]
		for _, m := range t.marks {
			// Steps are powers of two, so that a later and longer one holds whole earlier ones.
			thinned = merge(thinned, m, 1<<bits.Len64(uint64(max(now-m.at, 0)/(2*precision))))
		}
		t.marks, t.kept = thinned, len(thinned)
	}
}

// merge appends m, or lets the last mark stand for it if both fall in one step.
func merge(marks []mark, m mark, step time.Duration) []mark {
	if n := len(marks); n > 0 && marks[n-1].at/step == m.at/step {
		marks[n-1].next = m.next
		return marks
	}
	return append(marks, m)
}

// find returns when an index came to exist, or else the time of the last one that does.
func (t *timeline) find(index uint64) (at time.Duration, exists bool) {
	if len(t.marks) == 0 {
		return 0, false
	}
	i := sort.Search(len(t.marks), func(i int) bool { return t.marks[i].next > index })
	return t.marks[min(i, len(t.marks)-1)].at, i < len(t.marks)
}
