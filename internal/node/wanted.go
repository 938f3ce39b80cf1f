package node

import (
	"context"
	"sync"
)

// Wanted is the latest read index that a node has given out, which a reader may be waiting to reach.
// It is safe for concurrent use.
type Wanted struct {
	mu      sync.Mutex // guards all below
	index   uint64
	lasting context.Context // nil until somebody asks
	end     context.CancelFunc
}

// Wanted returns the node's.
func (n *Node) Wanted() *Wanted { return &n.wanted }

// Store replaces the index.
func (w *Wanted) Store(index uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if index != w.index && w.lasting != nil {
		w.end()
		w.lasting = nil
	}
	w.index = index
}

// Load returns the index, and a context that ends when that changes.
func (w *Wanted) Load() (uint64, context.Context) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.lasting == nil {
		w.lasting, w.end = context.WithCancel(context.Background())
	}
	return w.index, w.lasting
}
