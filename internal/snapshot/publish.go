package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/publish"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/subscribe"
	"tidewater.example/tidewater/internal/wake"
)

// source is where a snapshot's bytes come from.
type source interface {
	io.Reader
	// accept judges what was read.
	accept(stream.Snapshot) error
}

// place returns the branch and the proof for a snapshot before a position, unless that is not in the log's history.
// It leaves the core's facts current.
func (k *Keeper) place(ctx context.Context, next subscribe.Position) (none facts.Snapshot, _ error) {
	index := next.Index - 1
	given, err := next.ReadProof()
	if err != nil {
		return none, fmt.Errorf("%w: %w", publish.ErrInvalid, err)
	}
	if err := k.decide(ctx, facts.Barrier{}); err != nil {
		return none, err
	}
	last := k.Log.Last().NextIndex() - 1
	branch, err := k.Log.BranchOf(index)
	if err != nil {
		return none, err
	}
	current := k.Log.Epoch()
	logged := k.proofAt(index)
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
func (k *Keeper) proofAt(index uint64) stream.Proof {
	number, err := k.Log.FindBlock(index)
	if err != nil {
		return stream.Proof{}
	}
	block, _ := k.Log.ReadBlock(number)
	return block.Proof()
}

// heading is what a publisher says of a snapshot before its bytes.
type heading interface {
	GetApplication() string
	GetIndex() uint64
	GetEpoch() uint64
	GetProof() string
}

// check is place for a publisher. It also says why the lines would not take the snapshot.
func (k *Keeper) check(ctx context.Context, a heading) (none facts.Snapshot, _ error) {
	application, index := a.GetApplication(), a.GetIndex()
	if index == 0 || a.GetEpoch() == 0 {
		return none, publish.ErrUnnamed
	}
	if err := stream.CheckApplication(application); err != nil {
		return none, fmt.Errorf("%w: %w", publish.ErrInvalid, err)
	}
	if index >= stream.FirstChunkNumber {
		return none, publish.ErrAhead
	}
	if why := k.Away(); why != "" {
		return none, errors.New(why)
	}
	if err := k.awaitInheritance(ctx); err != nil {
		return none, err
	}
	placed, err := k.place(ctx, subscribe.Position{Index: index + 1, Epoch: a.GetEpoch(), Proof: a.GetProof()})
	if err != nil {
		return none, err
	}
	s := stream.Snapshot{Application: application, Index: index}
	return placed, k.explain(k.admitting().AdmitsIndex(application, index).Err(), s)
}

// admitting returns the state that says whether there is a place for a snapshot.
// Just after an upgrade, the statuses tell of a trim point that is not yet a fact.
func (k *Keeper) admitting() facts.State {
	state := k.state()
	state.LackedBefore = max(state.LackedBefore, k.Survey().TrimPoint)
	return state.Current()
}

// causes are the errors by which the API knows refusals.
var causes = map[facts.Refusal]error{
	facts.Outdated: publish.ErrOutdated, facts.Conflict: publish.ErrOutdated, facts.Ahead: publish.ErrAhead, facts.Clash: publish.ErrInvalid,
	facts.Malformed: publish.ErrInvalid, facts.NotFound: publish.ErrNoSuchSnapshot, facts.NameTaken: publish.ErrNameTaken,
}

// explain returns the refusal of a motion about a snapshot as the API has it, and any other error as it is.
func (k *Keeper) explain(err error, s stream.Snapshot) error {
	refused, ok := errors.AsType[*facts.RefusedError](err)
	if !ok {
		return err
	}
	state := k.state()
	switch winner := state.Lines[s.Application].At(s.Index); {
	case refused.Refusal == facts.Conflict && winner.Index > 0 && winner.Snapshot != s:
		return &publish.ConflictError{Winner: k.readers(winner)}
	case refused.Refusal == facts.Trimmed:
		oldest := k.admitting().TrimPoint()
		return fmt.Errorf("no reader could go on from the snapshot: %w", &subscribe.TrimmedError{Index: s.Index + 1, Oldest: oldest})
	case refused.Refusal == facts.TooManyLines:
		return publish.ErrTooManyLines
	case causes[refused.Refusal] != nil:
		return fmt.Errorf("%w: %s", causes[refused.Refusal], refused.Text)
	default:
		return err
	}
}

// publish takes a client's snapshot, and returns once the cores have decided on it.
func (k *Keeper) publish(ctx context.Context, a heading, u *upload) (subscribe.Snapshot, error) {
	published, err := u.storeBy(func() (facts.Snapshot, error) { return k.store(ctx, a, u) })
	if err != nil {
		return subscribe.Snapshot{}, err
	}
	told := k.readers(published)
	told.Proof = subscribe.ProofText(published.Proof)
	return told, k.explain(k.propose(ctx, published), published.Snapshot)
}

// store checks a client's snapshot, and writes it to this core's disk.
func (k *Keeper) store(ctx context.Context, a heading, u *upload) (facts.Snapshot, error) {
	placed, err := k.check(ctx, a)
	if err != nil {
		return placed, err
	}
	select {
	case k.uploads <- struct{}{}:
		defer func() { <-k.uploads }()
	default:
		return placed, fmt.Errorf("this core is taking %d snapshots already", maxUploads)
	}
	u.admit = func(s stream.Snapshot) error { return k.explain(k.admitting().Admits(s).Err(), s) }
	placed.Snapshot, err = k.write(a.GetApplication(), a.GetIndex(), u)
	return placed, err
}

// propose has a majority hold a snapshot's bytes, and then the cores decide on it. That majority also stores
// the blocks up to the barrier in check, so that no blackout can give the snapshot's commands another epoch.
func (k *Keeper) propose(ctx context.Context, s facts.Snapshot) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { // it must stay however long the others take
		for wake.After(ctx, lingerFor/2) == nil {
			k.use(s.Snapshot)
		}
	}()
	for checked := k.motions(); ; {
		motion := facts.Publish{Snapshot: s, Sweeps: k.state().SweepsOf(s.Snapshot), Kept: true}
		if err := k.hold(ctx, s.Snapshot); err != nil {
			return err
		}
		if err := k.askMajority(ctx, k.life, request{Step: hold, Snapshot: s, Motions: checked}, stragglersFor); err != nil {
			return fmt.Errorf("the snapshot is not stored: %w", err)
		}
		err := k.decideNow(ctx, func() error { return k.decide(ctx, motion) })
		if err == nil {
			return k.recount(ctx, s)
		}
		if refusalOf(err) != facts.Swept {
			return err
		}
	}
}

// refusalOf returns why a motion was refused, and is empty for any other error.
func refusalOf(err error) facts.Refusal {
	if refused, ok := errors.AsType[*facts.RefusedError](err); ok {
		return refused.Refusal
	}
	return ""
}

// recount returns once a majority holds a snapshot that is decided. An earlier answer may be that of a disk which has
// since been lost, and refilled before the decision. But once a majority has the decision, every recovery learns of it.
func (k *Keeper) recount(ctx context.Context, s facts.Snapshot) error {
	decided := k.motions()
	for _, step := range []step{follow, keep} {
		if err := k.askMajority(ctx, ctx, request{Step: step, Snapshot: s, Motions: decided}, 0); err != nil {
			return fmt.Errorf("the snapshot is not known to be stored: %w", err)
		}
	}
	return nil
}
