package progress

import "slices"

// Missable returns the names that the board misses when their applications are away.
func (b *Board) Missable() (names []string) {
	b.lock()
	defer b.mu.Unlock()
	for _, r := range b.readers {
		if r.who.Name != "" && !b.isGuest(r.who) && !r.forgotten {
			names = append(names, r.who.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// SetComplete says that the board has been told of every name that is expected at its node.
func (b *Board) SetComplete() { b.complete.Store(true) }

// Complete reports whether Missable lacks no name, from now on.
func (b *Board) Complete() bool { return b.complete.Load() }
