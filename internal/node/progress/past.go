package progress

// What tells a worker's next process from another worker's, or from an earlier one, must outlast the node's own process.
// The roster cannot be told in time while the node is cut off, so the data folder has it.

import "slices"

// Past is what a node knows of a worker's processes so far.
type Past struct {
	// Keys stand for those that a worker without an id has read, as in the roster.
	Keys []string `json:"keys,omitempty"`
	// Instances are those of the last processes under an id, the oldest first.
	Instances []uint64 `json:"instances,omitempty"`
}

// Pasts returns those of the workers that have one, by NAME or NAME/ID.
func (b *Board) Pasts() map[string]Past {
	b.lock()
	defer b.mu.Unlock()
	pasts := map[string]Past{}
	for _, workers := range b.workers {
		for _, w := range workers {
			past := Past{Keys: w.declaredKeys}
			if w.latest != 0 {
				past.Instances = append(slices.Clone(w.replaced), w.latest)
			}
			if len(past.Keys)+len(past.Instances) > 0 {
				pasts[w.key()] = past
			}
		}
	}
	return pasts
}

// RecallPast follows a worker's Recall. What the board has seen for itself counts for more.
func (b *Board) RecallPast(key string, past Past) {
	b.lock()
	defer b.mu.Unlock()
	w := b.find(key)
	switch last := len(past.Instances) - 1; {
	case w == nil || len(w.processes) > 0:
	case w.id == "" && len(past.Keys) > 0:
		w.keys, w.declaredKeys = past.Keys, past.Keys
	case w.id != "" && last >= 0:
		w.replaced, w.latest = past.Instances[:last], past.Instances[last]
	}
}
