package virtual

import "sync"

// Gate holds up a fake disk or link. Unlike a mutex, it lets virtual time pass meanwhile. The zero value is open.
type Gate struct {
	mu     sync.Mutex    // guards opened
	opened chan struct{} // nil while the gate is open
}

// Shut has Pass wait from now on.
func (g *Gate) Shut() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.opened == nil {
		g.opened = make(chan struct{})
	}
}

// Open lets all through who wait. The gate may be open already.
func (g *Gate) Open() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.opened != nil {
		close(g.opened)
		g.opened = nil
	}
}

// Pass returns once the gate is open.
func (g *Gate) Pass() {
	g.mu.Lock()
	opened := g.opened
	g.mu.Unlock()
	if opened != nil {
		<-opened
	}
}
