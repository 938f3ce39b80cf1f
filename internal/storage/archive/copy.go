package archive

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/internal/stream"
)

// compressAhead is how many runs may be compressed, or wait, while one is being stored.
const compressAhead = 2

// compressed is a run that is ready to be stored.
type compressed struct {
	name           runName
	previous, last stream.Header
	object         []byte
	err            error
}

func (s *session) compress(signed Signed) compressed {
	r, err := s.decodeRun(signed)
	if err != nil {
		return compressed{err: fmt.Errorf("a run as it came from the log: %w", err)}
	}
	if err := r.last().Format.Check(); err != nil {
		return compressed{err: &RefusedError{err}}
	}
	return compressed{name: r.name(), previous: r.previous, last: r.last(), object: signed.wrapped(r.last().Format)}
}

// transfer has keep take the runs after a point, in order. Those that came whole are kept even if the
// source then fails.
func (s *session) transfer(ctx context.Context, after Point, lastBlock uint64, keep func(compressed) error) error {
	group, reading := errgroup.WithContext(ctx)
	queue := make(chan chan compressed, compressAhead)
	group.Go(func() error {
		for ready := range queue {
			p := <-ready
			if p.err == nil {
				p.err = keep(p)
			}
			if p.err != nil {
				return p.err
			}
		}
		return nil
	})
	err := s.Source.Runs(reading, Range{s.Epoch, after.Block + 1, lastBlock}, func(signed Signed, _ uint64) error {
		ready := make(chan compressed, 1)
		select {
		case queue <- ready:
			go func() { ready <- s.compress(signed) }()
			return nil
		case <-reading.Done():
			return reading.Err()
		}
	})
	close(queue)
	if err := group.Wait(); err != nil {
		return err
	}
	return err
}

// copyBlocks stores those after a point, whose header is last or unknown. It tells moved of each advance, and
// goes on after what the source lacks if skip lets it.
func (s *session) copyBlocks(ctx context.Context, at Point, last stream.Header, end Point,
	moved func(stream.Header), skip func(Gap, *LackError) error,
) error {
	for at.Block < end.Block {
		err := s.transfer(ctx, at, end.Block, func(p compressed) error {
			if err := checkSequel(at, last, p); err != nil {
				return err
			}
			if err := s.markIfOutdated(ctx, ""); err != nil {
				return err
			}
			if err := put(ctx, s.store, s.run(branchOf(p.last), p.name), p.object); err != nil {
				return fmt.Errorf("cannot store %v in %s: %w", Gap{at, p.name.end}, s.store, err)
			}
			if err := s.checkID(ctx); err != nil {
				return err
			}
			at, last = p.name.end, p.last
			s.stored.Store(true)
			moved(last)
			return nil
		})
		lack, lacks := errors.AsType[*LackError](err)
		if !lacks {
			return err
		}
		if err := skip(Gap{at, earlier(lack.End, end)}, lack); err != nil {
			return err
		}
		at = lack.End
	}
	return nil
}

// checkSequel returns an error unless a run goes on from a point.
func checkSequel(at Point, last stream.Header, p compressed) error {
	switch {
	case p.name.firstBlock == at.Block+1 && p.name.firstIndex == at.NextIndex && !differ(last, p.previous):
		return nil
	case differ(last, p.previous) && last.Branch == p.previous.Branch:
		return refuse("the log has another block %d than the archive has, under the same epoch; make a new archive", at.Block)
	default:
		return fmt.Errorf("the log no longer goes on from the archive's block %d", at.Block)
	}
}

// extend adds the blocks after the archive's end, up to one.
func (s *session) extend(ctx context.Context, lastBlock uint64) error {
	moved := func(last stream.Header) {
		s.mu.Lock()
		s.last, s.tip, s.in = last, pointOf(last), branchOf(last)
		s.mu.Unlock()
		if s.Progress != nil {
			s.Progress(pointOf(last), pointOf(s.head.Last))
		}
	}
	skip := func(gap Gap, lack *LackError) error {
		_, stored, err := s.lastInCommon(ctx)
		if err == nil && stored.Block > gap.After.Block {
			err = errOvertaken
		}
		if err == nil {
			err = s.confirm(ctx, &GapError{Gap: gap}, gap.After.Block+1)
		}
		if !IsLoss(err) {
			return err
		}
		return s.passOver(ctx, gap, lack)
	}
	return s.copyBlocks(ctx, s.resumeAfter, s.reach(), Point{Block: lastBlock}, moved, skip)
}

// passOver is giveUp, but needs no consent if a trim has come just as far as the archive.
func (s *session) passOver(ctx context.Context, gap Gap, lack *LackError) error {
	if lack.Trimmed && gap.After.NextIndex == gap.End.NextIndex {
		return s.recordGap(ctx, gap)
	}
	return s.giveUp(ctx, gap, lack)
}

// giveUp records a gap, if an operator has accepted it.
func (s *session) giveUp(ctx context.Context, gap Gap, lack *LackError) error {
	if s.pastAccepted(gap.After).Block >= gap.End.Block {
		return nil
	}
	switch err := s.askToGiveUp(gap, lack); {
	case err == nil:
		return s.recordGap(ctx, gap)
	case lack.Trimmed:
		return &RefusedError{err}
	default: // A core that the writer does not know may yet supply the blocks.
		return err
	}
}

func (w *Writer) askToGiveUp(gap Gap, lack *LackError) error {
	if w.AcceptGap == nil {
		return fmt.Errorf("the archive lacks %v, and %s", gap, lack.Error())
	}
	return w.AcceptGap(gap, lack)
}

// recordGap also stores the checkpoint from which a restore can go on after the gap.
func (s *session) recordGap(ctx context.Context, gap Gap) error {
	s.mu.Lock()
	s.skipped = later(s.skipped, gap.End)
	s.mu.Unlock()
	if err := s.storeCheckpoint(ctx, gap.End.Block); err != nil {
		return err
	}
	return put(ctx, s.store, s.gap(gap), nil)
}
