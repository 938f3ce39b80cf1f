package metadata

import (
	"maps"
	"slices"
	"strings"
)

// StrayMark begins the id of a stray: another node's worker, which that node has never answered.
const StrayMark = "stray@"

// IsStray reports whether an ID or a NAME/ID is that of a stray.
func IsStray(worker string) bool { return strings.Contains(worker, StrayMark) }

// Declared returns a node's workers in order, each as NAME or NAME/ID. These are among its Subscriptions.
// A name is expected wherever one of its ids is, but for a stray's. It is a worker beside those only if one without an id has run.
func (m Member) Declared() []string {
	workers := map[string]bool{}
	for key, g := range m.Subscriptions {
		if g.Expected() {
			workers[key] = true
		}
	}
	for key := range workers {
		name, _, hasID := strings.Cut(key, "/")
		if _, held := m.Holders[name]; hasID && !IsStray(key) && !held && m.Workers[name] == 0 {
			delete(workers, name)
		}
	}
	return slices.Sorted(maps.Keys(workers))
}
