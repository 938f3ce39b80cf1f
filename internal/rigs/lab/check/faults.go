package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

const (
	// Trees are kept for the first treeFaults faults, before each, and then
	// treeSettling into it or just before it is undone.
	treeFaults   = 6
	treeSettling = 4 * time.Second
)

// fault is a firing as it took place.
type fault struct {
	span
	event *scenario.Event
	who   []scenario.ID
}

func findFaults(s *scenario.Scenario, r *records) []fault {
	byFiring := map[int]fault{}
	for _, c := range r.changes {
		if c.Firing < 0 {
			continue
		}
		f, seen := byFiring[c.Firing]
		if !seen {
			f = fault{span: span{endless, endless}, event: &s.Events[c.Event]}
		}
		if c.Undo {
			f.to = min(f.to, c.at)
		} else {
			f.from, f.who = min(f.from, c.at), append(f.who, c.Who...)
		}
		byFiring[c.Firing] = f
	}
	var faults []fault
	for _, firing := range slices.Sorted(maps.Keys(byFiring)) {
		if f := byFiring[firing]; f.from != endless {
			slices.Sort(f.who)
			f.who = slices.Compact(f.who)
			faults = append(faults, f)
		}
	}
	return faults
}

// victims names whom a fault hit.
func (c *checker) victims(f fault) string {
	if f.event.Do == scenario.SetLink {
		return strings.Join(f.event.Between, "–")
	}
	var names []string
	if len(f.who) <= 2 {
		for _, id := range f.who {
			names = append(names, c.members[id].Name)
		}
		return cmp.Or(strings.Join(names, ", "), "nobody")
	}
	counts := map[scenario.Kind]int{}
	for _, id := range f.who {
		counts[c.members[id].Kind]++
	}
	for _, kind := range []scenario.Kind{scenario.Core, scenario.Receiver, scenario.Client} {
		if n := counts[kind]; n == 1 {
			names = append(names, fmt.Sprintf("1 %s", kind))
		} else if n > 1 {
			names = append(names, fmt.Sprintf("%d %ss", n, kind))
		}
	}
	return strings.Join(names, ", ")
}

// planTrees chooses the moments at which the trees are kept.
func (c *checker) planTrees() {
	trees := []Trees{{Title: "end of the warm-up"}, {AtS: (c.scenario.Duration - time.Millisecond).Seconds(), Title: "end of the load"}}
	for _, f := range c.faults[:min(len(c.faults), treeFaults)] {
		name := fmt.Sprintf("%s of %s", f.event.Do, c.victims(f))
		trees = append(trees,
			Trees{AtS: (f.from - time.Millisecond).Seconds(), Title: "before the " + name},
			Trees{AtS: (min(f.from+treeSettling, f.to) - time.Millisecond).Seconds(), Title: "after it"})
	}
	c.result.Detail.Trees = trees
}

// addToTrees enters a node as it last described itself before each moment.
func (c *checker) addToTrees(m scenario.Member, h *history) {
	for i := range c.result.Detail.Trees {
		trees := &c.result.Detail.Trees[i]
		at := time.Duration(trees.AtS * float64(time.Second))
		d, ok := h.describedAt(at)
		if !ok || !c.timeline.running[m.ID].cover(at, at) {
			continue
		}
		node := TreeNode{Member: m, Leading: d.leading, Parents: d.pushers()}
		place, _ := slices.BinarySearchFunc(trees.Nodes, m.ID, func(n TreeNode, id scenario.ID) int { return cmp.Compare(n.ID, id) })
		trees.Nodes = slices.Insert(trees.Nodes, place, node)
	}
}
