package snapshot

import (
	"cmp"
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/client/publish"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// Step is what a core asks of others.
type Step string

// The steps of a Publication, in their order.
const (
	Hold   Step = "hold"   // Fetch the snapshot and store it, and then follow.
	Decide Step = "decide" // Judge the motion. This one goes through agreement.
	Follow Step = "follow" // Answer once it has acted on so many motions.
	Keep   Step = "keep"   // Follow, and then answer once it has the snapshot, if that still counts.
)

// Publication has a majority hold a snapshot's bytes, and then the cores decide on it. That majority also stores the
// blocks up to the barrier before Place, so that no blackout can give the snapshot's commands another epoch.
//
// It then counts the holders again. An earlier answer may be that of a disk which has since been lost, and refilled
// before the decision. But once a majority has the decision, every recovery learns of it.
//
// It has no I/O. Its driver, in the server or the simulator, has a majority take the Step, and calls Advance.
type Publication struct {
	Step   Step
	Motion facts.Publish
	// Motions is how many to follow.
	Motions uint64
}

// NewPublication takes the facts that the core's log holds.
func NewPublication(s facts.Snapshot, docket facts.Docket) *Publication {
	motion := facts.Publish{Snapshot: s, Sweeps: docket.State.SweepsOf(s.Snapshot), Kept: true}
	return &Publication{Step: Hold, Motion: motion, Motions: docket.Count}
}

// Advance takes the result of the Step, and the facts that the log holds after it. Once done, err is for the publisher.
func (p *Publication) Advance(result error, docket facts.Docket) (done bool, err error) {
	refused, isRefusal := errors.AsType[*facts.RefusedError](result)
	switch {
	case isRefusal && refused.Refusal == facts.Swept:
		p.Step, p.Motion.Sweeps = Hold, docket.State.SweepsOf(p.Motion.Snapshot.Snapshot)
	case result != nil:
		return true, p.explain(result)
	case p.Step == Hold:
		p.Step = Decide
	case p.Step == Decide:
		p.Step, p.Motions = Follow, docket.Count
	case p.Step == Follow:
		p.Step = Keep
	default:
		return true, nil
	}
	return false, nil
}

func (p *Publication) explain(err error) error {
	if p.Step == Decide {
		return err
	}
	if p.Step == Hold {
		return fmt.Errorf("the snapshot is not stored: %w", err)
	}
	return fmt.Errorf("the snapshot is not known to be stored: %w", err)
}

// Place returns the branch and the proof for a snapshot before a position, unless that is not in the log's history.
// The log must hold a barrier that was proposed since the position was read.
func Place(log *store.Log, next subscribe.Position) (none facts.Snapshot, _ error) {
	index := next.Index - 1
	given, err := next.ReadProof()
	if err != nil {
		return none, fmt.Errorf("%w: %w", publish.ErrInvalid, err)
	}
	last := log.Last().NextIndex() - 1
	branch, err := log.BranchOf(index)
	if err != nil {
		return none, err
	}
	current := log.Epoch()
	logged := proofAt(log, index)
	proof := cmp.Or(logged, given)
	switch admitted, err := next.Admits(current, branch); {
	case given.Trail != 0 && given == logged:
	case err != nil:
		return none, err
	case index > last:
		return none, fmt.Errorf("%w: it is at index %d, and the log ends at %d", publish.ErrAhead, index, last)
	case !admitted || given.Trail != 0 && given != proof:
		return none, &subscribe.EpochError{Was: next.Epoch, Epoch: current.NumberBefore(branch, index+1), FirstIndex: 1}
	}
	return facts.Snapshot{Branch: branch, Proof: proof}, nil
}

// proofAt returns the proof of a command's block, or the zero one if the log cannot give that.
func proofAt(log *store.Log, index uint64) stream.Proof {
	number, err := log.FindBlock(index)
	if err != nil {
		return stream.Proof{}
	}
	block, _ := log.ReadBlock(number)
	return block.Proof()
}
