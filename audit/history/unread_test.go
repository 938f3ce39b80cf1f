package history

import (
	"slices"
	"testing"
	"time"
)

// cutShort returns an honest record whose readers had got only some indexes: those with a bit in read, from the lowest on.
func cutShort(read int) *History {
	h := honest()
	order := h.Readings[0].Deliveries
	h.CutShort, h.Readings = true, h.Readings[2:]
	for i, d := range order {
		if read>>i&1 == 1 {
			h.Readings = append(h.Readings, Reading{From: d.Index, Deliveries: []Delivery{d}})
		}
	}
	return h
}

func TestARunThatIsCutShortFailsForThatAlone(t *testing.T) {
	const all = 1<<6 - 1
	variants := []func(*History){
		func(*History) {},
		func(h *History) { h.Attempts[6].Outcome, h.Trims[0].Call, h.Trims[0].Guarded = Expired, 0, false },
		func(h *History) { h.Trims, h.RetainAge = nil, 5*time.Minute },
	}
	for i, vary := range variants {
		for read := range all + 1 {
			h := cutShort(read)
			vary(h)
			if r := Check(h, true); len(r.Broken) != 1 || r.Broken[Finishes].Count != 1 {
				t.Errorf("variant %d, with %06b read:\n%v", i, read, r)
			}
			h.CutShort = false
			if r := Check(h, true); (r.Broken[NeverLost].Count == 0) != (read == all) {
				t.Errorf("variant %d, finished with %06b read:\n%v", i, read, r)
			}
		}
	}
}

func TestARunThatIsCutShortShowsTheLossesThatItCan(t *testing.T) {
	for name, test := range map[string]struct {
		want   Promise
		doctor func(h *History)
	}{
		"another command is read there": {NeverLost, func(h *History) { h.Attempts[5].Index = 2 }},
		"it is read elsewhere":          {NeverLost, func(h *History) { h.Attempts[1].Index = 9 }},
		"two commands at one index":     {NeverLost, func(h *History) { h.Attempts[4].Index = 6 }},
		"one command at two indexes": {SafeRetry, func(h *History) {
			h.Attempts = slices.Concat(h.Attempts, h.Attempts[5:6])
			h.Attempts[5].Index = 7
		}},
	} {
		h := cutShort(0b1111)
		test.doctor(h)
		if r := Check(h, true); r.Broken[test.want].Count == 0 {
			t.Errorf("%s: %q was not reported:\n%v", name, test.want, r)
		}
	}
}
