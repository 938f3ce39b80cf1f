package receiver

import (
	"context"

	"tidewater.example/tidewater/internal/current"
)

// ReadIndex asks the cores for one.
func (r *Receiver) ReadIndex(ctx context.Context) (current.Index, error) {
	return r.reporter.Current.ReadIndex(ctx)
}
