package snapshot

import (
	"math"
	"slices"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/storage/trim"
)

// Floor returns how far the lines let a retention go, given whether any core is found to have a snapshot.
func Floor(exists func(facts.Snapshot) bool) trim.Floor {
	return func(state facts.State, reach facts.Reach) (floor uint64, lines []string) {
		floor, lines = state.Floor(reach)
		if reach == facts.PastSnapshots {
			return floor, lines
		}
		if needed, lost := floorOfLost(state, exists); needed < floor {
			return needed, []string{lost.Application}
		}
		return floor, lines
	}
}

// floorOfLost returns the first index that readers need because no core is found to have a line's newest snapshot, and
// that snapshot. The facts know of no loss. A way that is trimmed holds nothing.
// The last that is left holds even if it is not found, since a core that does not answer may have it.
func floorOfLost(state facts.State, exists func(facts.Snapshot) bool) (floor uint64, lost facts.Snapshot) {
	floor = math.MaxUint64
	for _, name := range state.Applications() {
		line := state.Lines[name]
		// The ways into a line are its snapshots, and last the log from its start.
		ways := slices.DeleteFunc(append(slices.Clone(line), facts.Snapshot{}), func(s facts.Snapshot) bool {
			return s.Index+1 < state.TrimPoint()
		})
		for len(ways) > 1 && !exists(ways[0]) {
			ways = ways[1:]
		}
		if len(ways) > 0 && ways[0].Index < line.Newest().Index && ways[0].Index+1 < floor {
			floor, lost = ways[0].Index+1, line.Newest()
		}
	}
	return floor, lost
}
