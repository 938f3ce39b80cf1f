package latest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/replica"
)

// view is one run of a replica, which stays in one history and never goes back.
type view struct {
	// id tells it from every other run, here or elsewhere.
	id      uint64
	store   *store
	replica *replica.Replica[struct{}]
	// fail ends life.
	life context.Context
	fail func(error)
	// calls counts those in progress. It rises only while the view is the Server's.
	calls sync.WaitGroup
}

func (v *view) keepSyncing() error {
	for {
		if err := cmp.Or(wake.After(v.life, syncEvery), v.store.sync()); err != nil {
			return err
		}
	}
}

// becomeWhole waits until the view has caught up with the cores, unless it has before.
func (v *view) becomeWhole() error {
	var whole bool
	if err := v.replica.Read(v.life, func(replica.Progress) { whole = v.store.head.whole }); err != nil || whole {
		return err
	}
	if err := v.replica.Sync(v.life); err != nil {
		return err
	}
	var unmarked error
	err := v.replica.Read(v.life, func(replica.Progress) { unmarked = v.store.markWhole() })
	return cmp.Or(err, unmarked, v.store.sync())
}

// freeze returns the records and their position. Unless local, they reflect all that was acknowledged before the call.
func (v *view) freeze(ctx context.Context, local bool) (f frozen, at tidewater.Position, err error) {
	if !local {
		err = v.replica.Sync(ctx)
	}
	if err == nil {
		err = v.replica.Read(ctx, func(p replica.Progress) {
			if v.store.head.whole {
				f, at = v.store.freeze(), p.Next
			}
		})
	}
	switch {
	case err == nil && f.Snapshot == nil:
		err = errBuilding
	case err == nil:
	case cmp.Or(context.Cause(v.life), v.replica.Err()) != nil:
		err = explain(cmp.Or(context.Cause(v.life), v.replica.Err()))
	case err == ctx.Err(): //nolint:errorlint // one that wraps it has its own cause
		err = fmt.Errorf("the view is behind the cores, at index %d", v.store.next.Load()-1)
	}
	return f, at, err
}

// readFailed takes an error of reading the records, and returns it.
func (v *view) readFailed(err error) error {
	if errors.Is(err, errDamaged) {
		v.fail(err)
	}
	return explain(err)
}
