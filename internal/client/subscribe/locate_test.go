package subscribe_test

import (
	"context"
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

// trimmedBefore is a Source from that index on, whose commands' times are their indexes.
type trimmedBefore uint64

func (s trimmedBefore) Open() (subscribe.Cursor, error) { return s, nil }

func (trimmedBefore) Close() {}

func (s trimmedBefore) Block(_ context.Context, at subscribe.Position) (*stream.Signed, error) {
	if at.Index < uint64(s) {
		return nil, &subscribe.TrimmedError{Index: at.Index, Oldest: uint64(s)}
	}
	return &stream.Signed{Block: stream.Block{
		Header: stream.Header{Format: stream.Format5, FirstIndex: at.Index, Count: 1, Time: stream.Time(at.Index)},
		Body:   stream.AppendCommand(stream.AppendSender(nil, 1, "app", nil), 1, nil, nil),
	}}, nil
}

func TestLocateFailsIfTheFirstCommandMayBeTrimmed(t *testing.T) {
	const oldest, end = 70, 100
	for since := stream.Time(1); since < end+5; since++ {
		index, err := subscribe.Locate(t.Context(), trimmedBefore(oldest), since.UTC(), end)
		_, trimmed := errors.AsType[*subscribe.TrimmedError](err)
		if trimmed != (since <= oldest) || (!trimmed && index != min(uint64(since), end)) {
			t.Errorf("since %d: got %d and %v", since, index, err)
		}
	}
}

// holed is a whole log but for the commands from first up to next.
type holed struct{ first, next uint64 }

func (s holed) Open() (subscribe.Cursor, error) { return s, nil }

func (holed) Close() {}

func (s holed) Block(ctx context.Context, at subscribe.Position) (*stream.Signed, error) {
	if s.first <= at.Index && at.Index < s.next {
		return nil, &subscribe.LostError{Index: at.Index, Next: s.next}
	}
	return trimmedBefore(1).Block(ctx, at)
}

func TestLocateFailsOnlyIfTheFirstCommandMayBeLost(t *testing.T) {
	const end = 20
	for first := uint64(1); first+3 <= end; first++ {
		hole := holed{first, first + 3}
		for since := uint64(1); since <= end; since++ {
			index, err := subscribe.Locate(t.Context(), hole, stream.Time(since).UTC(), end)
			_, lost := errors.AsType[*subscribe.LostError](err)
			if lost != (hole.first <= since && since <= hole.next) || (!lost && index != since) {
				t.Errorf("since %d, without %v: got %d and %v", since, hole, index, err)
			}
		}
	}
}

// twoDepots is a reader's nodes after a restore that kept one command. The first is cut off, and has the undone
// commands, which are early. In the second, commands' times are a hundred past their indexes.
type twoDepots struct{}

func (s twoDepots) Open() (subscribe.Cursor, error) { return s, nil }

func (twoDepots) Close() {}

func (twoDepots) Block(ctx context.Context, at subscribe.Position) (*stream.Signed, error) {
	block, err := trimmedBefore(1).Block(ctx, at)
	if block.Epoch = (stream.Epoch{Number: 20, FirstIndex: 1}); at.Epoch > block.Epoch.Number {
		block.Epoch, block.Time = stream.Epoch{Number: 70, Parent: 20, FirstIndex: 2}, block.Time+100
	}
	return block, err
}

func TestLocateLooksOnlyInTheHistoryOfItsEnd(t *testing.T) {
	at, err := subscribe.LocateIn(t.Context(), twoDepots{}, stream.Time(103).UTC(), subscribe.Position{Index: 30, Epoch: 70})
	if err != nil || at != (subscribe.Position{Index: 3, Epoch: 70}) {
		t.Errorf("got %+v and %v", at, err)
	}
}

func TestLocateFindsATimeAfterAllThatIsTrimmed(t *testing.T) {
	const end = 100
	since := stream.Time(end + 1).UTC()
	index, err := subscribe.Locate(t.Context(), trimmedBefore(end), since, end)
	at, errIn := subscribe.LocateIn(t.Context(), trimmedBefore(end), since, subscribe.Position{Index: end})
	if index != end || at.Index != end || err != nil || errIn != nil {
		t.Errorf("a node says %d and %v, and a reader %d and %v", index, err, at.Index, errIn)
	}
}
