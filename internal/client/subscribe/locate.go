package subscribe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

// Locate returns the index of the first command whose time is not before since, or else end. All before end must
// exist. It bisects by reading blocks, so it trusts a source no further than a subscription does.
func Locate(ctx context.Context, source Source, since time.Time, end uint64) (uint64, error) {
	index, err := bisect(since, end, func(index uint64) (stream.Signed, error) { return HeadAt(ctx, source, Position{Index: index}) })
	if isGone(err) && goesOnAt(err) >= end { // Only an empty block can show that they were all earlier.
		if tip, failure := firstHead(ctx, source, Position{Index: end}, anyBlock); failure == nil && tip.Time.UTC().Before(since) {
			return end, nil
		}
	}
	return index, err
}

var errUndoneNode = errors.New("tidewater: a node is still in a history that was undone; try again")

// LocateIn is Locate in the history of a position, for a source whose nodes may be in others.
func LocateIn(ctx context.Context, source Source, since time.Time, end Position) (Position, error) {
	tip, err := firstHead(ctx, source, end, anyBlock)
	if err != nil {
		return Position{}, err
	}
	if tip.Time.UTC().Before(since) {
		return end, nil
	}
	lineage := history.Of(&tip)
	index, err := bisect(since, end.Index, func(index uint64) (stream.Signed, error) {
		head, err := HeadAt(ctx, source, lineage.Position(index))
		if own := lineage.Position(head.NextIndex()).Epoch; err == nil && own != 0 && own != head.EpochNumber() {
			err = errUndoneNode
		}
		return head, err
	})
	if err != nil {
		return Position{}, err
	}
	at := lineage.Position(index)
	if at.Epoch != 0 { // A proof needs its epoch.
		at.Proof = lineage.ProofAt(index, tip.Format)
	}
	return at, nil
}

func bisect(since time.Time, end uint64, probe func(index uint64) (stream.Signed, error)) (uint64, error) {
	// All before low are earlier, unless gone says why that cannot be known. None from high on is, unless it is
	// among the commands there that are lost.
	var gone, lost error
	low, high := uint64(1), end
	for low < high {
		middle := low + (high-low)/2
		h, err := probe(middle)
		var hole error
		for next := middle; isA[*LostError](err) && goesOnAt(err) > next; {
			hole, next, err = cmp.Or(hole, err), goesOnAt(err), nil
			if next < high {
				h, err = probe(next)
			}
		}
		trimmed, isTrimmed := errors.AsType[*TrimmedError](err)
		switch {
		case isTrimmed && trimmed.Oldest > low:
			trimmed.Index = low // the first that may be wanted
			low, gone = trimmed.Oldest, trimmed
		case err != nil:
			return 0, err
		case h.Count > 0 && h.Time.UTC().Before(since):
			low, gone = h.NextIndex(), nil
		case hole != nil:
			high, lost = middle, hole
		default:
			high, lost = h.FirstIndex, nil
		}
	}
	if err := cmp.Or(gone, lost); err != nil {
		return 0, fmt.Errorf("commands since that time may be gone: %w", err)
	}
	return low, nil
}
