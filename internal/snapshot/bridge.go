package snapshot

// A snapshot is taken if a majority keeps the log after it. So a core with a
// short retention may lack that log, although nobody chose to give it up.

import (
	"maps"
	"slices"

	"tidewater.example/tidewater/internal/facts"
)

// SetKeptByRunning tells of the first index that another running core has, or of 0. It never blocks.
func (k *Keeper) SetKeptByRunning(first uint64) { k.keptByRunning.Store(first) }

// LacksWhatOthersKeep reports whether a copy of this core could start no new depot in some line, where one of another core could.
func (k *Keeper) LacksWhatOthersKeep() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(k.docket.State.Lines)), k.onlyOthersFollow)
}

// onlyOthersFollow is LacksWhatOthersKeep for one line. The caller holds mu.
func (k *Keeper) onlyOthersFollow(line facts.Line) bool {
	next, kept := line.Newest().Index+1, k.keptByRunning.Load()
	return len(line) > 0 && !k.RetainPastSnapshot && next < k.Log.Oldest().FirstIndex && kept > 0 && max(kept, k.docket.State.TrimmedBefore) <= next
}
