package check

import (
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// PromiseOutcome is what a run shows of one promise.
type PromiseOutcome struct {
	Text string
	// Tried says that the run had a case to which the promise applies. It has held if it was tried and is not broken.
	Tried, Broken bool
}

// Promises returns the outcome of each, in the order of their numbers. The last is all the others, in a run that
// forces a tuning.
func (r *Result) Promises() []PromiseOutcome {
	tuned := slices.ContainsFunc(r.Detail.Faults, func(f Fault) bool { return f.Do == scenario.Tune })
	all := []PromiseOutcome{
		{Text: "An acknowledged command is on the disks of a majority of cores, and is never lost or reordered.", Tried: r.Committed > 0},
		{Text: "Every receiver delivers the same commands in the same order, with no gap and no duplicate.", Tried: r.Committed > 0},
		{Text: "A receiver that is connected to a majority delivers each within 2 s.", Tried: r.Detail.OwedPairs > 0},
		{Text: "A minority commits nothing.", Tried: r.Detail.MinorityCommands > 0},
		{Text: "No tuning, however absurd, changes what is delivered.", Tried: tuned && r.Committed > 0},
	}
	for _, v := range r.Violations {
		if v.Promise == 0 {
			continue
		}
		all[v.Promise-1].Broken = true
		if tuned {
			all[len(all)-1].Broken = true
		}
	}
	return all
}

// Unbroken sums up a run without a violation.
func (r *Result) Unbroken() string {
	text := fmt.Sprintf("No promise was broken, over %d commands and %d owed deliveries.", r.Committed, r.Detail.OwedPairs)
	var untried []string
	for i, p := range r.Promises() {
		if !p.Tried {
			untried = append(untried, fmt.Sprint(i+1))
		}
	}
	if len(untried) > 0 {
		text += " Promises that the run did not try: " + strings.Join(untried, ", ") + "."
	}
	return text
}
