package snapshot

import (
	"cmp"
	"fmt"
	"slices"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/facts"
)

// Describe fills in the snapshots' part of a core's status. A core that has just
// started is not ready without them, since an operator takes "ready" as leave to
// replace the next disk.
func (k *Keeper) Describe(status *v1.NodeStatus) {
	k.mu.Lock()
	defer k.mu.Unlock()
	state := k.docket.State
	floor, trimHolders := state.Floor(facts.ToNewest)
	for _, name := range state.Applications() {
		line := state.Lines[name]
		shown := &v1.SnapshotLine{Application: name, HoldsTrims: slices.Contains(trimHolders, name), HoldsRetention: slices.Contains(k.holders, name)}
		for _, s := range line {
			shown.Snapshots = append(shown.Snapshots, k.readers(s).Proto())
		}
		status.SnapshotLines = append(status.SnapshotLines, shown)
		status.SnapshotIndex, status.SnapshotBytes = floor-1, status.SnapshotBytes+uint64(line.Newest().Size)
		if warning := k.warnOf(name, line); warning != "" {
			status.Warnings = append(status.Warnings, warning)
		}
	}
	switch lacking := k.lacking(); {
	case !k.settled && len(lacking) > 0:
		status.WaitingFor = cmp.Or(status.WaitingFor, fmt.Sprintf("fetching the snapshot at index %d from the other cores", lacking[0].Index))
	case !k.settled:
		status.WaitingFor = cmp.Or(status.WaitingFor, "checking that it has every snapshot")
	case k.problem != nil && len(lacking) > 0:
		status.Warnings = append(status.Warnings, fmt.Sprintf("there is no good copy here of the snapshot at index %d of %s (%v); "+
			"check the disk, publish a new one, or withdraw it", lacking[0].Index, facts.LineName(lacking[0].Application), k.problem))
	}
}

// warnOf says what an operator must do about a line. That retention keeps the log back to
// the snapshot before the newest is no cause. The caller holds mu.
func (k *Keeper) warnOf(name string, line facts.Line) string {
	newest := line.Newest().Index
	if oldest := k.Log.Oldest().FirstIndex; newest+1 < oldest && !k.RetainPastSnapshot {
		return fmt.Sprintf("no new depot can start from %s, which has no snapshot at index %d or later, where the log begins; "+
			"publish one, or retire the line", facts.LineName(name), oldest-1)
	}
	if slices.Contains(k.holders, name) && k.wanted > newest+1 {
		return fmt.Sprintf("the log is kept beyond its retention, because in %s the newest snapshot is only at index %d; "+
			"publish a newer one, retire the line, or set --retain-past-snapshot", facts.LineName(name), newest)
	}
	return ""
}
