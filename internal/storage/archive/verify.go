package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"tidewater.example/tidewater/internal/stream"
)

// Report is what Verify has found.
type Report struct {
	// Epochs has those whose manifests are good, oldest first.
	Epochs []EpochReport
	// Problems has a *DamageError for each object that is damaged or missing, and a *GapError for each hole.
	// If there are none, it has whatever else a restore would lack.
	Problems []error
	// Doubts says what may be missing, although a sound archive can look the same.
	Doubts []string
}

// EpochReport describes the objects of one format or restore.
type EpochReport struct {
	Manifest
	// RestoredFrom is the epoch by which readers knew the history that was restored.
	RestoredFrom uint64
	// Lines has the epoch's history, and then each stretch that a blackout has undone.
	Lines []Line
	// Signers are the cores that signed its runs.
	Signers     []string
	Checkpoints []CheckpointName
	Snapshots   []stream.Snapshot
	// Accepted are the gaps that an operator has given up.
	Accepted []Gap
	// Bytes is the size of its blocks' bodies.
	Bytes int64
}

// Line is a stretch of blocks, and the epoch by which readers know the last.
type Line struct {
	Gap
	Epoch uint64
}

// Err returns nil if all is well.
func (r Report) Err() error {
	if len(r.Problems) < 2 {
		return errors.Join(r.Problems...)
	}
	return fmt.Errorf("%w; and %d more problems", r.Problems[0], len(r.Problems)-1)
}

// verifier is a Verify under way.
type verifier struct {
	Report
	progress func(done, end Point)
	// budget is how many more bytes it may read.
	budget int64
	// spoiled has the runs that cannot be read, and holes those that are missing.
	spoiled, holes []step
}

// Verify reads every object, and changes nothing. Its error is the store's: those of the objects are in the Report.
// It tells progress, which may be nil, how far it is in each line.
func (a *Archive) Verify(ctx context.Context, progress func(done, end Point)) (Report, error) {
	v := verifier{progress: progress, budget: math.MaxInt64}
	for _, folder := range a.epochs {
		if err := errors.Join(v.checkWitnesses(ctx, a, folder), v.checkFolder(ctx, a, folder)); err != nil {
			return v.Report, err
		}
	}
	_, err := a.Revocations(ctx)
	_, idErr := readID(ctx, a.store)
	err = errors.Join(v.note(err), v.note(missed(idName, idErr)))
	// A backup is not signed. It may be of a damaged log, and has a note of what it must hold.
	if err == nil && len(v.Problems) == 0 && len(v.Epochs) > 0 && len(v.Epochs[0].Authority) > 0 {
		err = v.note(v.rehearse(ctx, a.store))
	}
	return v.Report, err
}

// checkFolder says nothing of an epoch that the retention removes meanwhile.
func (v *verifier) checkFolder(ctx context.Context, a *Archive, folder epochFolder) error {
	before := v.Report
	e, err := a.openEpoch(ctx, folder)
	if err == nil {
		err = v.checkEpoch(ctx, e)
	}
	if err := v.note(err); err != nil || len(v.Problems) == len(before.Problems) {
		return err
	}
	now, err := Open(ctx, a.store)
	if err == nil && !slices.Contains(now.epochs, folder) {
		v.Report = before
	}
	return err
}

// note takes an error that tells of the archive's objects, and returns any other.
func (v *verifier) note(err error) error {
	switch {
	case IsLoss(err):
		v.Problems = append(v.Problems, err)
	case !isA[*ExpiredError](err):
		return err
	}
	return nil
}

func (v *verifier) checkEpoch(ctx context.Context, e *epoch) error {
	if len(v.Epochs) > 0 && !bytes.Equal(v.Epochs[0].Authority, e.Authority) {
		return &DamageError{e.manifest(), errors.New("it is of another cluster than the epochs before it")}
	}
	report := EpochReport{Manifest: e.Manifest, RestoredFrom: e.Bootstrap.Epoch.Parent}
	isRestored := func(l Line) bool { return l.Epoch == e.Bootstrap.Opener.Branch.Number }
	if slices.ContainsFunc(v.Epochs, func(r EpochReport) bool { return slices.ContainsFunc(r.Lines, isRestored) }) {
		report.RestoredFrom = max(report.RestoredFrom, e.Bootstrap.Opener.Branch.Number)
	}
	lines, err := e.lines(ctx)
	if err != nil {
		return err
	}
	for _, h := range lines {
		number := max(e.Epoch, h.parts[len(h.parts)-1].of.number)
		report.Lines = append(report.Lines, Line{Gap{h.Oldest, h.End}, number})
		if _, err := v.checkRuns(ctx, h, h.First, &report); err != nil {
			return err
		}
	}
	err = errors.Join(v.note(lines[0].Doubt), v.checkManifests(ctx, e, lines[0]),
		v.checkCheckpoints(ctx, e, &report), v.checkSnapshots(ctx, e, &report))
	v.Epochs = append(v.Epochs, report)
	return err
}

func (v *verifier) checkManifests(ctx context.Context, e *epoch, h *History) (err error) {
	for _, name := range e.manifests() {
		_, copyErr := readManifestCopy(ctx, e.store, e.epochFolder, name)
		if h.End.Block > h.First.Block {
			err = errors.Join(err, v.note(copyErr))
		} else { // A writer may be beginning the epoch, or removing it.
			err = errors.Join(err, v.noteKept(ctx, e.store, e.String(), copyErr))
		}
	}
	return err
}

// lines returns the epoch's history, and then what each branch has beyond its part in that.
func (e *epoch) lines(ctx context.Context) ([]*History, error) {
	main, err := e.latest(ctx, e.forks[len(e.forks)-1])
	if err != nil {
		return nil, err
	}
	lines := []*History{main}
	for _, branch := range e.forks[:len(e.forks)-1] {
		var after Point
		if i := slices.IndexFunc(main.parts, func(p part) bool { return p.of == branch }); i >= 0 {
			after = main.parts[i].end
		}
		_, first, firstErr := e.runsAround(ctx, branch, blockTarget(after.Block+1))
		last, err := e.lastRun(ctx, branch)
		if err := errors.Join(firstErr, err); err != nil {
			return nil, err
		}
		after = later(first.before(), after)
		if last.end.Block > after.Block {
			undone := []part{{e, branch, after, last.end}}
			lines = append(lines, &History{Manifest: e.Manifest, First: after, Oldest: after, End: last.end, parts: undone})
		}
	}
	return lines, nil
}

// leastObjectBytes is what each object costs of a budget, apart from its content.
const leastObjectBytes = 64 << 10

// checkRuns checks those after a point, and returns how far the budget took it.
func (v *verifier) checkRuns(ctx context.Context, h *History, after Point, report *EpochReport) (Point, error) {
	var last stream.Header
	for f := range fetch(ctx, h.steps(ctx, after)) {
		err := f.follows(last)
		gap, _ := errors.AsType[*GapError](err)
		switch {
		case err == nil:
			for _, block := range f.blocks() {
				last = block.Header
				report.Bytes += int64(len(block.Body))
				v.budget -= int64(len(block.Body))
			}
			if signer := f.run.signer.Name; signer != "" && !slices.Contains(report.Signers, signer) {
				report.Signers = append(report.Signers, signer)
			}
		case gap != nil && gap.Accepted:
			if rest := f.part.withoutStandIns(ctx, gap.Gap); rest.After.Block < rest.End.Block {
				report.Accepted = append(report.Accepted, rest)
			}
		case v.note(err) != nil:
			return f.After, err
		case f.isHole() && IsLoss(f.err):
			v.holes = append(v.holes, f.step)
		case IsLoss(f.err):
			v.spoiled = append(v.spoiled, f.step)
		}
		if v.progress != nil {
			v.progress(f.End, h.End)
		}
		v.budget -= leastObjectBytes
		if v.budget <= 0 {
			return f.End, nil
		}
	}
	return h.End, nil
}

// noteKept is note for an object with a receipt. If both are gone by now, the retention has taken them.
func (v *verifier) noteKept(ctx context.Context, store Store, name string, err error) error {
	if isMissing(err) {
		if expected, err := has(ctx, store, name+receiptSuffix); !expected {
			return err
		}
	}
	return v.note(err)
}

func (v *verifier) checkCheckpoints(ctx context.Context, e *epoch, report *EpochReport) error {
	names, err := listWithReceipts(ctx, e.store, e.checkpoints(), e.parseCheckpoint)
	for _, name := range names {
		if v.budget <= 0 {
			break
		}
		checkpoint, err := e.readCheckpoint(ctx, name)
		v.budget -= leastObjectBytes + int64(len(checkpoint.Table))
		if err == nil {
			report.Checkpoints = append(report.Checkpoints, name)
		}
		if err := v.noteKept(ctx, e.store, name.String(), err); err != nil {
			return err
		}
	}
	return err
}

func (v *verifier) checkSnapshots(ctx context.Context, e *epoch, report *EpochReport) error {
	snapshots, err := listWithReceipts(ctx, e.store, e.snapshots(), parseSnapshot)
	for _, s := range snapshots {
		if v.budget < s.Size {
			continue
		}
		v.budget -= leastObjectBytes + s.Size
		err := checkSnapshot(ctx, e.store, e.epochFolder, s)
		if err == nil {
			report.Snapshots = append(report.Snapshots, s)
		}
		if err := v.noteKept(ctx, e.store, e.snapshot(s), missed(e.snapshot(s), err)); err != nil {
			return err
		}
	}
	return err
}
