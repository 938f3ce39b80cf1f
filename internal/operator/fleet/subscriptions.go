package fleet

import (
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/agreement/facts"
)

// Subscriptions returns the names of those that a roster expects, by their node's name in lower case.
// A receiver that has not reported since the last restore may have any, which "*" stands for.
func Subscriptions(roster facts.Roster, cores facts.Cores, restores uint64) map[string][]string {
	expected := map[string][]string{}
	for key, m := range roster {
		node, atCore := strings.CutPrefix(key, corePrefix)
		if _, seated := cores.Find(node); m.Generation.Retired() || atCore && !seated {
			continue
		}
		if m.Generation.Expected() && max(m.Restores, m.Vouched) < restores {
			expected[node] = append(expected[node], "*")
		}
		for name, g := range m.Subscriptions {
			if g.Expected() {
				expected[node] = append(expected[node], strings.TrimPrefix(name, coreMark))
			}
		}
	}
	return expected
}

// coreSubscriptions takes what View.awaited returns.
func coreSubscriptions(roster facts.Roster) (keys []string) {
	for key, m := range roster {
		core, atCore := strings.CutPrefix(key, corePrefix)
		for name, g := range m.Subscriptions {
			if atCore && g.Expected() {
				keys = append(keys, core+"/"+name)
			}
		}
	}
	slices.Sort(keys)
	return keys
}
