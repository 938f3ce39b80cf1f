package archive

// Only a subscription judges a position. This file makes an archive's history one of its sources.

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/stream"
)

// source is a subscribe.Past.
type source struct {
	fmt.Stringer
	history   *archive.History
	committed restore.Committed
}

func (a *Archive) source(ctx context.Context) (source, error) {
	h, err := archive.OpenHistory(ctx, a.store, 0, a.credentials)
	if err != nil {
		return source{}, err
	}
	committed, err := restore.OpenCommitted(ctx, a.store, h)
	return source{a.store, h, committed}, err
}

func (s source) NextIndex() uint64               { return s.committed.End.NextIndex }
func (s source) Open() (subscribe.Cursor, error) { return &cursor{source: s, stop: func() {}}, nil }

type cursor struct {
	source
	// next yields the blocks from the index reached on.
	next    func() (stream.Block, error, bool)
	stop    func()
	reached uint64
	// idled says that it has returned the empty block at the end.
	idled bool
}

func (c *cursor) Block(ctx context.Context, at subscribe.Position) (*stream.Signed, error) {
	if at.Index != c.reached {
		c.stop()
		c.next, c.stop = iter.Pull2(c.history.Read(ctx, archive.Query{From: at.Index}))
	}
	block, err, more := c.next()
	if c.reached = 0; err != nil {
		return nil, asAtANode(err, at.Index)
	}
	if !more || block.Number > c.committed.End.Block {
		return c.idle(ctx, at)
	}
	c.reached = block.NextIndex()
	signed := &stream.Signed{Block: block, Epoch: c.history.Bootstrap.Epoch}
	if at.Epoch > signed.EpochNumber() {
		_, err = c.end(ctx, at)
	}
	if err != nil {
		return nil, err
	}
	return signed, nil
}

// idle answers at the end or past it, as a node whose stream is idle does.
func (c *cursor) idle(ctx context.Context, at subscribe.Position) (*stream.Signed, error) {
	end, err := c.end(ctx, at)
	if err != nil {
		return nil, err
	}
	if c.idled || at.Index != end.FirstIndex {
		return nil, subscribe.ErrEnd
	}
	c.idled = true
	return end, nil
}

// end returns an empty block after the last, if the history as it is there admits a position.
func (c *cursor) end(ctx context.Context, at subscribe.Position) (*stream.Signed, error) {
	last, err := c.history.Header(ctx, c.committed.End.Block)
	if err != nil {
		return nil, err
	}
	end := &stream.Signed{Epoch: c.history.Bootstrap.Epoch}
	end.Header = stream.Header{FirstIndex: c.NextIndex(), Time: last.Time, Branch: last.Branch}
	switch admitted, err := at.Admits(end.Epoch, end.Branch); {
	case admitted || err != nil:
		return end, err
	case at.Index >= end.FirstIndex:
		return nil, subscribe.ErrEnd
	}
	return nil, fmt.Errorf("%s has not reached the position's epoch %d, so its commands may be undone: run 'tidewater archive'",
		c.Stringer, at.Epoch)
}

func (c *cursor) Close() { c.stop() }

// lack is the archive's error for commands that it does not have, together with what a node would say of them.
type lack struct {
	error
	atANode error
}

func (l lack) Unwrap() []error { return []error{l.error, l.atANode} }

func asAtANode(err error, index uint64) error {
	if expired, is := errors.AsType[*ExpiredError](err); is {
		return lack{err, &subscribe.TrimmedError{Index: index, Oldest: max(expired.Oldest, index+1)}}
	}
	if gap, is := errors.AsType[*GapError](err); is {
		return lack{err, &subscribe.LostError{Index: index, Next: gap.End.NextIndex}}
	}
	return err
}

// told returns an error as the application gets it.
func told(err error) error {
	if l, is := errors.AsType[lack](err); is {
		return l.error
	}
	return err
}
