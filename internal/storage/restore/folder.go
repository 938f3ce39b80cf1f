package restore

import (
	"context"
	"errors"
	"io"
	"iter"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// OpenFolder opens a core's data folder, or a backup of formats 1 to 4.
func OpenFolder(fs vfs.FS, dir string, options store.ViewOptions) (*Source, error) {
	view, err := store.OpenView(fs, dir, options)
	if err != nil {
		return nil, err
	}
	s := &Source{
		Report: view.Report(), name: dir, spans: view.Spans, legacy: view.Legacy, votes: view.Votes, reader: folderReader{view},
	}
	for _, h := range view.CheckpointHeaders() {
		read := func(context.Context) (record.Rebase, error) { return view.ReadCheckpoint(h.Number) }
		s.checkpoints = append(s.checkpoints, checkpoint{endOf(h), read})
	}
	return s, nil
}

type folderReader struct{ *store.View }

func (f folderReader) blocks(ctx context.Context, after archive.Point) iter.Seq2[stream.Block, error] {
	return func(yield func(stream.Block, error) bool) {
		for n := after.Block + 1; n <= f.Last().Number; n++ {
			block, err := f.ReadBlock(n)
			if damage, ok := errors.AsType[*store.DamageError](err); ok {
				err = &hole{archive.Point{Block: damage.Hole.Next - 1, NextIndex: damage.Hole.Indexes.Next}, damage.Cause}
			}
			err = errors.Join(ctx.Err(), err)
			if !yield(block, err) || err != nil {
				return
			}
		}
	}
}

func (f folderReader) snapshot(_ context.Context, s stream.Snapshot) (io.ReadCloser, error) {
	return io.NopCloser(&snapshotReader{view: f.View, snapshot: s}), nil
}

type snapshotReader struct {
	view     *store.View
	snapshot stream.Snapshot
	place    int
	unread   []byte
}

func (r *snapshotReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.place == r.snapshot.Chunks() {
			return 0, io.EOF
		}
		chunk, err := r.view.ReadChunk(r.snapshot, r.place)
		if err != nil {
			return 0, err
		}
		r.unread, r.place = chunk, r.place+1
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
