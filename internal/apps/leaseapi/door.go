package leaseapi

// All calls share one client, whose requests are committed in order. So a renewal waits behind every request that is
// under way, and a crowd that wants names must wait outside instead. Those who have a place in line pass freely.

import (
	"context"
	"fmt"
	"sync"

	"tidewater.example/tidewater"
)

// maxArrivals is how many calls to Acquire may await their first verdict. That allows 10,000 a second if one takes 100 ms.
const maxArrivals = 1024

// door has a token for each of those calls.
type door chan struct{}

type arrivalKey struct{}

// enter waits for room, in the order of the calls. The call must pass the context that it gets to arrived, at the latest as it ends.
func (d door) enter(ctx context.Context) (context.Context, error) {
	select {
	case d <- struct{}{}:
		return context.WithValue(ctx, arrivalKey{}, sync.OnceFunc(func() { <-d })), nil
	case <-ctx.Done():
		return ctx, fmt.Errorf("%w: %w", tidewater.ErrRefused, ctx.Err())
	}
}

// arrived makes room for the next call, if ctx is that of one that has not done so.
func arrived(ctx context.Context) {
	if leave, entered := ctx.Value(arrivalKey{}).(func()); entered {
		leave()
	}
}
