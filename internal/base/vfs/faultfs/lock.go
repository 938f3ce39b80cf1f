package faultfs

import "sync"

// lock is a mutex that lets virtual time pass while it is awaited, which sync.Mutex does not. A hook may hang while it is held.
type lock struct {
	mu    sync.Mutex // guards the fields below
	freed sync.Cond
	held  bool
}

func (l *lock) Lock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.held {
		l.freed.Wait()
	}
	l.held = true
}

func (l *lock) Unlock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.held = false
	l.freed.Signal()
}
