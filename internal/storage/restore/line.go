package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

var errShort = errors.New("the backup was made with more blocks than this copy of it has")

// line is one history, as far as any of some sources has it.
type line struct {
	// parts has first the one that leads.
	parts []part
	// rivals are the others whose accepts no decided block overrules, with those.
	rivals []part
	// It has the blocks after first, up to end. Readers may have those after oldest.
	first, oldest, end archive.Point
	// proven is how far they are known to be decided.
	proven archive.Point
	// checkpoints are by rising block.
	checkpoints []checkpoint
	// progress, unless nil, is told of each block that is read.
	progress func(done, end archive.Point)
}

func (l line) telling(progress func(done, end archive.Point)) line {
	l.progress = progress
	return l
}

// upTo returns the line as far as a point, which may lie within a block.
func (l line) upTo(end archive.Point) line {
	l.end, l.parts = end, slices.Clone(l.parts)
	for i := range l.parts {
		l.parts[i].end = earlier(end, l.parts[i].end)
	}
	l.checkpoints = slices.DeleteFunc(slices.Clone(l.checkpoints), func(c checkpoint) bool {
		return c.Block > end.Block || c.NextIndex > end.NextIndex
	})
	return l
}

// part is a source's blocks after one point, up to another.
type part struct {
	*Source
	first, end archive.Point
	// branch is the latest of those blocks.
	branch stream.Branch
	// standing is the result of standsUpTo.
	standing uint64
}

func partOf(s *Source, span store.Span) part {
	return part{Source: s, first: startOf(span.First), end: endOf(span.Last), branch: span.Last.Branch}
}

// join returns the latest history in some sources of one epoch.
func join(ctx context.Context, sources []*Source) (line, error) {
	var parts []part
	for _, s := range sources {
		if epoch := sources[0].Report.Bootstrap.Epoch; s.Report.Bootstrap.Epoch != epoch {
			return line{}, fmt.Errorf("%s is of epoch %d, and %s of %d, so a format or a restore lies between them; give only one",
				sources[0].name, epoch.Number, s.name, s.Report.Bootstrap.Epoch.Number)
		}
		p, err := withoutOverruled(ctx, partOf(s, s.span()), sources)
		if err != nil {
			return line{}, err
		}
		parts = append(parts, p)
	}
	for i, p := range parts {
		parts[i].standing = p.standsUpTo(parts)
	}
	slices.SortStableFunc(parts, func(a, b part) int {
		return cmp.Or(
			cmp.Compare(b.branch.Number, a.branch.Number), cmp.Compare(b.standing, a.standing),
			cmp.Compare(b.end.NextIndex, a.end.NextIndex), cmp.Compare(b.end.Block, a.end.Block))
	})
	leader := parts[0]
	l := line{first: leader.first, oldest: startOf(leader.span().Oldest), end: leader.end}
	l.proven = endOf(stream.Header{})
	for _, p := range parts {
		shared := sharedUpTo(leader, p)
		if p.Source != leader.Source && p.hasAccepts() && shared.Block == p.proven().Block {
			l.rivals = append(l.rivals, p)
		}
		p.end = earlier(p.end, shared)
		if p.end.Block < p.first.Block && p.Source != leader.Source {
			return line{}, fmt.Errorf("old copies of the cores' disks may have undone what %s has; give only %s", p.name, leader.name)
		}
		l.add(p)
	}
	if l.first.Block == 0 {
		empty := func(context.Context) (record.Rebase, error) { return record.Rebase{}, nil }
		l.checkpoints = append(l.checkpoints, checkpoint{l.first, empty})
	}
	slices.SortStableFunc(l.checkpoints, func(a, b checkpoint) int { return cmp.Compare(a.Block, b.Block) })
	return l, nil
}

func (l *line) add(p part) {
	l.parts = append(l.parts, p)
	l.first, l.oldest = earlier(l.first, p.first), earlier(l.oldest, startOf(p.span().Oldest))
	l.proven = later(l.proven, earlier(p.proven(), p.end))
	for _, c := range p.checkpoints {
		if p.first.Block <= c.Block && c.Block <= p.end.Block {
			l.checkpoints = append(l.checkpoints, c)
		}
	}
}

// sharedUpTo returns how far a part's blocks are known to be the leader's. The zero Point says that none is.
func sharedUpTo(leader, p part) archive.Point {
	last, fork := p.Report.Last, leader.branch
	switch {
	case p.Source == leader.Source:
		return leader.end
	case !fork.Replaces(last) && !fork.Forgets(last):
		return earlier(p.proven(), leader.end)
	case last.Branch.Number < fork.Number && last.Branch.Before(fork.FirstIndex) == fork.Parent:
		return earlier(p.proven(), archive.Point{Block: fork.FirstBlock - 1, NextIndex: fork.FirstIndex})
	default:
		return archive.Point{}
	}
}

// blocks yields those after a point, each from the first source that has it, and a *hole for those that none has.
// Any other error ends it.
func (l line) blocks(ctx context.Context, at archive.Point) iter.Seq2[stream.Block, error] {
	return func(yield func(stream.Block, error) bool) {
		for at.Block < l.end.Block {
			from, lacked := at, hole{l.end, errShort}
			for _, p := range l.parts {
				for block, err := range p.read(ctx, at) {
					if lost, ok := errors.AsType[*hole](err); ok {
						if lost.end.Block <= lacked.end.Block {
							lacked = *lost
						}
						break
					}
					if !yield(block, err) || err != nil {
						return
					}
					at = endOf(block.Header)
					if l.progress != nil {
						l.progress(at, l.end)
					}
				}
			}
			if at == from {
				at = lacked.end
				if !yield(stream.Block{}, &lacked) {
					return
				}
			}
		}
	}
}

// read is its source's blocks, within the part.
func (p part) read(ctx context.Context, after archive.Point) iter.Seq2[stream.Block, error] {
	return func(yield func(stream.Block, error) bool) {
		if after.Block >= p.end.Block {
			return
		}
		if after.Block < p.first.Block {
			yield(stream.Block{}, &hole{p.first, fmt.Errorf("no source has it, and %s begins later", p.name)})
			return
		}
		for block, err := range p.blocks(ctx, after) {
			if !yield(block, err) || block.Number == p.end.Block {
				return
			}
		}
	}
}
