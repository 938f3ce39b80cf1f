package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"tidewater.example/tidewater/internal/client/publish"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

// source is where a snapshot's bytes come from.
type source interface {
	io.Reader
	// accept judges what was read.
	accept(stream.Snapshot) error
}

// place is Place, after a barrier. It leaves the core's metadata current.
func (k *Keeper) place(ctx context.Context, next subscribe.Position) (metadata.Snapshot, error) {
	if err := k.decide(ctx, metadata.Barrier{}); err != nil {
		return metadata.Snapshot{}, err
	}
	return Place(k.Log, next)
}

// Heading is what a publisher says of a snapshot before its bytes.
type Heading interface {
	GetApplication() string
	GetIndex() uint64
	GetEpoch() uint64
	GetProof() string
}

// check is place for a publisher. It also says why the lines would not take the snapshot.
func (k *Keeper) check(ctx context.Context, a Heading) (none metadata.Snapshot, _ error) {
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
	if err != nil && !errors.Is(err, errEndUnknown) { // That yields to a refusal which every core would give.
		return none, err
	}
	s := stream.Snapshot{Application: application, Index: index}
	return placed, cmp.Or(k.explain(k.admitting().AdmitsIndex(application, index).Err(), s), err)
}

// admitting returns the state that says whether there is a place for a snapshot.
// Just after an upgrade, the statuses tell of a trim point that is not yet a fact.
func (k *Keeper) admitting() metadata.State {
	state := k.state()
	state.LackedBefore = max(state.LackedBefore, k.Survey().TrimPoint)
	return state.Current()
}

// causes are the errors by which the API knows refusals.
var causes = map[metadata.Refusal]error{
	metadata.Outdated: publish.ErrOutdated, metadata.Conflict: publish.ErrOutdated, metadata.Ahead: publish.ErrAhead, metadata.Clash: publish.ErrInvalid,
	metadata.Malformed: publish.ErrInvalid, metadata.NotFound: publish.ErrNoSuchSnapshot, metadata.NameTaken: publish.ErrNameTaken,
}

// explain returns the refusal of a metadata change about a snapshot as the API has it, and any other error as it is.
func (k *Keeper) explain(err error, s stream.Snapshot) error {
	refused, ok := errors.AsType[*metadata.RefusedError](err)
	if !ok {
		return err
	}
	state := k.state()
	switch winner := state.Lines[s.Application].At(s.Index); {
	case refused.Refusal == metadata.Conflict && winner.Index > 0 && winner.Snapshot != s:
		return &publish.ConflictError{Winner: k.readers(winner)}
	case refused.Refusal == metadata.Trimmed:
		oldest := k.admitting().TrimPoint()
		return fmt.Errorf("no reader could go on from the snapshot: %w", &subscribe.TrimmedError{Index: s.Index + 1, Oldest: oldest})
	case refused.Refusal == metadata.TooManyLines:
		return publish.ErrTooManyLines
	case causes[refused.Refusal] != nil:
		return fmt.Errorf("%w: %s", causes[refused.Refusal], refused.Text)
	default:
		return err
	}
}

// Publish takes a client's snapshot, and returns once the cores have decided on it.
// sha256 need only be set once the body has ended.
func (k *Keeper) Publish(ctx context.Context, a Heading, body io.Reader, sha256 *[]byte) (subscribe.Snapshot, error) {
	published, err := k.storeUnlessStuck(ctx, a, &upload{tasks: k.Tasks, body: body, sha256: sha256})
	if err != nil {
		return subscribe.Snapshot{}, err
	}
	told := k.readers(published)
	told.Proof = history.Lineage{Epoch: k.Log.Epoch(), Branch: published.Branch}.ProofText(published.Proof)
	return told, k.explain(k.propose(ctx, published), published.Snapshot)
}

// store checks a client's snapshot, and writes it to this core's disk.
func (k *Keeper) store(ctx context.Context, a Heading, u *upload) (metadata.Snapshot, error) {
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
