package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

// ErrNoEpoch says that an archive has no history with some number.
var ErrNoEpoch = errors.New("has no epoch")

// History is one line of blocks through an archive, as far as it went when it was opened. It reaches back through
// blackouts and restores wherever the archive shows that the earlier blocks lead to the later.
type History struct {
	// Manifest is that of its last epoch, by which readers know all its commands.
	Manifest
	// It has the blocks after First, up to End. Readers get those after Oldest: the others were trimmed.
	First, Oldest, End Point
	// Doubt is a *DamageError if the archive has lost the record of its end, so that it may have gone further.
	Doubt error

	parts []part
	// lostPast is the damage that keeps it from reaching back into an earlier epoch.
	lostPast error
}

// part is the blocks after one point, up to another, that a history takes from one branch's folder.
type part struct {
	*epoch
	of         branchName
	after, end Point
}

// OpenHistory is Open and History. With credentials, which may be nil, it is also Trust.
func OpenHistory(ctx context.Context, store Store, epoch uint64, credentials *identity.Credentials) (*History, error) {
	a, err := Open(ctx, store)
	if err != nil {
		return nil, err
	}
	h, err := a.History(ctx, epoch)
	if err == nil && credentials != nil {
		err = h.Trust(ctx, credentials)
	}
	return h, err
}

// History returns the one that counts or, given an epoch as readers know it, the last that has all its commands.
func (a *Archive) History(ctx context.Context, number uint64) (*History, error) {
	for _, folder := range slices.Backward(a.epochs) {
		if number != 0 && folder.Epoch > number {
			continue
		}
		e, err := a.openEpoch(ctx, folder)
		if err == nil && len(e.Authority) == 0 {
			err = a.checkUnsigned(ctx, e)
		}
		if err != nil {
			return nil, err
		}
		if number == 0 && a.isCutShort && len(e.Authority) > 0 { // A backup has one epoch, and a note of its end.
			return nil, &DamageError{idName, fmt.Errorf("it is missing, so this may be an unfinished copy, whose last commands a "+
				"later epoch has undone. Finish the copy. If nothing else is left, ask for the epoch %d",
				max(e.Epoch, e.forks[len(e.forks)-1].number))}
		}
		for _, branch := range slices.Backward(e.forks) {
			if number == 0 || number == max(e.Epoch, branch.number) {
				tip, err := e.sequelOf(ctx, branch)
				if err != nil {
					return nil, err
				}
				return a.readableHistory(ctx, e, tip)
			}
		}
	}
	return nil, fmt.Errorf("%s %w %d; 'tidewater verify --archive' lists those that it has", a.store, ErrNoEpoch, number)
}

// checkUnsigned does not let an epoch that no core has signed take the place of signed ones.
func (a *Archive) checkUnsigned(ctx context.Context, e *epoch) error {
	for _, folder := range a.before(e) {
		earlier, err := readManifest(ctx, a.store, folder)
		if err != nil && !IsLoss(err) {
			return err
		}
		if len(earlier.Authority) > 0 {
			return &DamageError{e.manifest(), errors.New("it is not signed, and the epochs before it are")}
		}
	}
	return nil
}

// sequelOf returns the last branch that has all the commands of one. Most blackouts undo none.
func (e *epoch) sequelOf(ctx context.Context, branch branchName) (branchName, error) {
	sequels := e.forks[slices.Index(e.forks, branch)+1:]
	if len(sequels) == 0 {
		return branch, nil
	}
	own, err := e.latest(ctx, branch)
	if err != nil {
		return branch, err
	}
	for _, tip := range slices.Backward(sequels) {
		h, err := e.latest(ctx, tip)
		hasAll := func(p part) bool { return p.of == branch && p.end.NextIndex >= own.End.NextIndex }
		if err != nil || slices.ContainsFunc(h.parts, hasAll) {
			return tip, err
		}
	}
	return branch, nil
}

// readableHistory is historyOf, but does not let a restored epoch that has no start yet pass for an empty one.
func (a *Archive) readableHistory(ctx context.Context, e *epoch, tip branchName) (*History, error) {
	h, err := a.historyOf(ctx, e, tip)
	if err == nil && e.begins == (start{}) && h.End.NextIndex < e.Bootstrap.Epoch.FirstIndex {
		return nil, fmt.Errorf("in %s a writer has only begun the restored epoch %d: run 'tidewater archive' again, "+
			"or name an earlier epoch, which 'tidewater verify --archive' lists", a.store, e.Epoch)
	}
	return h, err
}

// latest returns the history within an epoch that ends where a branch does.
func (e *epoch) latest(ctx context.Context, tip branchName) (*History, error) {
	last, err := e.lastRun(ctx, tip)
	if err != nil {
		return nil, err
	}
	end := later(e.bounds().first, last.end)
	if branchOf(e.reached) == tip {
		end = later(end, pointOf(e.reached))
	}
	h, err := e.history(ctx, tip, end)
	if err == nil && tip == e.forks[len(e.forks)-1] {
		h.Doubt, err = e.doubt(ctx, h)
	}
	return h, err
}

// history returns the one within an epoch that leads to a point in a branch.
func (e *epoch) history(ctx context.Context, branch branchName, end Point) (*History, error) {
	h := &History{Manifest: e.Manifest, First: e.bounds().first, Oldest: e.bounds().oldest, End: end}
	for branch.fork().Block > h.First.Block {
		h.parts = append(h.parts, part{e, branch, branch.fork(), end})
		before, err := e.branchBefore(ctx, branch)
		if err != nil {
			return nil, err
		}
		branch, end = before, branch.fork()
	}
	h.parts = append(h.parts, part{e, branch, h.First, end})
	slices.Reverse(h.parts)
	return h, nil
}

// branchBefore returns that of the block before a branch. The first run says which. Without
// that run, it returns the branch of the last command, which is the same unless one had none.
func (e *epoch) branchBefore(ctx context.Context, branch branchName) (branchName, error) {
	_, first, err := e.runsAround(ctx, branch, blockTarget(0))
	if err != nil {
		return branch, err
	}
	if first.firstBlock == branch.firstBlock {
		r, err := e.readRun(ctx, branch, first, new(buffers))
		if err != nil && !isA[*DamageError](err) {
			return branch, err
		}
		if err == nil && r.previous.Number != 0 && r.previous.Branch.Number < branch.number {
			return branchOf(r.previous), nil
		}
	}
	return e.parentOf(branch), nil
}

func (e *epoch) parentOf(branch branchName) branchName {
	if branch.parent >= branch.number {
		return branchName{number: branch.parent}
	}
	return e.branchNumbered(branch.parent)
}

// branchNumbered returns only the number of a branch that the epoch has no folder for.
func (e *epoch) branchNumbered(number uint64) branchName {
	for _, b := range e.forks {
		if b.number == number {
			return b
		}
	}
	return branchName{number: number}
}

// Header returns that of a block, or the zero one if no run has it.
func (h *History) Header(ctx context.Context, number uint64) (stream.Header, error) {
	for _, p := range h.parts {
		if number < p.after.Block || number > p.end.Block {
			continue
		}
		_, name, err := p.runsAround(ctx, p.of, blockTarget(number))
		if err != nil {
			return stream.Header{}, err
		}
		if name != (runName{}) && name.before().Block <= number {
			r, err := p.readRun(ctx, p.of, name, new(buffers))
			if err != nil {
				return stream.Header{}, err
			}
			return r.header(number), nil
		}
	}
	return stream.Header{}, nil
}

// step is a stretch of a history: what one run adds to it or, if the name is zero, a hole.
type step struct {
	Gap
	part *part
	name runName
}

func (s step) isHole() bool { return s.name == runName{} }

// steps yields all of the history after a point, by names alone.
func (h *History) steps(ctx context.Context, after Point) iter.Seq2[step, error] {
	return func(yield func(step, error) bool) {
		for i := range h.parts {
			if p := &h.parts[i]; p.end.Block > after.Block && !p.yieldSteps(ctx, later(after, p.after), yield) {
				return
			}
		}
	}
}

func (p *part) yieldSteps(ctx context.Context, at Point, yield func(step, error) bool) bool {
	advance := func(to Point, name runName) bool {
		gap := Gap{at, earlier(to, p.end)}
		at = later(at, gap.End)
		return gap.End.Block <= gap.After.Block || yield(step{gap, p, name}, nil)
	}
	for name, err := range p.runsNear(ctx, p.of, blockTarget(at.Block+1)) {
		if err != nil {
			yield(step{}, err)
			return false
		}
		if !advance(name.before(), runName{}) || !advance(name.end, name) {
			return false
		}
		if at.Block >= p.end.Block {
			break
		}
	}
	return advance(p.end, runName{})
}

// Past returns the end of the run or the hole that follows a point.
func (h *History) Past(ctx context.Context, after Point) (Point, error) {
	for s, err := range h.steps(ctx, after) {
		return s.End, err
	}
	return h.End, nil
}

// GapError says that a history lacks some blocks.
type GapError struct {
	Gap
	// Accepted says that an operator has given them up, since no copy was left.
	Accepted bool
}

func (e *GapError) Error() string {
	if e.Accepted {
		return fmt.Sprintf("the archive lacks %v, which an operator has given up", e.Gap)
	}
	return fmt.Sprintf("the archive lacks %v: an object is missing", e.Gap)
}

func (s step) gapError() *GapError {
	return &GapError{s.Gap, s.part.pastAccepted(s.After).Block >= s.End.Block}
}

// pastAccepted returns the end of the accepted gaps that follow a point, or else that point.
func (e *epoch) pastAccepted(at Point) Point {
	for _, gap := range e.accepted {
		if gap.After.Block <= at.Block {
			at = later(at, gap.End)
		}
	}
	return at
}

// Checkpoints returns those of the history, oldest first. One that begins with block 1 needs none.
func (h *History) Checkpoints(ctx context.Context) (found []CheckpointName, _ error) {
	for i, p := range h.parts {
		names, err := listAll(ctx, p.store, p.checkpoints(), p.parseCheckpoint)
		if err != nil {
			return nil, err
		}
		for _, c := range names {
			within := c.branch == p.of && p.after.Block <= c.Block && c.Block <= p.end.Block
			atFork := i == 0 && c.Block == p.after.Block && c.Block == p.of.fork().Block && c.NextIndex == p.of.firstIndex
			if within || (atFork && c.branch.number < p.of.number) {
				found = append(found, c)
			}
		}
	}
	return found, nil
}

// Checkpoint reads one that Checkpoints has named.
func (h *History) Checkpoint(ctx context.Context, name CheckpointName) (record.Rebase, error) {
	i := slices.IndexFunc(h.parts, func(p part) bool { return p.epochFolder == name.epoch })
	return h.parts[i].readCheckpoint(ctx, name)
}

// Snapshot opens one that the history's metadata names. Reading fails before the end unless it has the right hash.
// The error matches fs.ErrNotExist if the archive lacks it: the cores may have replaced it while no writer ran.
func (h *History) Snapshot(ctx context.Context, s stream.Snapshot) (io.ReadCloser, error) {
	a, err := Open(ctx, h.parts[0].store)
	if err != nil {
		return nil, err
	}
	content, err := a.openGoodSnapshot(ctx, s)
	if errors.Is(err, fs.ErrNotExist) {
		first := h.parts[0]
		if other := first.confirm(ctx, missed(first.snapshot(s), err), h.First.Block); !IsLoss(other) {
			return nil, other
		}
	}
	return content, err
}

// NeverStored reports whether the archive is known to have no receipt for a snapshot.
func (h *History) NeverStored(ctx context.Context, s stream.Snapshot) bool {
	a, err := Open(ctx, h.parts[0].store)
	return err == nil && !slices.ContainsFunc(a.epochs, func(e epochFolder) bool {
		stored, err := has(ctx, a.store, e.snapshot(s)+receiptSuffix)
		return stored || err != nil
	})
}
