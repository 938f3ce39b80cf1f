package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// OpenArchive opens a history in an archive, which may be a backup.
func OpenArchive(ctx context.Context, objects archive.Store, h *archive.History) (*Source, error) {
	last, err := lastHeader(ctx, h)
	if err != nil {
		return nil, err
	}
	s := &Source{
		Report: store.Report{
			Identity: store.Identity{Cluster: h.Cluster, Cores: h.Cores},
			Oldest:   following(h.Oldest), Last: last, End: last, Whole: true, Lost: h.Doubt,
		},
		name: objects.String(), reader: archiveReader{h},
		spans: []store.Span{{First: following(h.First), Oldest: following(h.Oldest), Last: last}},
	}
	if len(h.Authority) == 0 {
		if err := s.takeNote(ctx, objects); err != nil {
			return nil, err
		}
	}
	s.Report.Bootstrap = h.Bootstrap
	names, err := h.Checkpoints(ctx)
	for _, name := range names {
		read := func(ctx context.Context) (record.Rebase, error) { return h.Checkpoint(ctx, name) }
		s.checkpoints = append(s.checkpoints, checkpoint{name.Point, read})
	}
	return s, err
}

// lastHeader stands in for one that is lost, with the branch of a block that is not, and lies close before it.
func lastHeader(ctx context.Context, h *archive.History) (stream.Header, error) {
	var good stream.Header
	for back := uint64(0); good.Number == 0 && h.First.Block+back <= h.End.Block; back = 2*back + 1 {
		var err error
		good, err = h.Header(ctx, h.End.Block-back)
		if err != nil && !isLost(err) {
			return good, err
		}
	}
	if good.Number == h.End.Block {
		return good, nil
	}
	return stream.Header{Number: h.End.Block, FirstIndex: h.End.NextIndex, Time: h.End.Time, Branch: good.Branch}, nil
}

// takeNote is for an archive that no core has signed, since only a backup makes one.
func (s *Source) takeNote(ctx context.Context, objects archive.Store) error {
	s.Report.Backup, s.Report.Bounded = true, true
	n, err := readNote(ctx, objects)
	s.lacksNote = err != nil
	switch {
	case err == nil:
		s.Report, s.spans, s.legacy, s.votes = n.report(), n.spans(), n.Legacy, n.Votes
		return nil
	case errors.Is(err, fs.ErrNotExist):
		s.Report.Lost = fmt.Errorf("the backup lacks the file %s, so it was not finished, or not copied whole", store.BackupNote)
	case isLost(err):
		s.Report.Lost = err
	default:
		return err
	}
	return nil
}

// IsBackup reports whether an archive was made from a data folder.
func IsBackup(ctx context.Context, objects archive.Store) bool {
	h, err := archive.OpenHistory(ctx, objects, 0, nil)
	return err == nil && len(h.Authority) == 0
}

func (s *Source) lostEnd(h *archive.History) error {
	if s.Report.Lost == nil && h.End.Block < s.span().Last.Number {
		return errShort
	}
	return s.Report.Lost
}

// VerifyBackup reads all of a backup that is an archive. It tells progress, which may be nil, how far it is.
func VerifyBackup(
	ctx context.Context, objects archive.Store, progress func(done, end archive.Point),
) (store.Report, error) {
	a, err := archive.Open(ctx, objects)
	if err != nil {
		return store.Report{}, err
	}
	h, err := a.History(ctx, 0)
	if err != nil {
		return store.Report{}, err
	}
	s, err := OpenArchive(ctx, objects, h)
	if err != nil {
		return store.Report{}, err
	}
	found, err := a.Verify(ctx, progress)
	if err != nil {
		return store.Report{}, err
	}
	r, span := s.Report, s.span()
	for _, epoch := range found.Epochs {
		r.Bytes += epoch.Bytes
		for _, gap := range epoch.Accepted {
			if gap.End.Block >= span.First.Number { // Any other follows a log that was set aside.
				addHole(&r, later(gap.After, startOf(span.First)), &hole{gap.End, errors.New("it was so in the original")})
			}
		}
		for _, named := range r.Snapshots {
			if !slices.Contains(epoch.Snapshots, named.Snapshot) {
				lacks := fmt.Errorf("the backup is %w: it lacks the snapshot at index %d", store.ErrDamaged, named.Index)
				r.BadSnapshot = cmp.Or(r.BadSnapshot, lacks)
			}
		}
	}
	r.Lost = s.lostEnd(h)
	if found.Err() != nil {
		return r, fmt.Errorf("the backup is %w: %w", store.ErrDamaged, found.Err())
	}
	return r, nil
}

func addHole(r *store.Report, after archive.Point, h *hole) {
	r.AddHole(record.HoleBetween(following(after), following(h.end)), func(uint64) error { return h.cause })
}

type archiveReader struct{ history *archive.History }

func (a archiveReader) blocks(ctx context.Context, after archive.Point) iter.Seq2[stream.Block, error] {
	return func(yield func(stream.Block, error) bool) {
		for block, err := range a.history.Blocks(ctx, after) {
			if isLost(err) {
				end, pastErr := a.history.Past(ctx, after)
				err = cmp.Or[error](pastErr, &hole{end, err})
			}
			if !yield(block, err) {
				return
			}
			after = endOf(block.Header)
		}
	}
}

func (a archiveReader) snapshot(ctx context.Context, s stream.Snapshot) (io.ReadCloser, error) {
	return a.history.Snapshot(ctx, s)
}

func (archiveReader) Close() {}
