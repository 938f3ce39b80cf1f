package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

// spanFlags choose commands by their time.
type spanFlags struct {
	Since time.Time `help:"Only commands from this time on, as 2027-01-08T09:30:00Z." placeholder:"TIME"`
	Until time.Time `help:"Only commands before this time. Exit once the stream has passed it." placeholder:"TIME"`
}

func (f spanFlags) checkSpan() error {
	if !f.Until.IsZero() && f.Until.Before(f.Since) {
		return errors.New("--until is before --since")
	}
	return nil
}

// checkSnapshot turns down one that is not known to end before the span does.
func (f spanFlags) checkSnapshot(ctx context.Context, source tidewater.Reader, s tidewater.Snapshot) error {
	if f.Until.IsZero() {
		return nil
	}
	last, err := subscribe.Position(s.Next()).ReadProof()
	earlier := last.Time.UTC().Before(f.Until)
	if last.Time == 0 { // It has no proof.
		var end tidewater.Position
		end, err = source.Locate(ctx, f.Until)
		earlier = s.Index < end.Index
	}
	if earlier {
		return nil
	}
	return errors.Join(fmt.Errorf("%w: it may have commands from --until on", tidewater.ErrSnapshotUnusable), err)
}

// start returns where to subscribe.
func (c *tailCommand) start(ctx context.Context, source tidewater.Reader) (tidewater.Position, error) {
	given := tidewater.Position{Index: c.From, Epoch: c.Epoch, Proof: c.Proof}
	explain := time.AfterFunc(2*stream.DeliveryDeadline, func() {
		fmt.Fprintln(os.Stderr, "tidewater: still finding where to start, which needs a majority of the cores")
	})
	defer explain.Stop()
	switch {
	case c.New && (given != tidewater.From(1) || !c.Since.IsZero()):
		return given, errors.New("--new goes with neither --from, --epoch nor --since")
	case c.New:
		present, err := source.ReadPresent(ctx)
		return present.Next, err
	case !c.Since.IsZero() && given == tidewater.From(1):
		return source.Locate(ctx, c.Since)
	}
	return given, nil
}

// within yields the commands of the span, and ends after it.
func (f spanFlags) within(updates iter.Seq2[tidewater.Update, error]) iter.Seq2[[]tidewater.Command, error] {
	return func(yield func([]tidewater.Command, error) bool) {
		for update, err := range updates {
			if !f.Until.IsZero() && !update.Time.Before(f.Until) {
				return
			}
			if (err != nil || !update.Time.Before(f.Since)) && !yield(update.Commands, err) {
				return
			}
		}
	}
}
