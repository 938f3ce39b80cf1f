package admin

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/network/identity"
)

// TrimWarning says whom a trim strands and whose leftovers it takes. It is empty if the trim needs no consent.
func (r Report) TrimWarning(before uint64, pastSnapshot bool) string {
	var warnings []string
	if whom := r.Stranded(before, pastSnapshot); len(whom) > 0 {
		const warning = "without the commands before index %d, these cannot start or go on:\n  %s"
		warnings = append(warnings, fmt.Sprintf(warning, before, strings.Join(whom, "\n  ")))
	}
	if taken := r.Leftovers(before); len(taken) > 0 {
		const warning = "this deletes the last copies of commands from before the upgrade, which 'tidewater export' could save:\n  "
		warnings = append(warnings, warning+strings.Join(taken, "\n  "))
	}
	return strings.Join(warnings, "\n")
}

// Stranded says whom a trim would leave with no way to go on, as far as the report shows. It
// says nothing of a trim that takes nothing, nor of a line for which the cores will refuse it.
//
// A subscription that is behind counts whatever snapshots there are: nothing says that it loads any, or whose.
func (r Report) Stranded(before uint64, pastSnapshot bool) (whom []string) {
	if r.Voting == 0 {
		return []string{"whoever is behind: no core that votes has answered, so that is not known"}
	}
	takes := func(n Node) bool {
		return n.Role == identity.Core && n.Detail.NodeStatus != nil && max(n.Detail.GetOldestIndex(), 1) < before
	}
	if !slices.ContainsFunc(r.Nodes, takes) {
		return nil
	}
	lines := r.SnapshotLines()
	for _, line := range lines {
		var newest uint64
		for _, s := range line.GetSnapshots() {
			newest = max(newest, s.GetIndex())
		}
		if newest+1 < before {
			whom = append(whom, fmt.Sprintf("every new replica or depot of %s, which has no snapshot at index %d or later", facts.LineName(line.GetApplication()), before-1))
		}
	}
	switch {
	case len(lines) == 0:
		whom = []string{"every new replica or depot, since no application has published a snapshot"}
	case !pastSnapshot: // A newer snapshot may lift the refusal, so those who are behind still count.
		whom = nil
	}
	if behind := r.behind(before); len(behind) > 0 {
		const namesShown = 10
		if more := len(behind) - namesShown; more > 0 {
			behind = append(behind[:namesShown], fmt.Sprintf("and %d more", more))
		}
		whom = append(whom, "those who may still need these commands: "+strings.Join(behind, ", "))
	}
	return whom
}

// behind names the subscriptions that have not reached an index, and the receivers that were last heard short of it.
func (r Report) behind(index uint64) (names []string) {
	for _, n := range r.Nodes {
		if n.Role == identity.Receiver && n.Detail.NodeStatus == nil && !n.NeverHeard && n.LastIndex+1 < index {
			names = append(names, fmt.Sprintf("%s (%s)", Plain(n.Name), n.State))
		}
		if n.Detail.NodeStatus == nil {
			names = append(names, n.silentlyBehind(index)...)
		}
		for _, p := range n.Detail.GetProgress() {
			if p.GetNextIndex() < index {
				names = append(names, fmt.Sprintf("%s (at index %d)", Plain(strings.TrimSuffix(n.Name+"/"+p.GetName(), "/")), p.GetNextIndex()))
			}
		}
	}
	return names
}

// silentlyBehind names the subscriptions of a receiver that gives no status, unless its last report had them at an index.
func (n Node) silentlyBehind(index uint64) (names []string) {
	last := n.known.Last.GetStatus().GetProgress()
	for _, name := range n.known.Subscriptions {
		reached := func(p *v1.Progress) bool { return p.GetName() == name && p.GetNextIndex() >= index }
		if !slices.ContainsFunc(last, reached) {
			names = append(names, fmt.Sprintf("%s (its receiver is %s)", Plain(n.Name+"/"+name), n.State))
		}
	}
	return names
}

// FirstNeeded returns the first index that any of the expected subscriptions may need, and names some that do.
// Those are as fleet.Subscriptions returns them. One whose place is not known needs all from the oldest index on,
// and one that is known to be before that can no longer be helped.
func (r Report) FirstNeeded(expected map[string][]string, oldest uint64) (first uint64, whom string) {
	nodes := map[string]Node{}
	for _, n := range r.Nodes {
		nodes[identity.FoldName(n.Name)] = n
	}
	first = math.MaxUint64
	var names []string
	for node, subscriptions := range expected {
		for _, name := range subscriptions {
			next := cmp.Or(nodes[node].nextIndexOf(name), oldest)
			if next < oldest || next > first {
				continue
			}
			if next < first {
				first, names = next, nil
			}
			names = append(names, Plain(node+"/"+name))
		}
	}
	slices.Sort(names)
	return first, someOf(names)
}

// nextIndexOf returns the first index that a subscription has not applied, by the node's latest word, or 0.
func (n Node) nextIndexOf(subscription string) uint64 {
	for _, p := range cmp.Or(n.Detail.NodeStatus, n.known.Last.GetStatus()).GetProgress() {
		if p.GetName() == subscription && !p.GetGuest() && !p.GetShort() {
			return cmp.Or(p.GetUndoneFrom(), p.GetNextIndex())
		}
	}
	return 0
}
