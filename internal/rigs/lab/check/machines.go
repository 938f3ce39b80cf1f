package check

import (
	"cmp"
	"slices"
	"time"
)

// Machine is one machine's part in a run.
type Machine struct {
	Place int    `json:"place"`
	Host  string `json:"host,omitempty"`
	Nodes int    `json:"nodes"`
	// LateReceivers got some command late, the first one committed at FirstLateS.
	LateReceivers int      `json:"late_receivers"`
	FirstLateS    *float64 `json:"first_late_s,omitempty"`
	// LastShare is the part of the commands that one of its receivers was the last to get.
	LastShare float64 `json:"last_share"`
	// NotReady says what it still waited for when the load began, if anything.
	NotReady string `json:"not_ready,omitempty"`
	// LongestStallMs is the longest that its witness saw, and RuledOutS are the seconds that it rules out.
	LongestStallMs float64 `json:"longest_stall_ms"`
	RuledOutS      []int   `json:"ruled_out_s,omitempty"`
	// Load is over the duration.
	Load
}

// Load tells whether a machine, rather than the system, was the limit.
type Load struct {
	CPUShare float64 `json:"cpu_share"`
	// StolenShare is the part of its processors' time that its hypervisor withheld.
	StolenShare float64 `json:"stolen_share"`
	// SentMBPerS went to other machines. What came from them was read OverdueMs
	// later than the links' model asked, on average.
	SentMBPerS float64 `json:"sent_mb_per_s"`
	OverdueMs  float64 `json:"overdue_ms"`
}

// within returns the seconds that begin in a span.
func (h *Host) within(from, to time.Duration) []Second {
	find := func(at time.Duration) int {
		i, _ := slices.BinarySearchFunc(h.Seconds, at, func(s Second, at time.Duration) int { return cmp.Compare(s.From, at) })
		return i
	}
	return h.Seconds[find(from):find(to)]
}

func (h *Host) over(from, to time.Duration) Load {
	var cpu, stolen, sent, overdue, n float64
	for _, s := range h.within(from, to) {
		cpu += s.CPU
		stolen += s.Stolen
		sent += float64(s.SentBytes) / 1e6
		overdue += s.Overdue.Seconds() * 1e3
		n++
	}
	return Load{ratio(cpu, n), ratio(stolen, n), ratio(sent, n), ratio(overdue, n)}
}

// sumMachines lists the machines, and adds what they saw to the course.
func (c *checker) sumMachines() {
	detail := &c.result.Detail
	for _, h := range c.records.hosts {
		detail.Machines = append(detail.Machines, Machine{
			Place: h.Place, Host: h.Name, Nodes: h.Nodes, NotReady: h.NotReady, Load: h.over(0, c.scenario.Duration),
			LongestStallMs: inUnits(c.longestStall(&h), time.Millisecond), RuledOutS: c.ruledOut(&h),
		})
	}
	slices.SortStableFunc(detail.Machines, func(a, b Machine) int { return cmp.Compare(a.Place, b.Place) })
	regions := len(c.scenario.Regions)
	for i := range detail.Course {
		stage, from := &detail.Course[i], c.course.start(i)
		var cpu, stolen, sent, overdue []weighted
		links := make([]float64, regions*regions)
		for _, h := range c.records.hosts {
			l := h.over(from, from+c.course.step)
			cpu, stolen = append(cpu, weighted{l.CPUShare, 1}), append(stolen, weighted{l.StolenShare, 1})
			sent, overdue = append(sent, weighted{l.SentMBPerS, 1}), append(overdue, weighted{l.OverdueMs, 1})
			for _, s := range h.within(from, from+c.course.step) {
				for link, n := range s.LinkBytes[:min(len(s.LinkBytes), len(links))] {
					links[link] += float64(n) * 8 / 1e6
				}
			}
		}
		load := func(q float64) Load {
			return Load{percentile(cpu, q), percentile(stolen, q), percentile(sent, q), percentile(overdue, q)}
		}
		stage.Typical, stage.Busiest = load(0.5), load(1)
		for link, megabits := range links {
			region := &stage.Regions[link/regions]
			region.MbitTo = append(region.MbitTo, ratio(megabits, c.course.step.Seconds()))
		}
	}
}
