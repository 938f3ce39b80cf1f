package intake

// A condition means something only in its position's history, and a verdict of the sequencer may depend on no branch.
// So the intake judges the history, by the forks of the core's last finished block, which takes no lookup. A group whose
// position is not shown to be of this history is ordered all the same, as one that fails, since it may be a repeat.
//
// A position that the core has yet to reach makes its own call wait, and no other. A read index bounds that wait:
// what lies past it came from no read of this history.

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

// applied is the core's history up to its last finished block.
type applied struct {
	lineage     history.Lineage
	next        uint64
	anchor      sequencer.Anchor
	takesGroups bool
	// changed, if somebody waits on it, is closed when these or the core's state change.
	changed chan struct{}
}

func (a *applied) announce() {
	if a.changed != nil {
		close(a.changed)
		a.changed = nil
	}
}

// SetLast tells the intake of the core's last finished block. It is cheap if nothing changes.
func (in *Intake) SetLast(epoch stream.Epoch, last stream.Header) {
	lineage, takesGroups := history.Lineage{Epoch: epoch, Branch: last.Branch}, last.Format >= stream.Format7
	in.mu.Lock()
	defer in.mu.Unlock()
	a := &in.applied
	if a.takesGroups != takesGroups {
		for s := range in.callers {
			s.response()
		}
	}
	a.anchor = sequencer.AnchorOf(last)
	if a.next != last.NextIndex() || a.lineage != lineage || a.takesGroups != takesGroups {
		a.lineage, a.next, a.takesGroups = lineage, last.NextIndex(), takesGroups
		a.announce()
	}
}

// reaches reports whether the history is long enough, and late enough, to judge a position.
func (a *applied) reaches(at history.Position) bool {
	return at.Index <= a.next && !a.lineage.Ahead(at)
}

// stamp returns a group as it is ordered. Its anchor is the latest block of the history that has judged it,
// since an old one is no longer accepted, and the group may have waited for seconds.
func (a *applied) stamp(g *group) *sequencer.Group {
	if g.Condition != nil && g.judgedBy == a.lineage {
		g.Condition.Anchor = a.anchor
	}
	return &g.Group
}

// reading is a read index that is under way, or done.
type reading struct {
	done   chan struct{}
	cancel context.CancelFunc
	end    current.Index
	err    error
}

func (in *Intake) beginRead(ctx context.Context) *reading {
	r := &reading{done: make(chan struct{})}
	ctx, r.cancel = context.WithCancel(ctx)
	go func() {
		defer close(r.done)
		r.end, r.err = in.core.ReadIndex(ctx)
	}()
	return r
}

func (r *reading) abandon() {
	if r != nil {
		r.cancel()
	}
}

// passes reports a position that no reader can have got from the cluster's history before the read began.
// The read is done, or nil.
func (r *reading) passes(at history.Position) bool {
	return r != nil && r.err == nil && r.end.Excludes(at)
}

// judge clears OtherHistory for the groups whose position is of this history. It needs the lock, and releases it while it
// waits. Unless it is patient, it fails rather than wait at a core that is away. It stops if the core refuses commands.
func (in *Intake) judge(ctx context.Context, groups []group, patient bool) (err error) {
	var read *reading
	defer func() { read.abandon() }()
	var pending <-chan struct{}
	for len(groups) > 0 && !in.state.refuses() {
		switch g := &groups[0]; {
		case g.Condition == nil:
			groups = groups[1:]
			continue
		case in.applied.reaches(g.since), pending == nil && read.passes(g.since):
			g.Condition.OtherHistory = !in.applied.reaches(g.since) || !in.applied.lineage.Proves(g.since)
			g.Condition.Anchor, g.judgedBy, groups = in.applied.anchor, in.applied.lineage, groups[1:]
			continue
		case !patient && in.state.away():
			return in.state.refusal()
		case read == nil:
			read = in.beginRead(ctx)
			pending = read.done
		case pending == nil && read.err != nil:
			return connect.NewError(connect.CodeAborted, fmt.Errorf("%w: %w", submit.ErrRefused, read.err))
		}
		if pending, err = in.awaitProgress(ctx, pending); err != nil {
			return err
		}
	}
	return nil
}

// awaitProgress releases the lock until the core has changed, or a read is done. It returns the read, or nil if that is done.
func (in *Intake) awaitProgress(ctx context.Context, read <-chan struct{}) (<-chan struct{}, error) {
	if in.applied.changed == nil {
		in.applied.changed = make(chan struct{})
	}
	changed := in.applied.changed
	in.mu.Unlock()
	defer in.mu.Lock()
	select {
	case <-changed:
		return read, nil
	case <-read:
		return nil, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-in.closed:
		return nil, errClosing
	}
}
