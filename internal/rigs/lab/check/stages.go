package check

import (
	"sort"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// Stages says where the time from due to delivery went. It is empty if no pair could be traced.
type Stages struct {
	// P50Pairs and P99Pairs count the traced pairs near each quantile.
	P50Pairs uint64      `json:"p50_pairs"`
	P99Pairs uint64      `json:"p99_pairs"`
	Means    []StageMean `json:"means"`
}

// StageMean is the mean time in one stage. The last is the sum of the others.
type StageMean struct {
	Stage string  `json:"stage"`
	P50Ms float64 `json:"p50_ms"`
	P99Ms float64 `json:"p99_ms"`
}

// band sums the ways of the pairs whose waits lie between two quantiles.
type band struct {
	least, most     time.Duration
	pairs, commands uint64
	sumMs           [stageCount]float64
}

func (b *band) holds(wait time.Duration) bool { return b.least <= wait && wait <= b.most }

// add counts a pair that stands for so many commands.
func (b *band) add(w way, commands uint64) {
	b.pairs++
	b.commands += commands
	for stage, took := range w {
		b.sumMs[stage] += 1000 * took.Seconds() * float64(commands)
	}
}

func (b *band) mean(stage int) float64 { return ratio(b.sumMs[stage], float64(b.commands)) }

// sumStages follows one command of each traced batch to every receiver that owes it.
func (c *checker) sumStages(waits *histogram) error {
	t, err := c.readTraces()
	if err != nil {
		return err
	}
	// Quantiles are up to 1% too high.
	near := func(low, high float64) *band {
		return &band{least: waits.quantile(low) / 100 * 99, most: waits.quantile(high)}
	}
	median, tail := near(0.45, 0.55), near(0.985, 0.995)
	err = c.eachNode(func(_ int, m scenario.Member, h *history) {
		if m.Kind == scenario.Receiver {
			c.traceReceiver(t, m.ID, h, median, tail)
		}
	})
	stages := &c.result.Stages
	*stages = Stages{P50Pairs: median.pairs, P99Pairs: tail.pairs, Means: []StageMean{}}
	if median.pairs+tail.pairs == 0 {
		return err
	}
	var p50, p99 float64
	for stage, name := range stageNames {
		stages.Means = append(stages.Means, StageMean{name, median.mean(stage), tail.mean(stage)})
		p50, p99 = p50+median.mean(stage), p99+tail.mean(stage)
	}
	stages.Means = append(stages.Means, StageMean{"in all", ratio(p50, 1), ratio(p99, 1)})
	return err
}

func (c *checker) traceReceiver(t *traces, id scenario.ID, h *history, bands ...*band) {
	owed, _ := c.owedSpans(id, h)
	runs := h.firstRuns()
	for _, placed := range t.placed {
		index := placed.Index + uint64(term(placed.Index, 0))%placed.Count // as good as random
		i := sort.Search(len(runs), func(i int) bool { return runs[i].end > index })
		if index >= c.ledger.end() || i == len(runs) || runs[i].first > index {
			continue
		}
		e := &c.ledger.entries[index]
		if !e.timed || !owed.cover(e.commit, e.commit+promise) {
			continue
		}
		for _, b := range bands {
			if !b.holds(runs[i].at - e.due) {
				continue
			}
			if w, ok := t.follow(placed, id, e.due, runs[i].at); ok {
				c.mu.Lock()
				b.add(w, placed.Count)
				c.mu.Unlock()
			}
		}
	}
}

// firstRuns leaves out the runs that a restart had the application read again.
func (h *history) firstRuns() (runs []run) {
	for _, r := range h.runs {
		if len(runs) == 0 || r.end > runs[len(runs)-1].end {
			runs = append(runs, r)
		}
	}
	return runs
}
