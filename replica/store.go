package replica

import (
	"context"
	"errors"
	"fmt"
	"io"

	"tidewater.example/tidewater"
)

// Store is a [State] that outlasts its process, as in a database. It keeps its position
// with its data, so each command takes effect once across crashes. No two of its methods
// run at once, or beside a function given to [Replica.Await].
//
// One that must see every command returns an error from Restore, and starts from tidewater.From(1).
type Store[V any] interface {
	// Position returns the one that was stored last, or the zero one if the store is new.
	Position(context.Context) (tidewater.Position, error)
	// Apply obeys or rejects commands that arrived together, as [State] does, and returns a verdict
	// for each. It stores their effects and the Next of the last in one transaction. An error is
	// a failure of the store, never a rejection: it ends the replica. The commands are lent.
	Apply(context.Context, []tidewater.Command) ([]V, error)
	// Snapshot writes the whole state.
	Snapshot(io.Writer) error
	// Restore replaces the whole state with what Snapshot wrote, and the position with
	// s.Next(), in one transaction. Its errors count as those of a [tidewater.RestoreFunc].
	Restore(ctx context.Context, s tidewater.Snapshot, state io.Reader) error
}

// Advancer is a Store that can move its position without commands. [StartStore] demands that of one that reads only
// some keys. It would start again after the last command of its own, and a trim may have taken what it had passed since.
type Advancer interface {
	// Advance stores a later position, before which all is applied. An error ends the replica.
	Advance(context.Context, tidewater.Position) error
}

// StartStore is [Start] for a Store, which goes on from its own position. ctx bounds only the
// call of Position. After an error of the store, start it again.
func StartStore[V any](ctx context.Context, store Store[V], config Config) (*Replica[V], error) {
	if config.From != (tidewater.Position{}) {
		return nil, errors.New("a Store has its own position, so leave From empty in the replica's Config")
	}
	if _, advances := store.(Advancer); !advances && config.Source != nil && len(config.Source.FromSnapshot(nil).Prefixes()) > 0 {
		return nil, errors.New("the store reads only some keys, so a trim could pass its position: give it the method Advance of replica.Advancer")
	}
	from, err := store.Position(ctx)
	if err != nil {
		return nil, fmt.Errorf("reading the store's position: %w", err)
	}
	config.From = from
	freezer, _ := store.(Freezer)
	return run(store, freezer, config)
}
