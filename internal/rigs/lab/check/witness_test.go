package check

import (
	"slices"
	"testing"
	"time"
)

func TestTheWitnessExplainsOnlyItsOwnMachinesSecondsAndExcusesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		until, length time.Duration
		eastToo       bool
		seconds       []int
		explained     bool
	}{
		"a stall":                    {13500 * ms, 3 * time.Second, false, []int{10, 11, 12, 13}, true},
		"a stall at another time":    {23500 * ms, 3 * time.Second, false, []int{20, 21, 22, 23}, false},
		"a short stall":              {11 * time.Second, 250 * ms, false, nil, false},
		"a stall of another machine": {13500 * ms, 3 * time.Second, true, []int{10, 11, 12, 13}, false},
	} {
		p := newPlay(t, "")
		p.stall(westReceiver, 10500*ms, 13500*ms)
		if p.west.NoteStall(c.until, c.length); c.eastToo {
			p.stall(eastReceiver, 10500*ms, 13500*ms)
		}
		r := p.breaks(ruleInTime)
		w, machine := r.Witness, r.Detail.Machines[1]
		if r.LatePairs == 0 || r.DeliveryMs.Max < 2900 || !slices.Equal(machine.RuledOutS, c.seconds) || w.RuledOutS != len(c.seconds) ||
			machine.LongestStallMs != float64(c.length/ms) {
			t.Errorf("%s: %d late, %+v, %+v", name, r.LatePairs, w, machine)
		}
		if (w.LatePairs == 0) != c.explained || (w.EndToEndMs.Max < 31) != c.explained || (w.RuledOutPairs == 600) != (c.seconds != nil) {
			t.Errorf("%s: %+v", name, w)
		}
	}
}
