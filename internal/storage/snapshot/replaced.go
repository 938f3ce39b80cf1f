package snapshot

import (
	"slices"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/stream"
)

// Has reports whether the core has a good copy of a snapshot.
func (k *Keeper) Has(s stream.Snapshot) bool { return k.has(s) }

// keptForArchives returns the replaced snapshots that the disk has room for. They can be made again from the commands,
// so they never take more than they leave to those.
func (k *Keeper) keptForArchives() (kept []facts.Snapshot) {
	replaced := k.state().Replaced
	if len(replaced) == 0 {
		return nil
	}
	_, free, err := k.Log.Space()
	room := free - k.ReserveBytes - k.Headroom()
	for _, r := range slices.Backward(replaced) {
		if k.has(r.Snapshot.Snapshot) && (r.Snapshot.Size <= room || err != nil) {
			kept, room = append(kept, r.Snapshot), room-r.Snapshot.Size
		}
	}
	return kept
}
