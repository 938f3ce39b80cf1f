package tidewater

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/client/subscribe"
)

// Locate returns the position of the first command whose Time is not before since. If there is none yet, it
// returns the end of the stream, where earlier commands may still come. It needs what [Reader.ReadIndex] does,
// and fails with a [*TrimmedError] or a [*LostError] if the first such command may be gone.
func (r Reader) Locate(ctx context.Context, since time.Time) (Position, error) {
	end, err := r.ReadPresent(ctx)
	if err != nil {
		return Position{}, err
	}
	at, err := subscribe.LocateIn(ctx, r.source, since, subscribe.Position(end.Next))
	return Position(at), err
}
