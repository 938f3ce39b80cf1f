package admin

// A worker needs every command, unless its node's latest word shows that it has passed it.
// A retention and the question before a trim both go by that.

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/fleet"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node/health"
)

// need is the place of a named subscription.
type need struct {
	whose string
	// next is the first index that it has not applied, or 0 if that is not known.
	next uint64
	why  string
}

// needs takes the expected subscriptions by their node's folded name. It adds those that the nodes show, which no roster may have yet.
func (r Report) needs(expected map[string][]string) (all []need) {
	nodes := map[string]Node{}
	for name := range expected {
		nodes[name] = Node{Name: name, Role: "node", State: health.Silent}
	}
	for _, n := range r.Nodes {
		nodes[identity.FoldName(n.Name)] = n
	}
	for _, name := range slices.Sorted(maps.Keys(nodes)) {
		n, subscriptions := nodes[name], slices.Clone(expected[name])
		for _, p := range n.Detail.GetProgress() {
			if isOwn(p) {
				subscriptions = append(subscriptions, p.GetName())
			}
		}
		slices.Sort(subscriptions)
		for _, subscription := range slices.Compact(subscriptions) {
			all = append(all, n.needOf(subscription))
		}
		for _, p := range n.lastWord().GetProgress() {
			if p.GetName() != "" && p.GetGuest() { // It runs, and may be about to be declared again.
				next, why := placeOf(p)
				all = append(all, need{Plain(n.Name + "/" + p.GetName()), next, why})
			}
		}
	}
	return all
}

func isOwn(p *v1.Progress) bool { return p.GetName() != "" && !p.GetGuest() }

func (n Node) lastWord() *v1.NodeStatus { return cmp.Or(n.Detail.NodeStatus, n.known.LastWord()) }

func (n Node) needOf(subscription string) need {
	d := need{whose: Plain(n.Name + "/" + subscription), why: "its place is not known"}
	for _, p := range n.lastWord().GetProgress() {
		if p.GetName() == subscription && !p.GetGuest() {
			d.next, d.why = placeOf(p)
		}
	}
	if n.Detail.NodeStatus == nil || n.State == health.Duplicate {
		d.why = fmt.Sprintf("its %s is %s", n.Role, n.State)
	}
	if subscription == fleet.AnyWorker {
		d.why = "a restore may have lost its workers: start them, and run tidewater expect with the depot's name, or any core's"
	}
	if n.State == health.Duplicate { // The status is that of one process.
		d.next = 0
	}
	return d
}

func placeOf(p *v1.Progress) (next uint64, text string) {
	if p.GetShort() {
		return 0, "several processes have shared it"
	}
	if p.GetUndoneFrom() > 0 { // That worker is reported, though another may be further back.
		return 0, "it has applied undone commands"
	}
	next = p.GetNextIndex()
	if p.NeededIndex != nil {
		next = min(next, p.GetNeededIndex())
	}
	return next, fmt.Sprint("at index ", next)
}

// behind names the subscriptions that have not reached an index, and the receivers that were last heard short of it.
func (r Report) behind(index uint64) (names []string) {
	for _, n := range r.Nodes {
		if n.Role == identity.Receiver && n.Detail.NodeStatus == nil && !n.NeverHeard && n.LastIndex+1 < index {
			names = append(names, fmt.Sprintf("%s (%s)", Plain(n.Name), n.State))
		}
		for _, p := range n.Detail.GetProgress() {
			if next, why := placeOf(p); next < index && p.GetName() == "" {
				names = append(names, fmt.Sprintf("%s (%s)", Plain(strings.TrimSuffix(n.Name+"/"+p.GetName(), "/")), why))
			}
		}
	}
	for _, d := range r.needs(r.subscriptions) {
		if d.next < index {
			names = append(names, fmt.Sprintf("%s (%s)", d.whose, d.why))
		}
	}
	return names
}

// FirstNeeded returns the first index that any named subscription may need, and names some that do.
// The expected ones are as fleet.Subscriptions returns them. One that is before the oldest index may have other workers that are not.
func (r Report) FirstNeeded(expected map[string][]string, oldest uint64) (first uint64, whom string) {
	first = math.MaxUint64
	var names []string
	for _, d := range r.needs(expected) {
		next := max(d.next, oldest)
		if next > first {
			continue
		}
		if next < first {
			first, names = next, nil
		}
		names = append(names, d.whose)
	}
	return first, someOf(names)
}
