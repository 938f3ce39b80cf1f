package subscribe

// An archive may be of a history that the cluster has since undone. So it only lends blocks to the live
// stream: those that the cluster lacks, and only where the cluster's next block shows them to be its own.

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/stream"
)

// ErrEnd is a cursor's word that its history, which is a stored one, has no more blocks.
var ErrEnd = errors.New("the archive ends there")

// Past is a stored history.
type Past interface {
	Source
	fmt.Stringer
	// NextIndex is the index after its last command.
	NextIndex() uint64
}

// bridge is a Cursor that takes some blocks from an archive, and the others from its own Cursor.
type bridge struct {
	Cursor
	open func(context.Context) (Past, error)

	// stored reads past, up to the index end. It is nil while there is no gap to cross.
	past   Past
	stored Cursor
	end    uint64
	// gap is the cluster's error, and shore the head of its first block after the gap.
	gap   error
	shore stream.Signed
	// proved says that all blocks before end are the cluster's. Otherwise each must show that.
	proved bool
}

// BridgeGaps has a new subscription read on in an archive, where it would end since commands are trimmed or lost.
func (s *Subscription) BridgeGaps(open func(context.Context) (Past, error)) {
	s.bridge = &bridge{Cursor: s.cursor, open: open}
	s.cursor = s.bridge
}

// spans reports whether the block of an index comes from the archive. b may be nil.
func (b *bridge) spans(index uint64) bool { return b != nil && b.stored != nil && index < b.end }

// cross returns nil if the subscription can go on in the archive after an error, or else why it ends.
func (s *Subscription) cross(ctx context.Context, gap error) (err error) {
	b := s.bridge
	if b == nil || !isGone(gap) || b.spans(s.at.Index) {
		return gap
	}
	b.leave()
	if b.past, err = b.open(ctx); err != nil {
		return err
	}
	if b.past.NextIndex() <= s.at.Index {
		return fmt.Errorf("%w; but %s ends before it", gap, b.past)
	}
	if b.shore, err = headAfter(ctx, s.beside, s.at.Index, gap); err != nil {
		return err
	}
	b.gap, b.end = gap, min(max(b.shore.FirstIndex, s.at.Index+1), b.past.NextIndex())
	// The cluster recalls only its latest epochs, but a position vouches for all before it.
	last, err := HeadAt(ctx, b.past, Position{Index: b.end - 1})
	b.proved = err == nil && b.isOwn(&last)
	if b.stored, err = b.past.Open(); err != nil {
		return err
	}
	s.loader.giveUp()
	return nil
}

// headAfter returns the head of the first block after the gap at an index. That block may be empty.
func headAfter(ctx context.Context, source Source, index uint64, gap error) (head stream.Signed, err error) {
	for err = gap; isGone(err); {
		index = max(index+1, goesOnAt(err))
		head, err = firstHead(ctx, source, Position{Index: index}, anyBlock)
	}
	return head, err
}

// isOwn reports whether the cluster's history is known to have an archived block.
func (b *bridge) isOwn(block *stream.Signed) bool {
	return Position{Index: block.NextIndex(), Epoch: block.EpochNumber()}.Prove(b.shore.Epoch, b.shore.Branch) == nil
}

func (b *bridge) Block(ctx context.Context, at Position) (*stream.Signed, error) {
	if !b.spans(at.Index) {
		b.leave()
		return b.Cursor.Block(ctx, at)
	}
	return adopted{b.stored, b}.Block(ctx, at)
}

// Open returns a second cursor in the gap.
func (b *bridge) Open() (Cursor, error) {
	cursor, err := b.past.Open()
	return adopted{cursor, b}, err
}

// adopted is a cursor in the archive that gives each block as the cores would have signed it.
type adopted struct {
	Cursor
	bridge *bridge
}

func (a adopted) Block(ctx context.Context, at Position) (*stream.Signed, error) {
	b := a.bridge
	block, err := a.Cursor.Block(ctx, Position{Index: at.Index})
	if err != nil {
		return nil, err
	}
	if !b.proved && !b.isOwn(block) {
		return nil, fmt.Errorf("%w; but %s has it only from a history that may be undone: run 'tidewater archive'", b.gap, b.past)
	}
	own := *block
	own.Epoch = b.shore.Epoch
	return &own, nil
}

func (b *bridge) leave() {
	if b.stored != nil {
		b.stored.Close()
		b.stored = nil
	}
}

func (b *bridge) Close() {
	b.leave()
	b.Cursor.Close()
}
