package progress

import "sync"

// Position is how far an application has got, and in which history.
type Position struct {
	// Index is the first that it is not done with.
	Index uint64
	// Epoch is that of the command before Index, or 0 if the application has not said.
	Epoch uint64
}

// Latest holds a Position for several goroutines.
type Latest struct {
	mu sync.Mutex // guards at
	at Position
}

// Load returns the position.
func (l *Latest) Load() Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.at
}

// Store replaces the position.
func (l *Latest) Store(at Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.at = at
}
