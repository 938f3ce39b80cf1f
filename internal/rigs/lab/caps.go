package lab

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/hosts"
	"tidewater.example/tidewater/internal/rigs/lab/shape"
)

// caps keeps this machine's share of each cap between regions.
type caps struct {
	run *run
	// others has, for each region in which this machine has members, the other
	// machines that do.
	others [][]int
	links  [][]sharedLink // from, to
	// The last measurement covered step, up to at.
	at   time.Time
	step time.Duration
}

type sharedLink struct {
	hosts.Share
	counted shape.LinkTraffic
}

func newCaps(r *run) *caps {
	c := &caps{run: r, at: time.Now()}
	for region := range r.Scenario.Regions {
		var machines []int
		for _, m := range r.members {
			if m.Region == region && !slices.Contains(machines, r.placed[m.ID]) {
				machines = append(machines, r.placed[m.ID])
			}
		}
		if !slices.Contains(machines, r.Place) {
			machines = nil
		}
		c.others = append(c.others, slices.DeleteFunc(machines, func(host int) bool { return host == r.Place }))
		c.links = append(c.links, make([]sharedLink, len(r.Scenario.Regions)))
	}
	return c
}

func (c *caps) sharedWith(host int) bool {
	return slices.ContainsFunc(c.others, func(machines []int) bool { return slices.Contains(machines, host) })
}

// measure returns this machine's use of the links since the last call.
func (c *caps) measure() [][]hosts.Use {
	c.step, c.at = time.Since(c.at), time.Now()
	uses := make([][]hosts.Use, len(c.links))
	for from, links := range c.links {
		for to := 0; to < len(links) && len(c.others[from]) > 0; to++ {
			l, last := &links[to], links[to].counted
			l.counted = c.run.network.table.LinkTraffic(from, to)
			mbit := float64(l.counted.Sent-last.Sent) * 8 / 1e6 / c.step.Seconds()
			uses[from] = append(uses[from], l.Measure(mbit, float64(l.counted.Waited-last.Waited)/float64(c.step)))
		}
	}
	return uses
}

// share sets the shares, given what each machine last showed.
func (c *caps) share(seen []hosts.Progress) {
	for from, uses := range seen[c.run.Place].Links {
		for to, own := range uses {
			var others []hosts.Use
			for _, host := range c.others[from] {
				if links := seen[host].Links; from < len(links) && to < len(links[from]) {
					others = append(others, links[from][to])
				}
			}
			c.run.network.shareCap(from, to, func(limit float64) float64 { return c.links[from][to].Update(limit, own, others, c.step) })
		}
	}
}
