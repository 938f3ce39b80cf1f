package fleet

// A stray is declared at the node that serves it, until it is known to be declared at its own: see progress/stray.go.
// It holds up a yes like any worker, and stands in for none of that node's own.

import (
	"maps"
	"slices"
	"strings"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
)

// declaresStray reports whether a node has one of a name in the roster.
func declaresStray(m metadata.Member, name string) bool {
	for worker, g := range m.Subscriptions {
		if g.Expected() && metadata.IsStray(worker) && strings.HasPrefix(worker, name+"/") {
			return true
		}
	}
	return false
}

// onlyStrays reports whether an answer speaks for some, and for no other worker.
func onlyStrays(s *v1.Standing) bool {
	isOwn := func(id string) bool { return !metadata.IsStray(id) }
	return len(s.GetHolders()) > 0 && !slices.ContainsFunc(slices.Collect(maps.Keys(s.GetHolders())), isOwn)
}

// hasOnlyStrays reports whether that is so of a process of the depot. d may be nil.
func (d *depot) hasOnlyStrays() bool {
	if d == nil {
		return false
	}
	for _, w := range d.processes {
		if onlyStrays(w.Standing) {
			return true
		}
	}
	return false
}

// retireStray adds a released one to some changes. It does so even if the roster lacks it, since its declaration may be under way.
func retireStray(roster metadata.Roster, changes generations, node, worker string) {
	key := keyOf(node, worker)
	if g := max(roster.Of(key), changes[key]).Retire(false); roster.IsNews(key, g) {
		changes[key] = g
	}
}

// isRidOf reports whether the roster has retired a released stray, or has had no room for it.
func isRidOf(m metadata.Member, worker string) bool {
	g := m.Subscriptions[worker]
	return g.Retired() || (g == 0 && m.IsFull())
}
