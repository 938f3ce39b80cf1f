package replica

import (
	"io"
	"maps"
	"slices"
	"sync"
)

// Freezer is a State or a Store whose snapshots do not hold up its replica.
type Freezer interface {
	// Freeze returns a function that writes the state as it is now, as Snapshot would. Freeze
	// should be quick, such as a copy of a map. The function runs beside the State's methods.
	Freeze() func(io.Writer) error
}

// pauseHooks are the functions given to OnPause.
type pauseHooks struct {
	mu  sync.Mutex
	all map[*func(Config)]struct{}
}

// OnPause has a function called whenever the replica is about to stop for the Snapshot of a
// State that is no [Freezer]. It may read the state, and is given the Config of a second
// replica that follows the log from there. So a copy of a part of the state can go on meanwhile.
func (r *Replica[V]) OnPause(hook func(Config)) (stop func()) {
	h := &r.pauseHooks
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.all == nil {
		h.all = map[*func(Config)]struct{}{}
	}
	h.all[&hook] = struct{}{}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.all, &hook)
	}
}

// capture writes the state, or leaves that to the function that it returns. The caller has the turn.
func (r *Replica[V]) capture(to io.Writer) (finish func() error) {
	if r.freezer != nil {
		write := r.freezer.Freeze()
		return func() error { return write(to) }
	}
	r.pauseHooks.mu.Lock()
	hooks := slices.Collect(maps.Keys(r.pauseHooks.all))
	r.pauseHooks.mu.Unlock()
	source := r.config.Source.FromSnapshot(nil).Unnamed() // or await would miss it ever after
	for _, hook := range hooks {
		(*hook)(Config{Source: source, Client: r.config.Client, From: r.progress.Next, Logger: r.config.Logger})
	}
	err := r.state.Snapshot(to)
	return func() error { return err }
}
