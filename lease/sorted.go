package lease

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
)

// ending is an attempt that has ended.
type ending struct {
	Date   int64  `json:"date,omitempty"`
	Digest uint64 `json:"id"`
}

func (a ending) compare(b ending) int {
	return cmp.Or(cmp.Compare(a.Date, b.Date), cmp.Compare(a.Digest, b.Digest))
}

// maxRun bounds what an insertion moves. Attempts do not end in the order of their dates.
const maxRun = 512

// sorted has endings in order, in runs of which none is empty. As JSON it is one list.
type sorted struct {
	runs  [][]ending
	count int
}

// find returns the place that an ending has, or would get. There must be a run.
func (s *sorted) find(one ending) (run, place int, found bool) {
	run, _ = slices.BinarySearchFunc(s.runs[:len(s.runs)-1], one, func(r []ending, one ending) int { return r[len(r)-1].compare(one) })
	place, found = slices.BinarySearchFunc(s.runs[run], one, ending.compare)
	return run, place, found
}

func (s *sorted) has(one ending) (found bool) {
	if s.count > 0 {
		_, _, found = s.find(one)
	}
	return found
}

// insert takes an ending that s does not have.
func (s *sorted) insert(one ending) {
	if s.count++; s.count == 1 {
		s.runs = [][]ending{{one}}
		return
	}
	run, place, _ := s.find(one)
	r := slices.Insert(s.runs[run], place, one)
	if s.runs[run] = r; len(r) >= maxRun {
		s.runs = slices.Replace(s.runs, run, run+1, slices.Clone(r[:maxRun/2]), slices.Clone(r[maxRun/2:]))
	}
}

func (s *sorted) first() ending { return s.runs[0][0] }

func (s *sorted) dropFirst() {
	s.count--
	if s.runs[0] = s.runs[0][1:]; len(s.runs[0]) == 0 {
		s.runs[0], s.runs = nil, s.runs[1:]
	}
}

// countAfter returns how many are dated after a time.
func (s *sorted) countAfter(date int64) int {
	if s.count == 0 {
		return 0
	}
	run, place, _ := s.find(ending{Date: date + 1})
	count := -place
	for _, r := range s.runs[run:] {
		count += len(r)
	}
	return count
}

func (s *sorted) clone() sorted {
	c := sorted{count: s.count}
	for _, r := range s.runs {
		c.runs = append(c.runs, slices.Clone(r))
	}
	return c
}

// IsZero is for the JSON encoder.
func (s sorted) IsZero() bool { return s.count == 0 }

func (s sorted) MarshalJSON() ([]byte, error) { return json.Marshal(slices.Concat(s.runs...)) }

func (s *sorted) UnmarshalJSON(text []byte) error {
	var list []ending
	if err := json.Unmarshal(text, &list); err != nil {
		return err
	}
	if !slices.IsSortedFunc(list, ending.compare) {
		return errors.New("its ended attempts are out of order")
	}
	*s = sorted{slices.Collect(slices.Chunk(list, maxRun/2)), len(list)}
	return nil
}
