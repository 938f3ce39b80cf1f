package archive

// A restored epoch has its first commands in common with those that it came from, so its history draws on their folders.

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"tidewater.example/tidewater/internal/stream"
)

func (a *Archive) historyOf(ctx context.Context, e *epoch, tip branchName) (*History, error) {
	h, err := e.latest(ctx, tip)
	if err == nil && h.End.NextIndex < e.Bootstrap.Epoch.FirstIndex { // Writers have yet to copy the restored log.
		var inherited *History
		inherited, err = a.inheritedBy(ctx, e)
		if inherited != nil && inherited.End.Block > h.End.Block {
			inherited.Doubt = cmp.Or(h.Doubt, inherited.Doubt)
			return inherited, nil
		}
	}
	for joined := true; joined && err == nil; {
		joined, err = a.joinAncestor(ctx, h)
	}
	return h, err
}

func (a *Archive) before(e *epoch) []epochFolder {
	place, _ := slices.BinarySearchFunc(a.epochs, e.epochFolder, epochFolder.compare)
	return a.epochs[:place]
}

// ancestor returns the folder of an epoch that came before another.
func (a *Archive) ancestor(of *epoch, number uint64) (_ epochFolder, found bool) {
	for _, folder := range a.before(of) {
		if folder.Epoch == number {
			return folder, true
		}
	}
	return epochFolder{}, false
}

// inheritedBy returns a restored epoch's history as far as any of its ancestors has that, or nil.
func (a *Archive) inheritedBy(ctx context.Context, child *epoch) (longest *History, _ error) {
	shared, restored := child.Bootstrap.Epoch.FirstIndex, child.Bootstrap.Opener.Branch
	for fork := range child.Bootstrap.Epoch.Forks {
		shared = min(shared, fork.FirstIndex)
		folder, found := a.ancestor(child, fork.Parent)
		if !found || (longest != nil && longest.End.NextIndex >= shared) {
			continue
		}
		h, err := a.historyBefore(ctx, folder, restored, shared)
		if err != nil && !isA[*DamageError](err) { // Damage must not keep readers from the later epoch.
			return nil, err
		}
		if h != nil && bytes.Equal(h.Authority, child.Authority) && (longest == nil || h.End.Block > longest.End.Block) {
			h.Manifest, longest = child.Manifest, h
		}
	}
	return longest, nil
}

// historyBefore returns that of a branch, with only commands before an index, or nil if it has none.
func (a *Archive) historyBefore(ctx context.Context, folder epochFolder, branch stream.Branch, index uint64,
) (*History, error) {
	e, err := a.openEpoch(ctx, folder)
	if err != nil {
		return nil, err
	}
	tip, shared := e.sharedWith(branch)
	if shared == 0 {
		return nil, nil
	}
	index = min(index, shared)
	h, err := a.historyOf(ctx, e, tip)
	if err != nil || h.Oldest.NextIndex >= index {
		return nil, err
	}
	end, err := h.endBefore(ctx, index)
	if err != nil {
		return nil, err
	}
	h.End, h.parts = end, h.partsUpTo(end)
	if end.NextIndex >= index {
		h.Doubt = nil
	}
	return h, nil
}

// sharedWith returns the epoch's last branch that leads to one, and the index before which the two have the same
// commands. That is 0 if there is none. No writer may have run since a blackout.
func (e *epoch) sharedWith(branch stream.Branch) (_ branchName, before uint64) {
	before = math.MaxUint64
	forks := slices.AppendSeq([]stream.Fork{{FirstIndex: before, Parent: branch.Number}}, branch.Forks)
	for _, fork := range forks {
		before = min(before, fork.FirstIndex)
		if tip := e.branchNumbered(fork.Parent); slices.Contains(e.forks, tip) {
			return tip, before
		}
	}
	return branchName{}, 0
}

// endBefore returns how far a restore that keeps the commands before an index is known to keep the blocks as they are.
func (h *History) endBefore(ctx context.Context, index uint64) (Point, error) {
	end, err := h.seek(ctx, Query{From: index - 1})
	if err != nil {
		return end, err
	}
	for block, err := range h.Blocks(ctx, end) {
		if IsLoss(err) { // Readers are to meet the loss, and no false end.
			return h.Past(ctx, end)
		}
		if err != nil || block.NextIndex() > index {
			return end, err
		}
		end = pointOf(block.Header)
		if end.NextIndex == index {
			break
		}
	}
	return end, nil
}

func (h *History) partsUpTo(end Point) (parts []part) {
	for _, p := range h.parts {
		if p.after.Block <= end.Block {
			p.end = earlier(p.end, end)
			parts = append(parts, p)
		}
	}
	return parts
}

// joinAncestor has a restored history reach back into the latest earlier epoch with which it has
// a block in common. That need not be its parent, since a restore may go back behind where that begins.
func (a *Archive) joinAncestor(ctx context.Context, h *History) (joined bool, _ error) {
	child := h.parts[0].epoch
	if h.Oldest.Block == 0 || h.Oldest.NextIndex > child.Bootstrap.Epoch.FirstIndex {
		return false, nil
	}
	for _, folder := range slices.Backward(a.before(child)) {
		older, err := a.leadingTo(ctx, folder, h)
		if err != nil && !isA[*DamageError](err) { // Damage must not keep readers from the later epoch.
			return false, err
		}
		if slices.Contains(slices.Collect(child.Bootstrap.Epoch.Sharing(h.Oldest.NextIndex)), folder.Epoch) {
			h.lostPast = cmp.Or(h.lostPast, err)
		}
		if older != nil {
			h.prepend(older)
			return true, nil
		}
	}
	return false, nil
}

// prepend takes from an older history only the blocks that h lacks, so that damage there costs h nothing.
func (h *History) prepend(older *History) {
	seam := later(older.First, h.First)
	parts := older.partsUpTo(seam)
	for _, p := range h.parts {
		if p.end.Block >= seam.Block {
			p.after = later(p.after, seam)
			parts = append(parts, p)
		}
	}
	h.First, h.Oldest, h.parts, h.lostPast = older.First, older.Oldest, parts, nil
}

// leadingTo returns the history in an epoch that ends where another one's readers begin, or nil.
func (a *Archive) leadingTo(ctx context.Context, folder epochFolder, h *History) (*History, error) {
	parent, err := a.openEpoch(ctx, folder)
	if err != nil || !bytes.Equal(parent.Authority, h.Authority) || parent.bounds().oldest.Block > h.Oldest.Block {
		return nil, err
	}
	common, err := h.oldestHeader(ctx)
	if err != nil || common.Number == 0 {
		return nil, err
	}
	whole, err := parent.latest(ctx, branchOf(common))
	if err != nil || whole.End.Block < common.Number {
		return nil, err
	}
	theirs, err := whole.Header(ctx, common.Number)
	if (err != nil && !isA[*DamageError](err)) || differ(theirs, common) {
		return nil, err
	}
	// If its copy of the block is lost, the bootstrap record's word must do. Readers then meet the loss, and no false start.
	recalled := slices.Collect(h.parts[0].Bootstrap.Epoch.Sharing(common.NextIndex()))
	if theirs != common && !slices.Contains(recalled, folder.Epoch) {
		return nil, nil
	}
	return parent.history(ctx, branchOf(common), pointOf(common))
}
