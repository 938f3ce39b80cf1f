package fleet

import (
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/consensus/metadata"
)

// anySubscription stands for those of a receiver that has not reported since the last restore.
const anySubscription = "*"

// Subscriptions returns the workers that a roster declares, by their node's name in lower case.
func Subscriptions(roster metadata.Roster, restores uint64) map[string][]string {
	expected := map[string][]string{}
	for key, m := range roster {
		node := strings.TrimPrefix(key, corePrefix)
		if m.Generation.Retired() {
			continue
		}
		for _, worker := range m.Declared() {
			expected[node] = append(expected[node], strings.TrimPrefix(worker, coreMark))
		}
	}
	for _, receiver := range unheardSinceRestore(roster, restores) {
		expected[receiver] = append(expected[receiver], anySubscription)
	}
	return expected
}

func unheardSinceRestore(roster metadata.Roster, restores uint64) (receivers []string) {
	for name, m := range roster {
		if !isAtCore(name) && m.Generation.Expected() && max(m.Restores, m.Vouched) < restores {
			receivers = append(receivers, name)
		}
	}
	slices.Sort(receivers)
	return receivers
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
