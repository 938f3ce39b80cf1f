package archive_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/stream"
)

func second(n int) stream.Time {
	return stream.TimeOf(archivetest.Start.Add(time.Duration(n) * time.Second))
}

func TestQueriesSkipNothingInSilence(t *testing.T) {
	b := newFullBed(t)
	b.log.Grow(19, "a")
	b.log.Trim(11)
	b.write()
	b.set(b.names("/blocks/")[3], nil) // blocks 21 to 24
	for _, c := range []struct {
		query       archive.Query
		first, next uint64
		fails       func(error) bool
	}{
		{archive.Query{}, 21, 41, isA[*archive.GapError]},
		{archive.Query{From: 20}, 0, 0, isA[*archive.ExpiredError]},
		{archive.Query{Since: second(10)}, 0, 0, isA[*archive.ExpiredError]},
		{archive.Query{From: 21, Until: second(20)}, 21, 39, nil},
		{archive.Query{Since: second(12), Until: second(14)}, 23, 27, nil},
		{archive.Query{From: 1, Since: second(17), Until: second(18)}, 33, 35, nil},
		{archive.Query{Since: second(20), Until: second(21)}, 39, 41, isA[*archive.GapError]},
		{archive.Query{Since: second(24)}, 0, 0, isA[*archive.GapError]},
		{archive.Query{From: 48}, 0, 0, isA[*archive.GapError]},
		{archive.Query{Since: second(25)}, 49, 81, nil},
		{archive.Query{From: 49}, 49, 81, nil},
		{archive.Query{From: 81}, 0, 0, nil},
		{archive.Query{Since: second(41)}, 0, 0, nil},
	} {
		got, err := b.read(b.log, 0, c.query)
		if got.First != c.first || got.Next != c.next || (c.fails == nil) != (err == nil) || (err != nil && !c.fails(err)) {
			t.Errorf("%+v: read %v, %v", c.query, got, err)
		}
	}
}

func TestAnHourIsFoundInAMonthWithoutReadingTheRest(t *testing.T) {
	b := newBed(t)
	for range 30 * 24 * 3 {
		b.log.Append(20*time.Minute, stream.Command{Data: []byte("x")})
	}
	b.write()
	var reads, listings atomic.Int64
	b.store.Before(func(call, name string) error {
		if call == "list" {
			listings.Add(1)
		} else if strings.Contains(name, "/blocks/") {
			reads.Add(1)
		}
		return nil
	})
	got, err := b.read(b.log, 0, archive.Query{Since: second(400 * 3600), Until: second(401 * 3600)})
	if got != (stream.Indexes{First: 1200, Next: 1203}) || err != nil || reads.Load() > 4 || listings.Load() > 50 {
		t.Errorf("read %v from %d runs, with %d listings: %v", got, reads.Load(), listings.Load(), err)
	}
}

func TestHistoriesStayApart(t *testing.T) {
	for name, undo := range map[string]func(*archivetest.Log, uint64) *archivetest.Log{
		"old copies": (*archivetest.Log).RollBack,
		"restore":    (*archivetest.Log).Restore,
	} {
		t.Run(name, func(t *testing.T) {
			b := newFullBed(t)
			b.write()
			old := b.log
			b.log = undo(old, 14)
			b.log.Trim(11)
			b.log.Grow(3, "b")
			b.write()
			b.hasAllFrom(1)

			old.Grow(9, "a") // A writer that still hears the old cores does no harm.
			b.write(func(w *archive.Writer) { w.Source, w.Registry = old.Source(b.core), nil })
			b.hasAllFrom(1)
			if got, err := b.read(old, 100, archive.Query{}); got != (stream.Indexes{First: 1, Next: 61}) || err != nil {
				t.Errorf("of the old history it has %v: %v", got, err)
			}

			b.log = undo(b.log, 16).RollBack(15)
			b.log.Grow(20, "c")
			b.write()
			b.hasAllFrom(1)
		})
	}
}

// restoreTrimmed restores the log up to a block, as a core that begins with another, and archives it.
func (b *bed) restoreTrimmed(from *archivetest.Log, first, last uint64) {
	b.Helper()
	b.log = from.Restore(last)
	b.log.Trim(first)
	b.log.Grow(3, fmt.Sprint("after", last))
	b.write()
}

func TestARestoreMayGoBackBehindTheStartOfTheOneBefore(t *testing.T) {
	b := newFullBed(t)
	b.log.MakeCheckpoint()
	b.log.Grow(9, "a")
	b.write()
	original := b.log
	b.restoreTrimmed(original, 22, 25)
	b.restoreTrimmed(original.Restore(25), 11, 14)
	b.hasAllFrom(1)
}

func TestARestoreMayGoBackBehindMoreThanAnEpochRecalls(t *testing.T) {
	b := newFullBed(t)
	b.log.MakeCheckpoint()
	b.log.Grow(9, "a")
	b.write()
	untrimmed := b.log
	for range stream.MaxForks {
		b.restoreTrimmed(untrimmed, 22, 25)
		untrimmed = untrimmed.Restore(25)
	}
	b.restoreTrimmed(untrimmed, 11, 14)
	b.hasAllFrom(1)
}

func TestDamageWhereTwoEpochsMeetDoesNotPassForTheArchivesStart(t *testing.T) {
	for name, content := range map[string][]byte{"missing": nil, "damaged": []byte("rubbish")} {
		t.Run(name, func(t *testing.T) {
			b := newFullBed(t)
			b.write()
			b.restoreTrimmed(b.log, 11, 14)
			b.set(b.names("/blocks/")[3], content) // blocks 9 to 12
			got, err := b.read(b.log, 0, archive.Query{})
			if got != (stream.Indexes{First: 1, Next: 17}) || (!isA[*archive.GapError](err) && !isA[*archive.DamageError](err)) {
				t.Errorf("from the start it read %v: %v", got, err)
			}
			if got, err := b.read(b.log, 0, archive.Query{From: 21}); got != (stream.Indexes{First: 21, Next: 35}) || err != nil {
				t.Errorf("of the later epoch it read %v: %v", got, err)
			}
		})
	}
}

// trimmedLog has blocks before the oldest that readers get, as a core does between a checkpoint and its trim point.
type trimmedLog struct {
	*archivetest.Log
	oldest uint64
}

func (l trimmedLog) Oldest() stream.Header { return l.Block(l.oldest).Header }

func TestARestoredEpochNeedsNoEarlierCopyOfItsBlocks(t *testing.T) {
	b := newFullBed(t)
	b.write()
	b.log = b.log.Restore(20)
	source := b.log.Source(b.core)
	source.Log = trimmedLog{b.log, 19}
	b.write(func(w *archive.Writer) { w.Source = source })
	b.set(b.names("/blocks/")[4], nil) // the earlier epoch's blocks 13 to 16
	if got, err := b.read(b.log, 0, archive.Query{}); got != (stream.Indexes{First: 1, Next: 41}) || err != nil {
		t.Errorf("read %v: %v", got, err)
	}
}

func TestAnotherEpochStandsInOnlyForWhatTheRestoreKept(t *testing.T) {
	for name, content := range map[string][]byte{"missing": nil, "damaged": []byte("rubbish")} {
		for _, first := range []uint64{1, 11} {
			t.Run(fmt.Sprint(name, " from ", first), func(t *testing.T) {
				b := newFullBed(t)
				b.write()
				old, earlier := b.log, b.names("/blocks/")
				b.log = old.Restore(14)
				if first > 1 {
					b.log.Trim(first)
				}
				b.log.Grow(9, "b")
				b.write()
				runs := b.names("/blocks/")[len(earlier):]
				forked := len(runs) - 3 // blocks 13 to 16
				for _, run := range runs[:forked] {
					b.set(run, content)
				}
				if got, err := b.read(b.log, 0, archive.Query{}); got != (stream.Indexes{First: 1, Next: 47}) || err != nil {
					t.Errorf("without its own copy of blocks 1 to 12 it read %v: %v", got, err)
				}
				b.set(runs[forked], content) // Nothing then vouches for block 14, the last that was kept.
				if got, err := b.read(b.log, 0, archive.Query{}); got != (stream.Indexes{First: 1, Next: 27}) || err == nil {
					t.Errorf("without the first blocks after the restore it read %v: %v", got, err)
				}
			})
		}
	}
}

func TestARestoredHistoryHasTheSnapshotsOfItsPast(t *testing.T) {
	b := newFullBed(t)
	replaced := b.log.Publish("yard_7", []byte("state"))
	b.write()
	b.log = b.log.Restore(21)
	b.log.Grow(1, "b")
	b.log.Publish("yard_7", []byte("later"))
	b.write()
	content := must(b.history().Snapshot(t.Context(), replaced))(t)
	got := must(io.ReadAll(content))(t)
	if err := content.Close(); string(got) != "state" || err != nil {
		t.Errorf("read %q: %v", got, err)
	}
}

// failRuns has the store take no run until the returned function is called.
func (b *bed) failRuns() (heal func()) {
	b.store.Before(func(call, name string) error {
		if call == "put" && strings.Contains(name, "/blocks/") {
			return syscall.ENOSPC
		}
		return nil
	})
	return func() { b.store.Before(func(string, string) error { return nil }) }
}

func TestARestoredHistoryIsWholeWhileItIsCopiedAgain(t *testing.T) {
	for name, undone := range map[string]bool{"from the newest branch": false, "from an undone branch": true} {
		t.Run(name, func(t *testing.T) {
			b := newFullBed(t)
			b.write()
			original := b.log
			b.log = original.RollBack(12)
			b.log.Grow(9, "b")
			b.write()
			if undone {
				b.log = original
			}
			heal := b.failRuns()
			for _, last := range []uint64{18, 15} {
				b.log = b.log.Restore(last)
				if err := b.once(); !errors.Is(err, syscall.ENOSPC) {
					t.Fatal(err)
				}
				b.hasAllFrom(1)
			}
			heal()
			b.log.Grow(2, "c")
			b.write()
			b.hasAllFrom(1)
		})
	}
}

func TestARestoredHistoryThatAWriterHasOnlyBegunDoesNotPassForEmpty(t *testing.T) {
	b := newFullBed(t)
	b.write()
	old, before := b.log, b.store.Objects()
	b.log = old.Restore(18)
	for nth, killed := int64(1), true; killed; nth++ {
		b.store.SetObjects(before)
		b.dieAt(nth)
		killed = b.once() != nil
		b.store.Before(nil)
		want := old
		if len(b.names("200/manifest")) > 0 {
			want = b.log
		}
		got, err := b.read(want, 0, archive.Query{})
		if err := errors.Join(err, b.verify().Err()); err != nil || got.First != 1 || got.Next != want.Last().NextIndex() {
			t.Fatalf("after a kill at step %d it read %v: %v", nth, got, err)
		}
	}
	for _, name := range b.names("200/manifest") { // v0.4.0 wrote these first.
		before[name] = b.store.Objects()[name]
	}
	b.store.SetObjects(before)
	b.hasAllFrom(1)
}

func TestATrimSinceARestoreIsAGapLikeAnyOther(t *testing.T) {
	for name, blackout := range map[string]bool{"plain": false, "after a blackout that no writer saw": true} {
		t.Run(name, func(t *testing.T) {
			b := newFullBed(t)
			b.write()
			if blackout {
				b.log = b.log.RollBack(21)
				b.log.Grow(1, "b")
			}
			b.log = b.log.Restore(b.log.Last().Number)
			b.log.Grow(26-int(b.log.Last().Number), "c")
			b.log.MakeCheckpoint()
			b.log.Grow(2, "c")
			b.log.Trim(27)
			if err := b.once(); err == nil || !strings.Contains(err.Error(), "commands 43 to 52") {
				t.Fatal(err)
			}
			b.write(acceptingGaps)
			if got, err := b.read(b.log, 0, archive.Query{}); got.First != 1 || got.Next != 43 || !isA[*archive.GapError](err) {
				t.Errorf("read %v: %v", got, err)
			}
			if got, err := b.read(b.log, 0, archive.Query{From: 53}); got.Next != 57 || errors.Join(err, b.verify().Err()) != nil {
				t.Errorf("after the gap it read %v: %v, %v", got, err, b.verify().Err())
			}
		})
	}
}

func TestATrimSinceARestoreHidesNothingThatTheCoresStillHave(t *testing.T) {
	b := newFullBed(t)
	b.write()
	b.log = b.log.Restore(21)
	b.log.Grow(7, "b")
	source := b.log.Source(b.core)
	source.Log = trimmedLog{b.log, 27}
	b.write(func(w *archive.Writer) { w.Source = source })
	b.hasAllFrom(1)
}

func TestAnEpochGoesOnThroughABlackoutThatUndidNothing(t *testing.T) {
	b := newFullBed(t)
	b.write()
	old := b.log.RollBack(21)
	old.Grow(9, "b")
	b.log = old
	b.write()
	b.log = old.Restore(25)
	b.write()
	for _, epoch := range []uint64{100, b.verify().Epochs[0].Lines[0].Epoch} {
		if got, err := b.read(old, epoch, archive.Query{}); got != (stream.Indexes{First: 1, Next: 61}) || err != nil {
			t.Errorf("of epoch %d it read %v: %v", epoch, got, err)
		}
	}
}

func TestTheLossOfAnEarlierEpochDoesNotPassForTheArchivesStart(t *testing.T) {
	b := newFullBed(t)
	b.write()
	earlier := b.names("100/")
	b.restoreTrimmed(b.log, 11, 14)
	for _, name := range earlier {
		b.set(name, nil)
	}
	for _, from := range []uint64{0, 1, 21} {
		if got, err := b.read(b.log, 0, archive.Query{From: from}); isA[*archive.DamageError](err) == (from == 21) {
			t.Errorf("from %d it read %v: %v", from, got, err)
		}
	}
}

func TestRestoredCoresKeepWhatTheWriterHasYetToCopyAgain(t *testing.T) {
	b := newFullBed(t)
	b.write()
	b.log = b.log.Restore(21)
	b.failRuns()
	if err := b.once(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	if reach, _ := b.reported(); reach.Number != 0 {
		t.Errorf("the cores may trim up to block %d, and the writer needs block 1", reach.Number)
	}
}

func TestANewArchiveNeedsNoBlockThatATrimIsStillDeleting(t *testing.T) {
	b := newFullBed(t)
	source := b.log.Source(b.core)
	source.Log = trimmedLog{b.log, 13}
	b.store.Before(func(call, name string) error {
		if call == "put" && strings.Contains(name, "/starts/") {
			b.log.Trim(11)
		}
		return nil
	})
	b.write(func(w *archive.Writer) { w.Source = source })
	b.hasAllFrom(25)
}

func TestAWriterThatMissedTwoBlackoutsFindsWhereTheyBegan(t *testing.T) {
	b := newFullBed(t)
	b.write()
	b.log = b.log.RollBack(14)
	b.log.Append(time.Second) // This branch has no command, so the next does not name it.
	b.log = b.log.RollBack(15)
	b.log.Grow(20, "c")
	b.write()
	b.hasAllFrom(1)
}

func TestANewArchiveBeginsAfterBlackoutsThatAreTrimmed(t *testing.T) {
	b := newFullBed(t)
	for range 2 {
		b.log = b.log.RollBack(b.log.Last().Number)
		b.log.Grow(2, "b")
	}
	b.log.MakeCheckpoint()
	b.log.Grow(2, "b")
	b.log.Trim(26)
	b.write()
	b.hasAllFrom(51)
}

func TestOldCopiesMayGoBackBehindTheArchivesStart(t *testing.T) {
	b := newFullBed(t)
	old := b.log.RollBack(5)
	b.log.Trim(11)
	b.write()
	b.hasAllFrom(21)
	b.log = old
	b.log.Grow(2, "b")
	b.write()
	b.hasAllFrom(1)
}

func TestOtherCommandsUnderTheSameEpochAreRefused(t *testing.T) {
	b := newFullBed(t)
	b.write()
	b.log = archivetest.NewLog()
	b.log.Grow(30, "other")
	if err := b.once(); !isA[*archive.RefusedError](err) || b.history().End.Block != 21 {
		t.Error(err)
	}
}

func TestAHistoryThatTheArchiveWouldCallUndoneIsRefused(t *testing.T) {
	for name, replace := range map[string]func(b *bed){
		"overruled": func(b *bed) {
			original := b.log
			undone := b.archiveUnderAFastClock()
			b.log = original.RollBack(21)
			b.log.Grow(2, "live")
			b.write()
			b.log = undone
		},
		"restore": func(b *bed) {
			original := b.log
			b.log = original.Restore(21).Restore(21)
			b.log.Grow(2, "undone")
			b.write()
			b.log = original.Restore(21)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newFullBed(t)
			replace(b)
			b.log.Grow(5, "more")
			err := b.once()
			if reach, problem := b.reported(); !isA[*archive.RefusedError](err) || reach.Number > 21 || problem == "" {
				t.Errorf("the cluster was told of block %d, and %q: %v", reach.Number, problem, err)
			}
		})
	}
}

// archiveUnderAFastClock returns a log whose branch has a higher number than those of the next two blackouts.
func (b *bed) archiveUnderAFastClock(options ...func(*archive.Writer)) *archivetest.Log {
	b.log = b.log.RollBack(21).RollBack(21).RollBack(21)
	b.log.Grow(2, "undone")
	b.log.MakeCheckpoint()
	b.log.Grow(9, "undone")
	b.write(options...)
	return b.log
}

func TestAnArchiveGivesNoUndoneHistoryThatAFastClockHasNumbered(t *testing.T) {
	for name, retention := range map[string]time.Duration{"whole": 0, "cut within the undone": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			for nth, killed := int64(1), true; killed; nth++ {
				b := newFullBed(t)
				b.log.Retire("yard_7")
				b.log.MakeCheckpoint()
				original := b.log
				undone := b.archiveUnderAFastClock(retaining(retention))
				b.log = original.RollBack(21)
				b.log.Grow(5, "live")
				b.dieAt(nth)
				err := b.once()
				killed = err != nil && !isA[*archive.RefusedError](err)
				b.store.Before(nil)
				b.write()
				b.hasAllFrom(1)

				b.log = b.log.RollBack(24)
				b.log.Grow(1, "later")
				b.write()
				b.hasAllFrom(1)
				got, err := b.read(undone, undone.Last().Branch.Number, archive.Query{From: 49})
				if got.Next != undone.Last().NextIndex() || err != nil {
					t.Fatalf("of the undone history it read %v: %v", got, err)
				}
			}
		})
	}
}
