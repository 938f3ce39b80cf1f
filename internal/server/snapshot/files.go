package snapshot

// CheckFiles has each snapshot fetched again whose file was deleted or cut short.
func (k *Keeper) CheckFiles() {
	for _, s := range k.state().Snapshots() {
		if k.has(s.Snapshot) {
			k.noteDamage(s.Snapshot, k.Log.CheckSnapshotSize(s.Snapshot))
		}
	}
}
