package history_test

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

func TestACommandIsCalledUndoneOnlyIfItCannotHaveComeBack(t *testing.T) {
	const before, restored, blackout = 1 << 20, 2 << 20, 3 << 20
	// The restored disk had the commands 5 and 6 as accepts. A blackout has come before command 9.
	l := history.Lineage{
		Epoch:  stream.Epoch{Number: restored, Parent: before, FirstIndex: 5},
		Branch: stream.Branch{Number: blackout, FirstIndex: 9, FirstBlock: 9},
	}
	for _, c := range []struct {
		index, epoch uint64
		want         history.Answer
	}{
		{4, before, history.Same}, {5, before, history.Unknown}, {6, before, history.Unknown}, {7, before, history.Undone},
		{9, before, history.Undone}, {8, restored, history.Same}, {9, restored, history.Unknown}, {9, blackout, history.Same},
		{9, 0, history.Same},
	} {
		err, got := l.ProveCommand(c.index, c.epoch, 7), history.Same
		if undo, is := errors.AsType[*history.EpochError](err); is && undo.Gone {
			got = history.Undone
		} else if errors.As(err, new(*history.UnknownHistoryError)) {
			got = history.Unknown
		}
		if got != c.want {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
