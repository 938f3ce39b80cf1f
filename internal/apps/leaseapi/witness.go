package leaseapi

// Tables that differ give one request different verdicts, and so a name two holders. A table is more than the leases in
// force: it has the lines, the attempts that have ended and the last token. So one that an operator publishes is compared
// with a witness, which is a table that the cluster can make without it: from the whole log, or from a Go replica's snapshot.

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/lease"
)

// ErrNoWitness means that a table may be right, but nothing shows it.
var ErrNoWitness = errors.New("the cluster has no other table of leases to compare this one with")

// tableStart begins each table that has seen a request, since v0.3.0. The others are lists, which any application may write.
const tableStart = `{"last_token":`

// CheckTable returns nil only if text is shown to be the table of leases as of a committed index. It looks for a witness in
// the log, and among the snapshots of some applications. Any error but [ErrNoWitness] says that the table must not be published.
func CheckTable(ctx context.Context, source *tidewater.Subscriber, applications []string, text []byte, index uint64) error {
	if err := new(lease.Table).UnmarshalJSON(text); err != nil {
		return err
	}
	agrees, err := witness{new(lease.Table), 1}.agrees(ctx, source, text, index)
	switch {
	case agrees:
		return nil
	case err == nil:
		return fmt.Errorf("this is not the table that the log gives at index %d, so a name could get two holders; "+
			"the log is whole, and a lease service that may publish needs no table", index)
	}
	verdict := fmt.Errorf("%w (the log: %s)", ErrNoWitness, err.Error())
	for _, application := range applications {
		w, err := loadWitness(ctx, source, application)
		if err != nil {
			continue
		}
		switch agrees, err := w.agrees(ctx, source, text, index); {
		case agrees:
			return nil
		case err == nil:
			verdict = fmt.Errorf("this is not the table that the replicas of %q have at index %d, so a name could get two holders; "+
				"publish what their Table.Snapshot writes, with the index at which it stood", application, index)
		}
	}
	if ctx.Err() != nil {
		return fmt.Errorf("comparing the table with the cluster's: %w", ctx.Err())
	}
	return verdict
}

// witness is a table, and the first index that it lacks.
type witness struct {
	table *lease.Table
	next  uint64
}

// loadWitness fails unless an application's newest snapshot is a table.
func loadWitness(ctx context.Context, source *tidewater.Subscriber, application string) (witness, error) {
	w, errLoaded := witness{table: new(lease.Table)}, errors.New("the snapshot is loaded")
	reader := source.ForApplication(application).FromSnapshot(func(s tidewater.Snapshot, state io.Reader) error {
		buffered := bufio.NewReader(state)
		if start, _ := buffered.Peek(len(tableStart)); string(start) != tableStart { // A short read is no table either.
			return ErrNoWitness
		}
		if err := w.table.Restore(buffered); err != nil {
			return err
		}
		w.next = s.Next().Index
		return errLoaded
	})
	for _, err := range reader.Subscribe(ctx, tidewater.From(1)) {
		if errors.Is(err, errLoaded) {
			return w, nil
		}
		break
	}
	return w, ErrNoWitness
}

// agrees brings the witness and a table as of an index to the same point of the stream, and compares them there.
func (w witness) agrees(ctx context.Context, source *tidewater.Subscriber, text []byte, index uint64) (bool, error) {
	given := witness{new(lease.Table), index + 1}
	if err := given.table.UnmarshalJSON(text); err != nil {
		return false, err
	}
	for update, err := range source.SubscribeUpdates(ctx, tidewater.From(min(w.next, given.next))) {
		if err != nil {
			return false, err
		}
		w.apply(update)
		given.apply(update)
		if update.Next.Index >= max(w.next, given.next) && !update.Time.IsZero() {
			theirs, err := w.textAfter(update)
			ours, failure := given.textAfter(update)
			err = errors.Join(err, failure)
			return err == nil && bytes.Equal(theirs, ours), err
		}
	}
	return false, ErrNoWitness
}

func (w witness) apply(update tidewater.Update) {
	for _, command := range update.Commands {
		if command.Index >= w.next {
			_ = w.table.Apply(command) // Only the table matters.
		}
	}
}

// textAfter lets the time pass first, since replicas that read different keys notice an expiry at different commands.
func (w witness) textAfter(update tidewater.Update) ([]byte, error) {
	_ = w.table.Apply(tidewater.Command{Time: update.Time, LeaseTime: update.LeaseTime, Restores: update.Restores}) // It is no request.
	return w.table.MarshalJSON()
}
