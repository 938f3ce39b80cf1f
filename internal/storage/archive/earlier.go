package archive

// A copy that lacks its first epochs would look as if the retention had removed them. So each epoch has a witness of
// every earlier one, which the retention deletes before it removes that.
//
// The retention of v0.5.0 knows no witnesses. But it also leaves an object that it does not know in the epoch's folder. So
// until format 7 a witnessed epoch gets such a trace. If that is all that is left of one, it was removed or is cut from a
// copy, and verify says that it cannot tell. From format 7 on no such retention runs, so the traces go.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/stream"
)

func (e epochFolder) witnesses() string { return e.String() + "/earlier" }
func (e epochFolder) witness(earlier epochFolder) string {
	return e.witnesses() + "/" + earlier.String()
}

// trace sorts after all else in the folder, so a copy that goes by names takes it last.
func (e epochFolder) trace() string { return e.String() + "/witnessed" }

func (s *session) witnessEarlierEpochs(ctx context.Context) error {
	stored, err := listAll(ctx, s.store, "", receipts(parseEpoch))
	if err != nil {
		return err
	}
	witnessed, err := listAll(ctx, s.store, s.witnesses(), parseEpoch)
	for _, earlier := range stored {
		if err == nil && earlier.compare(s.epochFolder) < 0 && !slices.Contains(witnessed, earlier) {
			err = s.putWitness(ctx, earlier)
		}
		if err == nil && s.reach().Format >= stream.Format7 {
			err = s.deleteTrace(ctx, earlier)
		}
	}
	return err
}

func (s *session) deleteTrace(ctx context.Context, folder epochFolder) error {
	if isThere, err := has(ctx, s.store, folder.trace()); !isThere {
		return err
	}
	return s.store.Delete(ctx, folder.trace())
}

// putWitness takes the witness back if another writer has begun to remove the epoch meanwhile.
func (s *session) putWitness(ctx context.Context, earlier epochFolder) error {
	if s.reach().Format < stream.Format7 {
		if err := put(ctx, s.store, earlier.trace(), nil); err != nil {
			return err
		}
	}
	if err := put(ctx, s.store, s.witness(earlier), nil); err != nil {
		return err
	}
	stays, err := has(ctx, s.store, earlier.receipt())
	if stays || err != nil {
		return err
	}
	return s.store.Delete(ctx, s.witness(earlier))
}

// deleteWitnesses deletes those of an epoch that has lost its receipt, and those in it.
func (e *epoch) deleteWitnesses(ctx context.Context) error {
	folders, err := listAll(ctx, e.store, "", parseEpoch)
	for _, later := range folders {
		if later.compare(e.epochFolder) > 0 {
			err = errors.Join(err, deleteFrom(ctx, e.store, later.witnesses(), parseEpoch, later.witness,
				func(earlier epochFolder) bool { return earlier == e.epochFolder }))
		}
	}
	if err == nil {
		err = e.store.Delete(ctx, e.trace())
	}
	return errors.Join(err, deleteFrom(ctx, e.store, e.witnesses(), parseEpoch, e.witness, all))
}

// checkWitnesses notes each epoch that the archive lacks although another has its witness.
func (v *verifier) checkWitnesses(ctx context.Context, a *Archive, folder epochFolder) error {
	witnessed, err := listAll(ctx, a.store, folder.witnesses(), parseEpoch)
	for _, earlier := range witnessed {
		if slices.Contains(a.epochs, earlier) {
			continue
		}
		removed, err := wasRemovedByFormat6(ctx, a.store, earlier)
		if err != nil {
			return err
		}
		if removed {
			v.Doubts = append(v.Doubts, fmt.Sprintf("The epoch %s is gone. The retention of v0.5.0 has removed it, or this "+
				"copy is unfinished. If it is a copy, compare where the two begin.", earlier))
		} else {
			v.Problems = append(v.Problems, &DamageError{earlier.String(), fmt.Errorf("all of this epoch is missing. If this is "+
				"a copy, finish it. To give the epoch up, delete the object %s", folder.witness(earlier))})
		}
	}
	return err
}

// wasRemovedByFormat6 reports whether a store shows what the retention of v0.5.0 leaves: a missing epoch's trace, and its own span.
func wasRemovedByFormat6(ctx context.Context, s Store, missing epochFolder) (bool, error) {
	span, err := recordedSpan(ctx, s)
	if err != nil || span == 0 || span == keepAll {
		return false, err
	}
	return has(ctx, s, missing.trace())
}
