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
