package archive

import (
	"context"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/stream"
)

// HeaderIn returns that of a block in an epoch's own runs, which are what a writer reports and the cores delete by.
// A reader gets an earlier epoch's in their place, for as long as those reach further.
func HeaderIn(ctx context.Context, store Store, epoch, block uint64) (stream.Header, error) {
	a, err := Open(ctx, store)
	if err != nil {
		return stream.Header{}, err
	}
	i := slices.IndexFunc(a.epochs, func(f epochFolder) bool { return f.Epoch == epoch })
	if i < 0 {
		return stream.Header{}, fmt.Errorf("it has no epoch %d", epoch)
	}
	e, err := a.openEpoch(ctx, a.epochs[i])
	if err != nil {
		return stream.Header{}, err
	}
	h, err := e.latest(ctx, e.forks[len(e.forks)-1])
	if err != nil {
		return stream.Header{}, err
	}
	return h.Header(ctx, block)
}
