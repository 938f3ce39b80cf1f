package fleet

import (
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/consensus/metadata"
)

const (
	// AnyWorker stands for those that a restore may have taken from the roster.
	AnyWorker = "*"
	// anyCore is the node of those at the cores, and at depots that the roster lacks. No node can have that name.
	anyCore = "(cores)"
)

// Subscriptions returns the workers that the roster declares or may lack, by their node's name in lower case.
func Subscriptions(state metadata.State, restores uint64) map[string][]string {
	expected := map[string][]string{}
	for key, m := range state.Roster {
		node := strings.TrimPrefix(key, corePrefix)
		if m.Generation.Retired() {
			continue
		}
		for _, worker := range m.Declared() {
			expected[node] = append(expected[node], strings.TrimPrefix(worker, coreMark))
		}
	}
	for _, node := range unvouched(state, restores) {
		expected[node] = append(expected[node], AnyWorker)
	}
	return expected
}

// unvouched returns the nodes for whose workers nobody has vouched since the last restore. Await says no for the same.
func unvouched(state metadata.State, restores uint64) (nodes []string) {
	for name, m := range state.Roster {
		if !isAtCore(name) && m.Generation.Expected() && m.Vouched < restores {
			nodes = append(nodes, name)
		}
	}
	if state.RosterVouched < restores || doubtsCores(state.Roster, restores) {
		nodes = append(nodes, anyCore)
	}
	slices.Sort(nodes)
	return nodes
}

// coreSubscriptions takes what awaited returns.
func coreSubscriptions(roster metadata.Roster) (keys []string) {
	for key, m := range roster {
		core, atCore := strings.CutPrefix(key, corePrefix)
		if !atCore {
			continue
		}
		for _, worker := range m.Declared() {
			keys = append(keys, core+"/"+worker)
		}
	}
	slices.Sort(keys)
	return keys
}
