package snapshot

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
)

// Describe fills in the snapshots' part of a core's status. An operator takes
// "ready" as leave to back the core up, or to replace the next disk.
func (k *Keeper) Describe(status *v1.NodeStatus) {
	k.mu.Lock()
	defer k.mu.Unlock()
	status.Warnings = append(status.Warnings, k.advice.Warnings...)
	status.Agreement.Retention, status.Agreement.RetentionNotes = k.advice.Retention, k.advice.Notes
	state := k.inventory.metaTable.State
	floor, trimHolders := state.Floor(metadata.ToNewest)
	for _, name := range state.Applications() {
		line := state.Lines[name]
		shown := &v1.SnapshotLine{Application: name, HoldsTrims: slices.Contains(trimHolders, name), HoldsRetention: slices.Contains(k.plan.Lines, name)}
		for _, s := range line {
			shown.Snapshots = append(shown.Snapshots, k.readers(s).Proto())
		}
		status.SnapshotLines = append(status.SnapshotLines, shown)
		status.SnapshotIndex, status.SnapshotBytes = floor-1, status.SnapshotBytes+uint64(line.Newest().Size)
		if warning := k.warnOf(name, line); warning != "" {
			status.Warnings = append(status.Warnings, warning)
		}
	}
	if awaited := k.inventory.Awaited(); awaited.Index > 0 {
		fetching := fmt.Sprintf("fetching the snapshot at index %d from the other cores", awaited.Index)
		status.WaitingFor = strings.TrimPrefix(status.GetWaitingFor()+"; "+fetching, "; ")
	} else if !k.inventory.settled {
		status.WaitingFor = cmp.Or(status.WaitingFor, "checking that it has every snapshot")
	}
	if k.owesArchives() {
		status.Warnings = append(status.Warnings, "it is still fetching replaced snapshots that an archive lacks; replace no other core yet")
	}
	for _, s := range k.inventory.Lacking() {
		if problem := k.inventory.problems[s.Snapshot]; problem != nil {
			status.Warnings = append(status.Warnings, fmt.Sprintf("there is no good copy here of the snapshot at index %d of %s (%v); "+
				"check the disk and the other cores, publish it again, or withdraw it", s.Index, metadata.LineName(s.Application), problem))
			break
		}
		if slices.Contains(k.inventory.spoiled, s.Snapshot) {
			status.Warnings = append(status.Warnings, fmt.Sprintf("the snapshot at index %d of %s was damaged or deleted, "+
				"and waits for a copy from other cores; check the disk", s.Index, metadata.LineName(s.Application)))
			break
		}
	}
}

// warnOf says what an operator must do about a line. That retention keeps the log back to
// the snapshot before the newest is no cause. The caller holds mu.
func (k *Keeper) warnOf(name string, line metadata.Line) string {
	newest := line.Newest().Index
	if k.beginsTooLateFor(k.inventory.metaTable.State, name) {
		return fmt.Sprintf("before the upgrade, this core deleted commands after the newest snapshot in %s; "+
			"back up another core, until there is a snapshot at index %d or later", metadata.LineName(name), k.Log.Oldest().FirstIndex-1)
	}
	oldest := max(k.Log.Oldest().FirstIndex, k.inventory.metaTable.State.LackedBefore)
	if newest+1 < oldest && !k.pastSnapshots {
		return fmt.Sprintf("no new depot can start from %s, which has no snapshot at index %d or later, where the log begins; "+
			"publish one, or retire the line", metadata.LineName(name), oldest-1)
	}
	if slices.Contains(k.plan.Lines, name) && k.plan.Passed > newest+1 {
		return fmt.Sprintf("the log is kept beyond its retention, because in %s the newest snapshot is only at index %d; "+
			"publish a newer one, retire the line, or set --retain-past-snapshot on every core", metadata.LineName(name), newest)
	}
	return ""
}
