package archive

// Each epoch has its own copy of what a restore kept. Where one has lost a block, readers take another's.

import (
	"bytes"
	"context"
	"iter"
	"slices"

	"tidewater.example/tidewater/internal/stream"
)

// standIns yields the blocks of a gap in p, from its start for as far as other epochs have them. Whatever fails
// here, the caller has its own loss to report.
func (p *part) standIns(ctx context.Context, gap Gap) iter.Seq[stream.Block] {
	return func(yield func(stream.Block) bool) {
		a, err := Open(ctx, p.store)
		if err != nil {
			return
		}
		for _, folder := range a.epochs {
			if folder == p.epochFolder || gap.After.Block == gap.End.Block {
				continue
			}
			other, err := a.openEpoch(ctx, folder)
			if err != nil || !bytes.Equal(other.Authority, p.Authority) || !p.shares(other, gap.After.NextIndex) {
				continue
			}
			theirs := History{parts: []part{{other, other.branchNumbered(p.of.number), gap.After, gap.End}}}
			for block := range intactBlocks(ctx, theirs.steps(ctx, gap.After)) {
				// A restore may shorten its last block and add empty ones, so only the gap's end vouches for that one.
				endsGap := (block.Count > 0 || block.Number < p.firstAdded(other)) && block.NextIndex() == gap.End.NextIndex
				if !p.shares(other, block.NextIndex()+1) && (!endsGap || !p.shares(other, block.NextIndex())) {
					break
				}
				if !yield(block) {
					return
				}
				gap.After = pointOf(block.Header)
			}
		}
	}
}

// withoutStandIns returns the rest of a gap in p, which no other epoch has.
func (p *part) withoutStandIns(ctx context.Context, gap Gap) Gap {
	for block := range p.standIns(ctx, gap) {
		gap.After = pointOf(block.Header)
	}
	return gap
}

// shares reports whether two epochs are known to have the same commands before an index.
func (e *epoch) shares(other *epoch, index uint64) bool {
	ours := slices.Collect(e.Bootstrap.Epoch.Sharing(index))
	for number := range other.Bootstrap.Epoch.Sharing(index) {
		if slices.Contains(ours, number) {
			return true
		}
	}
	return false
}

// firstAdded returns the block that opens one of two epochs, if that was restored from the other, and else 0.
func (e *epoch) firstAdded(other *epoch) uint64 {
	switch {
	case e.Bootstrap.Epoch.Parent == other.Epoch:
		return e.Bootstrap.Opener.Number
	case other.Bootstrap.Epoch.Parent == e.Epoch:
		return other.Bootstrap.Opener.Number
	default:
		return 0
	}
}

// intactBlocks yields those of some steps, up to the first failure.
func intactBlocks(ctx context.Context, steps iter.Seq2[step, error]) iter.Seq[stream.Block] {
	return func(yield func(stream.Block) bool) {
		for f := range fetch(ctx, steps) {
			if f.follows(stream.Header{}) != nil {
				return
			}
			for _, block := range f.blocks() {
				if !yield(block) {
					return
				}
			}
		}
	}
}

// oldestHeader is Header for the block at Oldest, from another epoch if need be.
func (h *History) oldestHeader(ctx context.Context) (stream.Header, error) {
	header, err := h.Header(ctx, h.Oldest.Block)
	if header.Number != 0 || (err != nil && !IsLoss(err)) {
		return header, err
	}
	if i := slices.IndexFunc(h.parts, func(p part) bool { return p.end.Block >= h.Oldest.Block }); i >= 0 {
		p := h.parts[i]
		if p.of.fork().Block == h.Oldest.Block {
			p.of = p.parentOf(p.of)
		}
		for block := range p.standIns(ctx, Gap{Point{Block: h.Oldest.Block - 1}, h.Oldest}) {
			return block.Header, nil
		}
	}
	return header, err
}
