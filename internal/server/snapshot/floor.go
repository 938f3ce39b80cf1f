package snapshot

import (
	"math"
	"slices"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/server/retention"
)

// Floor returns how far the lines let a retention go, given whether any core is found to have a snapshot.
func Floor(exists func(metadata.Snapshot) bool) retention.Floor {
	return func(state metadata.State, reach metadata.Reach) (floor uint64, lines []string) {
		floor, lines = state.Floor(reach)
		if reach == metadata.PastSnapshots {
			return floor, lines
		}
		if needed, lost := floorOfLost(state, exists); needed < floor {
			return needed, []string{lost.Application}
		}
		return floor, lines
	}
}

// floorOfLost returns the first index that readers need because no core is found to have a line's newest snapshot, and
// that snapshot. The metadata know of no loss. A way that is trimmed holds nothing.
// The last that is left holds even if it is not found, since a core that does not answer may have it.
func floorOfLost(state metadata.State, exists func(metadata.Snapshot) bool) (floor uint64, lost metadata.Snapshot) {
	floor = math.MaxUint64
	for _, name := range state.Applications() {
		line := state.Lines[name]
		// The ways into a line are its snapshots, and last the log from its start.
		ways := slices.DeleteFunc(append(slices.Clone(line), metadata.Snapshot{}), func(s metadata.Snapshot) bool {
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
