package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

// readAhead is how many runs are fetched, decompressed and checked at once.
const readAhead = 6

// fetched is a step with its run, or with why that cannot be had.
type fetched struct {
	step
	run run
	err error
}

// fetch reads the runs of some steps side by side, and yields them in order. Each is lent until the loop's
// body returns.
func fetch(ctx context.Context, steps iter.Seq2[step, error]) iter.Seq[fetched] {
	type slot struct {
		buffers
		fetched
		done sync.WaitGroup
	}
	return func(yield func(fetched) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var slots [readAhead]slot
		defer func() {
			cancel()
			for i := range slots {
				slots[i].done.Wait()
			}
		}()
		started, yielded := 0, 0
		yieldNext := func() bool {
			s := &slots[yielded%readAhead]
			s.done.Wait()
			yielded++
			return yield(s.fetched)
		}
		for step, err := range steps {
			s := &slots[started%readAhead]
			started++
			s.fetched = fetched{step: step, err: errors.Join(err, ctx.Err())}
			switch {
			case s.err != nil:
			case step.isHole():
				s.err = step.part.confirm(ctx, step.gapError(), step.End.Block)
			default:
				s.done.Go(func() { s.run, s.err = step.part.readRun(ctx, step.part.of, step.name, &s.buffers) })
			}
			if started-yielded == readAhead && !yieldNext() {
				return
			}
		}
		for yielded < started && yieldNext() {
		}
	}
}

// follows returns why the step's run does not go on from the header before it, if that is known.
func (f fetched) follows(last stream.Header) error {
	if f.err != nil {
		return f.err
	}
	if differ(last, f.run.header(f.After.Block)) || f.run.header(f.End.Block).NextIndex() != f.End.NextIndex {
		return &DamageError{f.part.run(f.part.of, f.name),
			errors.New("its blocks are of another history than those beside them")}
	}
	return nil
}

func (f fetched) blocks() []stream.Block {
	return f.run.blocks[f.After.Block+1-f.name.firstBlock : f.End.Block+1-f.name.firstBlock]
}

// Blocks yields the blocks after a point, which is First or later, to the end. Each is checked, and its body
// is lent until the loop's body returns. It ends at the first error, such as a *GapError, a *DamageError or an
// *ExpiredError. Any Doubt follows the last block.
func (h *History) Blocks(ctx context.Context, after Point) iter.Seq2[stream.Block, error] {
	if after.Block < h.First.Block {
		return failure(&ExpiredError{h.First.NextIndex})
	}
	return blocksOf(ctx, h.stepsAndDoubt(ctx, after))
}

func (h *History) stepsAndDoubt(ctx context.Context, after Point) iter.Seq2[step, error] {
	return func(yield func(step, error) bool) {
		for s, err := range h.steps(ctx, after) {
			if !yield(s, err) {
				return
			}
		}
		if h.Doubt != nil {
			yield(step{}, h.Doubt)
		}
	}
}

func failure(err error) iter.Seq2[stream.Block, error] {
	return func(yield func(stream.Block, error) bool) { yield(stream.Block{}, err) }
}

func blocksOf(ctx context.Context, steps iter.Seq2[step, error]) iter.Seq2[stream.Block, error] {
	return func(yield func(stream.Block, error) bool) {
		var last stream.Header
		for f := range fetch(ctx, steps) {
			err := f.follows(last)
			blocks := slices.Values([]stream.Block(nil))
			if err == nil {
				blocks = slices.Values(f.blocks())
			} else if IsLoss(f.err) && f.part != nil {
				blocks = f.part.standIns(ctx, f.Gap)
			}
			for block := range blocks {
				if !yield(block, nil) {
					return
				}
				last = block.Header
			}
			if err != nil && (last.Number == 0 || last.Number != f.End.Block) {
				yield(stream.Block{}, cmp.Or(ctx.Err(), err))
				return
			}
		}
	}
}

// ExpiredError says that what was asked for begins before the archive does.
type ExpiredError struct {
	// Oldest is the oldest index in the archive.
	Oldest uint64
}

func (e *ExpiredError) Error() string {
	return fmt.Sprintf("the archive does not go back that far: what was before index %d is trimmed", e.Oldest)
}

// Query selects commands. A zero field sets no limit.
type Query struct {
	// From is the first index.
	From uint64
	// Since is the first time, and Until the one after the last.
	Since, Until stream.Time
}

// NewQuery takes a zero time for no limit.
func NewQuery(from uint64, since, until time.Time) Query {
	limit := func(t time.Time) stream.Time {
		if t.IsZero() {
			return 0
		}
		return stream.TimeOf(t.Add(time.Microsecond - 1)) // rounded up
	}
	return Query{from, limit(since), limit(until)}
}

func (q Query) isOver(t stream.Time) bool { return q.Until != 0 && t >= q.Until }

// Selects reports whether a block has a command of the query.
func (q Query) Selects(h stream.Header) bool {
	return h.Count > 0 && h.NextIndex() > q.From && h.Time >= q.Since && !q.isOver(h.Time)
}

// Read is Blocks for those that hold the commands of a query. The first may begin before From.
// If the query may select what is older than the history, it fails with an *ExpiredError.
func (h *History) Read(ctx context.Context, q Query) iter.Seq2[stream.Block, error] {
	after, err := h.seek(ctx, q)
	if err != nil {
		return failure(err)
	}
	steps := func(yield func(step, error) bool) {
		for s, err := range h.stepsAndDoubt(ctx, after) {
			noCommandIsMissing := err == nil && s.isHole() && s.After.NextIndex == s.End.NextIndex
			if !noCommandIsMissing && (!yield(s, err) || q.isOver(s.End.Time)) {
				return
			}
		}
	}
	return func(yield func(stream.Block, error) bool) {
		for block, err := range blocksOf(ctx, steps) {
			if q.isOver(block.Time) || ((q.Selects(block.Header) || err != nil) && !yield(block, err)) {
				return
			}
		}
	}
}

// seek returns a point before all that a query selects.
func (h *History) seek(ctx context.Context, q Query) (Point, error) {
	if q.From == 0 && q.Since == 0 {
		return h.Oldest, h.lostPast
	}
	reached := func(end Point) bool { return end.NextIndex > q.From && end.Time >= q.Since }
	// passed is the end of the last run that is found to be short of the query.
	passed := h.First
	for _, p := range h.parts {
		if p.end.NextIndex <= q.From { // Its last run may go further, in another history.
			passed = later(passed, p.end)
			continue
		}
		before, _, err := p.runsAround(ctx, p.of, func(end Point) bool { return reached(end) || end.Block > p.end.Block })
		if err != nil {
			return passed, err
		}
		passed = later(passed, before.end)
	}
	if passed.Block >= h.Oldest.Block && passed != h.First {
		return h.pastHole(ctx, passed, q)
	}
	needless, err := h.isShortOf(ctx, h.Oldest, q)
	if err == nil && !needless {
		err = cmp.Or[error](h.lostPast, &ExpiredError{h.Oldest.NextIndex})
	}
	if err != nil {
		return passed, err
	}
	return h.pastHole(ctx, h.Oldest, q)
}

// pastHole moves a point over the holes that follow it, as far as a query is known to select nothing in them.
func (h *History) pastHole(ctx context.Context, at Point, q Query) (Point, error) {
	for s, err := range h.steps(ctx, at) {
		if err != nil || !s.isHole() {
			return at, err
		}
		needless, err := h.isShortOf(ctx, s.End, q)
		if err != nil || !needless {
			return at, err
		}
		at = s.End
	}
	return at, nil
}

// isShortOf reports whether a query is known to select nothing up to a point, whose time only the run after
// it can tell.
func (h *History) isShortOf(ctx context.Context, at Point, q Query) (bool, error) {
	if at.NextIndex <= max(q.From, 1) || q.Since == 0 {
		return at.NextIndex <= max(q.From, 1), nil
	}
	header, err := h.Header(ctx, at.Block)
	if err == nil && header.Number == 0 {
		header, err = h.Header(ctx, at.Block+1)
	}
	return header.Number != 0 && header.Time < q.Since, err
}
