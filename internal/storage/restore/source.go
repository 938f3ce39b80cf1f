package restore

import (
	"context"
	"io"
	"iter"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// Source is a log from which cores can be restored: an archive, a backup or a data folder.
type Source struct {
	// Report is what it says of itself. Its holes are not known until it is read.
	Report store.Report

	name string
	// spans has the logs that were set aside, and then the log.
	spans       []store.Span
	legacy      metadata.Snapshot
	checkpoints []checkpoint
	// votes are those after its last decided block, by rising slot.
	votes []store.Vote
	// lacksNote is for a backup that was not finished, or whose note is damaged.
	lacksNote bool
	reader
}

// reader reads one kind of Source.
type reader interface {
	// blocks yields those after a point, and lends their bodies. It ends with a *hole at one that is lost.
	blocks(ctx context.Context, after archive.Point) iter.Seq2[stream.Block, error]
	snapshot(ctx context.Context, s stream.Snapshot) (io.ReadCloser, error)
	// Close frees its files.
	Close()
}

type checkpoint struct {
	archive.Point
	read func(context.Context) (record.Rebase, error)
}

// hole says that blocks are lost, up to a point.
type hole struct {
	end   archive.Point
	cause error
}

func (h *hole) Error() string { return h.cause.Error() }

func (s *Source) span() store.Span { return s.spans[len(s.spans)-1] }

// proven returns the end of the blocks that are known to be decided. Any later ones were made of accepts.
func (s *Source) proven() archive.Point { return endOf(s.Report.Last) }

func endOf(h stream.Header) archive.Point {
	return archive.Point{Block: h.Number, NextIndex: h.NextIndex(), Time: h.Time}
}

// startOf returns the point before a block. It has no time.
func startOf(h stream.Header) archive.Point {
	return archive.Point{Block: h.Number - 1, NextIndex: h.FirstIndex}
}

// following returns the Number and FirstIndex of the block after a point.
func following(p archive.Point) stream.Header {
	return stream.Header{Number: p.Block + 1, FirstIndex: p.NextIndex}
}

func earlier(a, b archive.Point) archive.Point {
	if b.Block < a.Block {
		return b
	}
	return a
}

func later(a, b archive.Point) archive.Point {
	if b.Block > a.Block {
		return b
	}
	return a
}

// isLost tells what a source has lost from a failure to reach it.
func isLost(err error) bool {
	return archive.IsLoss(err) || store.IsLoss(err)
}
