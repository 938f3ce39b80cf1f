package check

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// firstLateListed is how many receivers the result names as the first to go late.
const firstLateListed = 10

// Late is the first owed command that a receiver got late.
type Late struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	// Place and Host are those of its machine.
	Place int    `json:"place"`
	Host  string `json:"host,omitempty"`
	Index uint64 `json:"index"`
	// AtS is when the command was committed, and is negative in the warm-up.
	AtS    float64 `json:"at_s"`
	WaitMs float64 `json:"wait_ms"`
	// Pushers gives the neighbor that pushed each lane to it then.
	Pushers map[int]string `json:"pushers"`
}

// addLate notes a receiver's first late delivery.
func (c *checker) addLate(m scenario.Member, h *history, first run) {
	commit, host := c.ledger.entries[first.first].commit, c.records.hosts[c.records.hostOf[m.ID]]
	described, _ := h.describedAt(commit)
	c.result.Detail.FirstLate = append(c.result.Detail.FirstLate, Late{
		Name: m.Name, Region: c.scenario.Regions[m.Region].Name, Place: host.Place, Host: host.Name, Index: first.first,
		AtS: inUnits(commit, time.Second), WaitMs: inUnits(first.at-commit, time.Millisecond), Pushers: described.pushers(),
	})
}

// sumLate counts the late receivers of each machine, and keeps the first of all.
func (c *checker) sumLate() {
	detail := &c.result.Detail
	slices.SortFunc(detail.FirstLate, func(a, b Late) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(b.WaitMs, a.WaitMs), cmp.Compare(a.Name, b.Name))
	})
	for _, late := range detail.FirstLate {
		m := &detail.Machines[slices.IndexFunc(detail.Machines, func(m Machine) bool { return m.Place == late.Place })]
		if m.LateReceivers++; m.FirstLateS == nil {
			m.FirstLateS = &late.AtS
		}
	}
	detail.FirstLate = detail.FirstLate[:min(len(detail.FirstLate), firstLateListed)]
}
