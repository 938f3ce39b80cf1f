package receiver

import (
	"context"

	"tidewater.example/tidewater/internal/client/current"
)

// ReadIndex asks the cores for one.
func (r *Receiver) ReadIndex(ctx context.Context) (current.Index, error) {
	at, err := r.reporter.Current.ReadIndex(ctx)
	if err == nil {
		r.node.Wanted().Store(at.Index)
	}
	return at, err
}
