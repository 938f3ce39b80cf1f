package progress

// SetComplete says that the board has been told of every name that is expected at its node.
func (b *Board) SetComplete() { b.complete.Store(true) }

// Complete reports whether Rolls lacks no name, from now on.
func (b *Board) Complete() bool { return b.complete.Load() }
