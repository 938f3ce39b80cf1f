package subscribe_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/rigs/knownbug"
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

// history is the trails of some blocks, and the branch that the third begins, if any.
type history struct {
	branch uint64
	trails []uint64
}

const blackout, laterBlackout, vouch = 30, 40, 31

func (r *rewritten) set(to history) {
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

func TestAPositionProvesItsHistory(t *testing.T) {
	read, same := history{0, []uint64{1, 2, 3, 4}}, []uint64{1, 2, 3, 4, 5}
	for name, c := range map[string]struct {
		before, after history
		source        rewritten
		// undo is 0 if the reader goes on.
		undo       uint64
		onlyStored bool
	}{
		"the same commands, told by the node":  {read, history{blackout, same}, rewritten{checks: true}, 0, false},
		"the same commands, told by the block": {read, history{blackout, same}, rewritten{}, 0, false},
		"the same, renamed twice":              {history{blackout, read.trails}, history{laterBlackout, same}, rewritten{checks: true}, 0, false},
		"the same, trimmed up to the last":     {read, history{blackout, same}, rewritten{checks: true, oldest: 4}, 0, false},
		"the same, all trimmed":                {read, history{blackout, same}, rewritten{checks: true, oldest: 5}, 3, false},
		"the same epoch, all trimmed":          {read, history{0, same}, rewritten{checks: true, oldest: 5}, 0, false},
		"another last command":                 {read, history{blackout, []uint64{1, 2, 3, 9, 5}}, rewritten{checks: true}, 3, false},
		"another, told by the block":           {read, history{blackout, []uint64{1, 2, 8, 9, 5}}, rewritten{}, 3, false},
		"a history that ends too soon":         {read, history{blackout, same[:3]}, rewritten{checks: true, now: 9}, 3, false},
		"one whose clocks have gone back":      {read, history{blackout, same[:3]}, rewritten{checks: true, now: 3}, 3, false},
		"blocks of format 2":                   {history{0, make([]uint64, 4)}, history{blackout, []uint64{0, 0, 0, 0, 5}}, rewritten{checks: true}, 3, false},
		"others after a vouch":                 {read, history{vouch, []uint64{1, 2, 8, 9, 5}}, rewritten{checks: true}, 3, false},
		"others in the same epoch":             {read, history{0, []uint64{1, 2, 8, 9, 5}}, rewritten{checks: true}, 1, true},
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
				undo, told := err.(*subscribe.EpochError) //nolint:errorlint // programs may assert the type
				if c.undo == 0 && (err != nil || run.From != 5 || run.Branch.Number != c.after.branch) || c.undo > 0 && (!told || undo.FirstIndex != c.undo) {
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
	text := subscribe.ProofText(proof)
	for at, speaks := range map[subscribe.Position]bool{{5, 20, text}: false, {6, 20, text}: true, {7, 20, text}: true, {8, 20, text}: false, {6, 0, text}: false} {
		if got, err := at.ReadProof(); err != nil || (got == proof) != speaks {
			t.Errorf("%+v has the proof %+v and the error %v", at, got, err)
		}
	}
	for _, bad := range []string{text[:len(text)-2], text + "AAAA", "B" + text[1:], "null", " " + text} {
		if _, err := subscribe.Open(&rewritten{}, subscribe.Position{Index: 6, Epoch: 20, Proof: bad}); !errors.Is(err, subscribe.ErrBadProof) {
			t.Errorf("the proof %q gave %v", bad, err)
		}
	}
}

func TestAChangedProofNeverSaysToUndo(t *testing.T) {
	source := &rewritten{checks: true}
	source.set(history{0, []uint64{1, 2, 3}})
	for _, block := range source.blocks {
		block.Format, block.Body = stream.Format5, stream.AppendCommand(stream.AppendSender(nil, 1, "app", nil), 1, nil, nil)
	}
	text, refused := subscribe.ProofText(source.blocks[1].Proof()), 0
	for i := range text {
		at := subscribe.Position{Index: 3, Epoch: 20, Proof: text[:i] + "w" + text[i+1:]}
		err := subscribe.Check(t.Context(), source, at)
		if err == nil {
			continue
		}
		if refused++; !errors.Is(subscribe.FinalError(subscribe.ToConnect(err), at), subscribe.ErrBadProof) {
			t.Errorf("with character %d changed: %v", i, err)
		}
	}
	if refused < len(text)/2 {
		t.Errorf("only %d of %d were refused", refused, len(text))
	}
}

func TestARestoreUndoesNothingOfItsBackupForAReaderOfALaterBlackout(t *testing.T) {
	const blackout = 70
	restored := stream.Epoch{Number: 20, FirstIndex: 1}.Restored(3)
	restored.Number = 80
	_, err := subscribe.Position{Index: 5, Epoch: blackout}.Admits(restored, stream.Branch{})
	if undo, is := errors.AsType[*subscribe.EpochError](err); is && undo.FirstIndex == 3 {
		err = nil
	}
	knownbug.Always(t, "A reader whose epoch the cluster does not recall is told to undo everything", err)
}
