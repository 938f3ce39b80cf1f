// Package wake lets any goroutine wake one that sleeps, without waiting for it.
package wake

// Signal wakes the one goroutine that receives from it. It remembers one call.
type Signal chan struct{}

// New returns a Signal that has not been raised.
func New() Signal { return make(Signal, 1) }

// Raise never blocks.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
