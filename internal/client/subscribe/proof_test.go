package subscribe_test

import (
	"context"
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

// rewritten is a Source of one command a block, whose history can be replaced. At its end it is idle.
type rewritten struct {
	blocks []*stream.Signed
	// checks says that it judges positions itself, as a node does. Otherwise it only passes blocks on.
	checks bool
	// oldest is the first index that is not trimmed, and now the time of idle blocks.
	oldest uint64
	now    stream.Time
	open   int
}

func (r *rewritten) Open() (subscribe.Cursor, error) { r.open++; return r, nil }
func (r *rewritten) Close()                          { r.open-- }

func (r *rewritten) Block(ctx context.Context, at subscribe.Position) (*stream.Signed, error) {
	head := *r.blocks[len(r.blocks)-1]
	if _, err := at.Admits(head.Epoch, head.Branch); r.checks && err != nil {
		return nil, err
	}
	if at.Index < r.oldest {
		return nil, &subscribe.TrimmedError{Index: at.Index, Oldest: r.oldest}
	}
	if at.Index < head.NextIndex() {
		return r.blocks[at.Index-1], nil
	}
	select {
	case <-ctx.Done():
	case <-time.After(100 * time.Millisecond):
		if at.Index == head.NextIndex() {
			head.FirstIndex, head.Count, head.Time = at.Index, 0, r.now
			return &head, nil
		}
		<-ctx.Done()
	}
	return nil, ctx.Err()
}

// past is the trails of some blocks, and the branch that the third begins, if any.
type past struct {
	branch uint64
	trails []uint64
}

const blackout, laterBlackout, vouch = 30, 40, 31

// unknown stands for an *UnknownHistoryError, in place of the index from which to undo.
const unknown = math.MaxUint64

func (r *rewritten) set(to past) {
	r.blocks = nil
	for i, trail := range to.trails {
		n := uint64(i + 1)
		h := stream.Header{Number: n, FirstIndex: n, Count: 1, LastSlot: n, Time: stream.Time(n), Lease: stream.LeaseClock{Trail: trail}}
		if n >= 3 && to.branch > 0 {
			h.Branch = stream.Branch{Number: to.branch, FirstIndex: 3, FirstBlock: 3}
		}
		r.blocks = append(r.blocks, &stream.Signed{Epoch: stream.Epoch{Number: 20, FirstIndex: 1}, Block: stream.Block{Header: h, Body: stream.AppendEntry(nil, stream.Entry{})}})
	}
}

// next asks as a handler does, between its keepalives.
func next(t *testing.T, s *subscribe.Subscription) (run subscribe.Run, err error) {
	for began := time.Now(); time.Since(began) < time.Minute; {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		run, err = s.Next(ctx)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	return run, err
}

func undoneFrom(err error) uint64 {
	switch err := err.(type) { //nolint:errorlint // programs may assert the type
	case *subscribe.EpochError:
		return err.FirstIndex
	case *history.UnknownHistoryError:
		return unknown
	}
	return 0
}

func TestAPositionProvesItsHistory(t *testing.T) {
	read, same := past{0, []uint64{1, 2, 3, 4}}, []uint64{1, 2, 3, 4, 5}
	for name, c := range map[string]struct {
		before, after past
		source        rewritten
		// undo is 0 if the reader goes on.
		undo       uint64
		onlyStored bool
	}{
		"the same commands, told by the node":  {read, past{blackout, same}, rewritten{checks: true}, 0, false},
		"the same commands, told by the block": {read, past{blackout, same}, rewritten{}, 0, false},
		"the same, renamed twice":              {past{blackout, read.trails}, past{laterBlackout, same}, rewritten{checks: true}, 0, false},
		"the same, trimmed up to the last":     {read, past{blackout, same}, rewritten{checks: true, oldest: 4}, 0, false},
		"the same, all trimmed":                {read, past{blackout, same}, rewritten{checks: true, oldest: 5}, 3, false},
		"the same epoch, all trimmed":          {read, past{0, same}, rewritten{checks: true, oldest: 5}, 0, false},
		"another last command":                 {read, past{blackout, []uint64{1, 2, 3, 9, 5}}, rewritten{checks: true}, 3, false},
		"another, told by the block":           {read, past{blackout, []uint64{1, 2, 8, 9, 5}}, rewritten{}, 3, false},
		"a history that ends too soon":         {read, past{blackout, same[:3]}, rewritten{checks: true, now: 9}, 3, false},
		"one whose clocks have gone back":      {read, past{blackout, same[:3]}, rewritten{checks: true, now: 3}, 3, false},
		"blocks of format 2":                   {past{0, make([]uint64, 4)}, past{blackout, []uint64{0, 0, 0, 0, 5}}, rewritten{checks: true}, 3, false},
		"others after a vouch":                 {read, past{vouch, []uint64{1, 2, 8, 9, 5}}, rewritten{checks: true}, 3, false},
		"others in the same epoch":             {read, past{0, []uint64{1, 2, 8, 9, 5}}, rewritten{checks: true}, unknown, true},
	} {
		for _, stored := range []bool{true, c.onlyStored} {
			synctest.Test(t, func(t *testing.T) {
				source := &rewritten{}
				source.set(c.before)
				s, _ := subscribe.Open(source, subscribe.Position{})
				var run subscribe.Run
				for range c.before.trails {
					run, _ = next(t, s)
				}
				if stored {
					s.Close()
					s, _ = subscribe.Open(source, subscribe.Position{Index: run.NextIndex(), Epoch: run.EpochNumber(), Proof: run.Proof})
				}
				*source, source.open = c.source, 1
				source.set(c.after)
				run, err := next(t, s)
				if undoneFrom(err) != c.undo || c.undo == 0 && (err != nil || run.From != 5 || run.Branch.Number != c.after.branch) {
					t.Errorf("%s, stored %v: got %+v, %v", name, stored, run, err)
				}
				if s.Close(); source.open != 0 {
					t.Errorf("%s: %d cursors are left open", name, source.open)
				}
			})
		}
	}
}

func TestAProofSpeaksOnlyForThePositionsAfterItsCommands(t *testing.T) {
	proof := stream.Proof{FirstIndex: 5, Count: 2, Time: 1 << 60, Trail: 9}
	text := history.Proof{Proof: proof}.Text()
	for at, speaks := range map[subscribe.Position]bool{
		{Index: 5, Epoch: 20, Proof: text}: false,
		{Index: 6, Epoch: 20, Proof: text}: true,
		{Index: 7, Epoch: 20, Proof: text}: true,
		{Index: 8, Epoch: 20, Proof: text}: false,
		{Index: 6, Epoch: 0, Proof: text}:  false,
	} {
		if got, err := at.ReadProof(); err != nil || (got.Proof == proof) != speaks {
			t.Errorf("%+v has the proof %+v and the error %v", at, got, err)
		}
	}
	for _, bad := range []string{text[:len(text)-2], text + "AAAA", "B" + text[1:], "null", " " + text} {
		if _, err := subscribe.Open(&rewritten{}, subscribe.Position{Index: 6, Epoch: 20, Proof: bad}); !errors.Is(err, history.ErrBadProof) {
			t.Errorf("the proof %q gave %v", bad, err)
		}
	}
}

func TestAChangedProofNeverSaysToUndo(t *testing.T) {
	source := &rewritten{checks: true}
	source.set(past{0, []uint64{1, 2, 3}})
	for _, block := range source.blocks {
		block.Format, block.Body = stream.Format5, stream.AppendCommand(stream.AppendSender(nil, 1, "app", nil), 1, nil, nil)
	}
	text, refused := history.Proof{Proof: source.blocks[1].Proof()}.Text(), 0
	for i := range text {
		at := subscribe.Position{Index: 3, Epoch: 20, Proof: text[:i] + "w" + text[i+1:]}
		err := subscribe.Check(t.Context(), source, at)
		if err == nil {
			continue
		}
		if refused++; !errors.Is(subscribe.FinalError(subscribe.ToConnect(err), at), history.ErrBadProof) {
			t.Errorf("with character %d changed: %v", i, err)
		}
	}
	if refused < len(text)/2 {
		t.Errorf("only %d of %d were refused", refused, len(text))
	}
}
