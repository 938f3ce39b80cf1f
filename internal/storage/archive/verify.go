package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"

	"tidewater.example/tidewater/internal/stream"
)

// Report is what Verify has found.
type Report struct {
	// Epochs has those whose manifests are good, oldest first.
	Epochs []EpochReport
	// Problems has a *DamageError for each object that is damaged or missing, and a *GapError for each hole.
	Problems []error
}

// EpochReport describes the objects of one format or restore.
type EpochReport struct {
	Manifest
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
	// spoiled has the runs that cannot be read.
	spoiled []step
}

// Verify reads every object, and changes nothing. Its error is the store's: those of the objects are in the Report.
// It tells progress, which may be nil, how far it is in each line.
func (a *Archive) Verify(ctx context.Context, progress func(done, end Point)) (Report, error) {
	v := verifier{progress: progress, budget: math.MaxInt64}
	for _, folder := range a.epochs {
		e, err := a.openEpoch(ctx, folder)
		if err == nil {
			err = v.checkEpoch(ctx, e)
		}
		if err := v.note(err); err != nil {
			return v.Report, err
		}
	}
	_, err := a.Revocations(ctx)
	_, idErr := readID(ctx, a.store)
	err = errors.Join(v.note(err), v.note(missed(idName, idErr)))
	return v.Report, err
}

// note takes an error that is a problem of the archive's, and returns any other.
func (v *verifier) note(err error) error {
	if isA[*DamageError](err) || isA[*GapError](err) {
		v.Problems = append(v.Problems, err)
		return nil
	}
	return err
}

func (v *verifier) checkEpoch(ctx context.Context, e *epoch) error {
	if len(v.Epochs) > 0 && !bytes.Equal(v.Epochs[0].Authority, e.Authority) {
		return &DamageError{e.manifest(), errors.New("it is of another cluster than the epochs before it")}
	}
	report := EpochReport{Manifest: e.Manifest}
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
	_, err = e.readEnd(ctx)
	for _, name := range e.manifests() {
		_, copyErr := readManifestCopy(ctx, e.store, e.epochFolder, name)
		err = cmp.Or(err, copyErr)
	}
	if e.begins == (start{}) && lines[0].End.Block == 0 { // A writer has only just begun it.
		err = nil
	}
	err = errors.Join(v.note(err), v.checkCheckpoints(ctx, e, &report), v.checkSnapshots(ctx, e, &report))
	v.Epochs = append(v.Epochs, report)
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
			if f.run.signer != "" && !slices.Contains(report.Signers, f.run.signer) {
				report.Signers = append(report.Signers, f.run.signer)
			}
		case gap != nil && gap.Accepted:
			report.Accepted = append(report.Accepted, gap.Gap)
		case f.part.hasExpired(ctx, f.End):
		case v.note(err) != nil:
			return f.After, err
		case !f.isHole() && f.err != nil:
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

// hasExpired reports whether a retention has passed a point since the epoch was loaded.
func (e *epoch) hasExpired(ctx context.Context, at Point) bool {
	now, err := loadEpoch(ctx, e.store, e.Manifest)
	return err == nil && now.begins != e.begins && now.begins.first.Block >= at.Block
}

// noteKept is note for an object with a receipt. If both are gone by now, the retention has taken them.
func (v *verifier) noteKept(ctx context.Context, store Store, name string, err error) error {
	if damage, is := errors.AsType[*DamageError](err); is && errors.Is(damage.Cause, errMissing) &&
		isGone(ctx, store, name+receiptSuffix) {
		return nil
	}
	return v.note(err)
}

func isGone(ctx context.Context, store Store, name string) bool {
	_, err := get(ctx, store, name, nil)
	return errors.Is(err, fs.ErrNotExist)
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
		content, err := openSnapshot(ctx, e.store, e.epochFolder, s)
		if err == nil {
			_, err = io.Copy(io.Discard, content)
			err = errors.Join(err, content.Close())
		}
		if err == nil {
			report.Snapshots = append(report.Snapshots, s)
		}
		if err := v.noteKept(ctx, e.store, e.snapshot(s), missed(e.snapshot(s), err)); err != nil {
			return err
		}
	}
	return err
}
