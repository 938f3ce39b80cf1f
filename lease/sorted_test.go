package lease

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortedEndingsActAsOneListAndMoveOnlyARun(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var s sorted
	var list []ending
	for step := range 8 * maxRun {
		one := ending{int64(step/4 + random.IntN(maxRun)), random.Uint64N(16)}
		place, found := slices.BinarySearchFunc(list, one, ending.compare)
		later, _ := slices.BinarySearchFunc(list, ending{Date: one.Date + 1}, ending.compare)
		if s.has(one) != found || s.countAfter(one.Date) != len(list)-later {
			t.Fatalf("step %d: has %v, and %d after it", step, s.has(one), s.countAfter(one.Date))
		}
		if !found {
			s.insert(one)
			list = slices.Insert(list, place, one)
		}
		if random.IntN(3) == 0 {
			s.dropFirst()
			list = list[1:]
		}
		if step%1500 == 0 {
			text, _ := json.Marshal(s.clone())
			if err := json.Unmarshal(text, &s); err != nil {
				t.Fatal(err)
			}
		}
		isAmiss := func(r []ending) bool { return len(r) == 0 || len(r) > maxRun }
		if !slices.Equal(slices.Concat(s.runs...), list) || s.count != len(list) || slices.ContainsFunc(s.runs, isAmiss) {
			t.Fatalf("step %d: %d endings in %d runs, want %d", step, s.count, len(s.runs), len(list))
		}
	}
}

// The list is taken away, so a search of it would find nothing.
func TestAnAttemptWithoutADateIsFoundWithoutASearch(t *testing.T) {
	var e endings
	for n := range int64(3) {
		if e.has(uint64(n)) {
			t.Errorf("attempt %d is found before its end", n)
		}
		e.add(ending{n, uint64(n)})
	}
	e.forgetBefore(1)
	e.List = sorted{}
	if got := [3]bool{e.has(0), e.has(1), e.has(2)}; got != [3]bool{false, true, true} {
		t.Errorf("found: %v", got)
	}
}
