package progress

import "math"

// Slowest returns the first index that some worker has yet to apply, or math.MaxUint64 if none has a place.
// unknown says that a worker has not been here since the node's start.
func (b *Board) Slowest() (index uint64, unknown bool) {
	now := b.lock()
	defer b.mu.Unlock()
	index = math.MaxUint64
	for name := range b.workers {
		for _, w := range b.workersOf(now, name) {
			placed := false
			for r := range w.ownProcesses {
				index, placed = min(index, r.applied.Load().Index), true
			}
			unknown = unknown || !placed && w.listed
		}
	}
	return index, unknown
}
