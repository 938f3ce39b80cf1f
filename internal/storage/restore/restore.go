package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// Restore drafts a core's log, in a folder that holds none. The authority founds a new epoch
// with cores that were given equal sources and limits.
type Restore struct {
	From []*Source
	// Cluster is the one that the sources must be of. It need not be that of ID.
	Cluster string
	Until   Until
	FS      vfs.FS
	Dir     string
	ID      store.Identity
	Consent Consent
	// Limits are those of the cores that wrote the log, if not the default ones.
	Limits sequencer.Limits
	// Replayed and Progress, unless nil, are told how far it has read to find the end, and how far it has copied.
	Replayed, Progress func(done, end archive.Point)
}

// Run returns a report on the new log, whose Last and losses are those of the sources. If it fails, it leaves no file.
func (r Restore) Run(ctx context.Context) (store.Report, error) {
	for _, s := range r.From {
		if cluster := s.Report.Identity.Cluster; cluster != r.Cluster {
			return store.Report{}, fmt.Errorf("%s: %w: it belongs to cluster %q, not %q", s.name, store.ErrIdentity, cluster, r.Cluster)
		}
		if s.Report.Bootstrap.Stage != record.Founded {
			return store.Report{}, fmt.Errorf("%s: %w", s.name, store.ErrUnfounded)
		}
	}
	draft, err := store.NewDraft(r.FS, r.Dir, r.ID, r.Limits)
	if err != nil {
		return store.Report{}, err
	}
	report, err := (&job{Restore: r, draft: draft}).run(ctx)
	return report, errors.Join(err, draft.Close())
}

// job is a Restore under way.
type job struct {
	Restore
	line
	ending
	draft *store.Draft
	// lost has the holes.
	lost store.Report
}

func (j *job) run(ctx context.Context) (_ store.Report, err error) {
	j.line, err = joinAcrossGaps(ctx, j.From, j.Limits)
	if err != nil {
		return store.Report{}, err
	}
	j.ending, err = j.telling(j.Replayed).findEnding(ctx, j.Until, j.Limits)
	if err != nil {
		return store.Report{}, err
	}
	for _, step := range []func(context.Context) error{j.copyAside, j.copyLog, j.copySnapshots} {
		if err := step(ctx); err != nil {
			return store.Report{}, err
		}
	}
	parent := j.parts[0].Report.Bootstrap
	report, err := j.draft.End(j.last, parent.Epoch.Restored(j.shared().NextIndex), parent.ClientLeadBackIn(j.last.Format), j.legacy())
	if err != nil {
		return store.Report{}, err
	}
	j.describe(ctx, &report)
	if j.proven.Block < j.last.Number {
		if err := j.doubtRivals(ctx, &report); err != nil {
			return store.Report{}, err
		}
	}
	if err := j.Consent.ask(report); err != nil {
		return store.Report{}, err
	}
	return report, j.draft.Finish()
}

// shared returns the end of what the new epoch is known to have in common with the old.
func (j *job) shared() archive.Point { return earlier(endOf(j.last), j.proven) }

// legacy returns the snapshot of format 2, if it counts at the end.
func (j *job) legacy() metadata.Snapshot {
	for _, p := range j.parts {
		if j.metadata.Inherited < p.legacy.Index && p.legacy.Index < j.last.NextIndex() {
			return p.legacy
		}
	}
	return metadata.Snapshot{}
}

// copyAside copies the logs that were set aside, unless a trim has passed them or another source has filled the gap.
func (j *job) copyAside(ctx context.Context) error {
	var copied archive.Point
	for _, p := range j.parts {
		for _, span := range p.spans[:len(p.spans)-1] {
			aside := partOf(p.Source, span)
			aside.first, aside.end = later(aside.first, copied), earlier(aside.end, j.first)
			if aside.end.Block <= aside.first.Block || aside.end.NextIndex <= j.metadata.DeletedBefore() {
				continue
			}
			if err := j.draft.Begin(following(aside.first), following(aside.first)); err != nil {
				return err
			}
			if err := j.copyBlocks(ctx, line{parts: []part{aside}, end: aside.end}, aside.first); err != nil {
				return err
			}
			copied = aside.end
		}
	}
	return nil
}

// copyLog begins at the last checkpoint before the trim point, since an archive may hold far more than a core can.
func (j *job) copyLog(ctx context.Context) error {
	log := j.within(j.line)
	oldest := earlier(j.shared(), j.oldest)
	for _, c := range slices.Backward(log.checkpoints) {
		trimmed := c.Block <= oldest.Block || (c.NextIndex <= j.metadata.DeletedBefore() && c.Block <= j.shared().Block)
		if !trimmed {
			continue
		}
		_, err := c.read(ctx)
		if err == nil {
			log.first = c.Point
			break
		}
		if !isLost(err) {
			return err
		}
	}
	if err := j.draft.Begin(following(log.first), following(later(oldest, log.first))); err != nil {
		return err
	}
	return j.copyBlocks(ctx, log, log.first)
}

// copyBlocks copies a line from a point on, with its checkpoints.
func (j *job) copyBlocks(ctx context.Context, l line, at archive.Point) error {
	checkpoints := slices.DeleteFunc(slices.Clone(l.checkpoints), func(c checkpoint) bool { return c.Block < at.Block })
	reach := func(end archive.Point) error {
		at = end
		for ; len(checkpoints) > 0 && checkpoints[0].Block <= at.Block; checkpoints = checkpoints[1:] {
			if err := j.copyCheckpoint(ctx, checkpoints[0]); err != nil {
				return err
			}
		}
		return nil
	}
	if err := reach(at); err != nil {
		return err
	}
	for block, err := range l.telling(j.Progress).blocks(ctx, at) {
		var end archive.Point
		if lost, ok := errors.AsType[*hole](err); ok {
			addHole(&j.lost, at, lost)
			end, err = lost.end, nil
		} else if err == nil {
			end, err = j.copyBlock(block)
		}
		if err == nil {
			err = reach(end)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (j *job) copyBlock(block stream.Block) (end archive.Point, _ error) {
	if block.Number == j.shortened.Number {
		block = j.shortened
	}
	block.Body = bytes.Clone(block.Body)
	return endOf(block.Header), j.draft.Append(block)
}

// copyCheckpoint does without one that is lost: the ending has one that is good.
func (j *job) copyCheckpoint(ctx context.Context, c checkpoint) error {
	read, err := c.read(ctx)
	switch {
	case isLost(err):
		return nil
	case err != nil:
		return err
	default:
		return j.draft.AddCheckpoint(read)
	}
}

// copySnapshots copies those that count at the end. The report tells of any that no source has.
func (j *job) copySnapshots(ctx context.Context) error {
	wanted := j.metadata.Snapshots()
	if legacy := j.legacy(); legacy.Index > 0 {
		wanted = append(wanted, legacy)
	}
	for _, s := range wanted {
		if err := j.copySnapshot(ctx, s.Snapshot); err != nil {
			return err
		}
	}
	return nil
}

func (j *job) copySnapshot(ctx context.Context, s stream.Snapshot) error {
	for _, p := range j.parts {
		content, err := p.snapshot(ctx, s)
		if err == nil {
			err = errors.Join(j.draft.AddSnapshot(s, content), content.Close())
		}
		if !isLost(err) {
			return err
		}
	}
	return nil
}

// describe adds to the new log's report what only the sources know.
func (j *job) describe(ctx context.Context, r *store.Report) {
	from := j.parts[0].Report
	r.BadSnapshot = j.explainReplaced(ctx, r.BadSnapshot)
	r.Expired = j.checkExpired(r.Oldest.FirstIndex)
	r.Holes, r.Damaged, r.DamagedBlocks = j.lost.Holes, j.lost.Damaged, j.lost.DamagedBlocks
	if j.stoppedBy != nil {
		addHole(r, endOf(j.last), j.stoppedBy)
	}
	if j.stoppedBy != nil || j.proven.Block < j.last.Number {
		r.Last = from.Last
	}
	if j.stoppedBy == nil && endOf(j.last) != j.end {
		if j.legacy().Index == 0 {
			r.BadSnapshot = errors.Join(r.BadSnapshot, j.checkUndone(j.metadata, r.Oldest.FirstIndex))
		}
		return // It was to end sooner than the sources do, so their ends do not matter.
	}
	r.Torn, r.Whole = from.Torn, from.Whole
	r.Version, r.Backup, r.Bounded, r.Current = from.Version, from.Backup, from.Bounded, from.Current
	if len(j.parts) == 1 {
		r.BadSnapshot = cmp.Or(r.BadSnapshot, from.BadSnapshot)
	}
	j.doubtEnd(r)
}

// doubtEnd is for a log that ends where its sources do. Nobody knows how far a source went whose end is lost,
// so no other source makes up for that.
func (j *job) doubtEnd(r *store.Report) {
	for _, p := range j.parts {
		from := p.Report
		if from.Lost != nil {
			r.Lost = errors.Join(r.Lost, fmt.Errorf("%s: %w", p.name, from.Lost))
		}
		if from.Doubt != nil {
			r.Doubt = errors.Join(r.Doubt, fmt.Errorf("%s: %w", p.name, from.Doubt))
		}
		mayHaveMore := from.Last.Number >= j.proven.Block || p.votedAfter(j.last.LastSlot)
		if j.stoppedBy == nil && from.End.Number < from.Last.Number && !from.Current && mayHaveMore {
			r.Lost = cmp.Or(r.Lost, fmt.Errorf("the last votes in %s follow a damaged block, and were not used", p.name))
		}
	}
	if j.Until.Time > j.end.Time+1 {
		r.Doubt = errors.Join(r.Doubt, fmt.Errorf("the log is to end before %v, and no source goes past %v",
			j.Until, Until{Time: j.end.Time}))
	}
}
