package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// reachSamples is how many commands are followed to every receiver.
const reachSamples = 2000

// Reach is how long commands took from due to half of the receivers that owe them, to nine tenths, and to all.
type Reach struct {
	Half       Waits `json:"half"`
	NineTenths Waits `json:"nine_tenths"`
	All        Waits `json:"all"`
}

type arrival struct {
	wait     time.Duration
	receiver scenario.ID
}

// sumReach also counts at which machine each command arrived last.
func (c *checker) sumReach() error {
	step := c.ledger.end()/reachSamples + 1
	arrivals := map[uint64][]arrival{}
	err := c.eachNode(func(_ int, m scenario.Member, h *history) {
		if m.Kind != scenario.Receiver {
			return
		}
		owed, _ := c.owedSpans(m.ID, h)
		runs := h.firstRuns()
		c.mu.Lock()
		defer c.mu.Unlock()
		for index := uint64(1); index < c.ledger.end(); index += step {
			e, wait := &c.ledger.entries[index], endless
			if !e.timed || e.slot < 0 || !owed.cover(e.commit, e.commit+promise) {
				continue
			}
			if i := sort.Search(len(runs), func(i int) bool { return runs[i].end > index }); i < len(runs) && runs[i].first <= index {
				wait = runs[i].at - e.due
			}
			arrivals[index] = append(arrivals[index], arrival{wait, m.ID})
		}
	})
	var half, nineTenths, all histogram
	lasts := map[int]float64{}
	for _, of := range arrivals {
		slices.SortFunc(of, func(a, b arrival) int {
			return cmp.Or(cmp.Compare(a.wait, b.wait), cmp.Compare(a.receiver, b.receiver))
		})
		last := of[len(of)-1]
		half.add(of[(len(of)-1)/2].wait, 1)
		nineTenths.add(of[(9*len(of)-1)/10].wait, 1)
		all.add(last.wait, 1)
		lasts[c.records.hosts[c.records.hostOf[last.receiver]].Place]++
	}
	for i := range c.result.Detail.Machines {
		machine := &c.result.Detail.Machines[i]
		machine.LastShare = ratio(lasts[machine.Place], float64(len(arrivals)))
	}
	c.result.ReachMs = Reach{half.waits(), nineTenths.waits(), all.waits()}
	return err
}
