package progress

// SetComplete says that the board has been told of every name that is expected at its node.
func (b *Board) SetComplete() { b.complete.Store(true) }

// Complete reports whether Rolls lacks no name, from now on.
func (b *Board) Complete() bool { return b.complete.Load() }

// SetUninformed says whether the board has yet to be told how many workers its names have had. It then claims no place for them.
func (b *Board) SetUninformed(uninformed bool) {
	b.lock()
	defer b.mu.Unlock()
	b.uninformed = uninformed
}
