package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func consent(store.Report) error { return nil }

// isOnly reports whether a doubt has one reason, and no other joined to it. A backup keeps only its text.
func isOnly(doubt, want error) bool {
	return strings.HasSuffix(doubt.Error(), want.Error()) && !strings.Contains(doubt.Error(), "\n")
}

// doubting is the consent to a sound log whose end is in doubt for one reason.
func doubting(want error) func(store.Report) error {
	return func(r store.Report) error {
		if r.Err() == nil && !isOnly(r.Doubt, want) {
			return fmt.Errorf("another doubt than expected: %w", r.Doubt)
		}
		return r.Err()
	}
}

// restoreDamaged backs up /data and restores that, and opens the result. Neither may go on without consent.
func (r *rig) restoreDamaged() (store.Report, record.State) {
	r.t.Helper()
	_, err := restoretest.Backup(r.config.FS, "/data", "/backup")
	wantError(r.t, err, store.ErrDamaged)
	_, err = restoretest.BackupIf(r.config.FS, "/data", "/backup", consent)
	r.must(err)
	r.config.Dir = "/restored"
	_, err = restoretest.Restore(r.fs, "/backup", r.config.Dir, identity)
	wantError(r.t, err, store.ErrDamaged)
	report, err := restoretest.RestoreIf(r.fs, "/backup", r.config.Dir, identity, consent)
	r.must(err)
	state := r.open()
	if !state.Voter.Whole || state.Last != report.End {
		r.t.Fatalf("the restore was to end at %+v, and a start finds %+v: %v", report.End, state, r.log.Damage())
	}
	return report, state
}

func TestTheLastDiskIsRestoredThoughOneBlockIsDamaged(t *testing.T) {
	for _, harm := range []string{"a flipped bit", "a bad sector", "a flipped bit that a start has met"} {
		t.Run(harm, func(t *testing.T) {
			r := newFoundedRig(t)
			r.useOneSegment()
			r.fill(10)
			padding := string(make([]byte, 5000))
			lost := r.appendBlock(padding+"no other disk has this"+padding, 0)
			r.fill(10)
			r.checkpoint()
			last := r.appendBlock("the last", 0)
			r.must(r.log.Close())
			if name := slices.Max(r.files(".log")); harm == "a bad sector" {
				worn := &faultfs.Worn{FS: r.fs}
				worn.Break("/data/"+name, int64(bytes.Index(r.fs.Snapshot("/data")[name], []byte("no other disk"))))
				r.config.FS = worn
			} else {
				r.spoilBlock("no other disk has this", 0)
			}
			if harm == "a flipped bit that a start has met" {
				r.open()
				r.must(r.log.Close())
			}

			report, state := r.restoreDamaged()
			if state.Last != last.Header || !slices.Equal(r.checkBlocks(), []uint64{lost.Number}) {
				t.Fatalf("the restored log ends at %+v, and lacks the blocks %v", state.Last, r.checkBlocks())
			}
			if want := []stream.Indexes{{First: lost.FirstIndex, Next: lost.NextIndex()}}; !slices.Equal(report.Holes, want) {
				t.Fatalf("it reports %v as lost, want %v", report.Holes, want)
			}
		})
	}
}

func TestARestoreEndsBeforeAHoleThatNoCheckpointFollows(t *testing.T) {
	r := newFoundedRig(t)
	r.fill(30)
	good := r.appendBlock("good", 0)
	r.appendBlock("no other disk has this", 0)
	var last stream.Block
	for range 50 {
		last = r.appendBlock("after the hole", 0)
	}
	r.must(r.log.Close())
	r.spoilBlock("no other disk has this", 0)

	report, state := r.restoreDamaged()
	if state.Last != good.Header || report.Last != last.Header || r.log.Bootstrap().Epoch.FirstIndex != good.NextIndex() {
		t.Fatalf("the restored log ends at %+v, of %+v, under %+v", state.Last, report.Last, r.log.Bootstrap())
	}
	r.appendBlock("new", 1)
	r.fs.PowerCut()
	r.open()
	r.checkIntact()
	exported := 0
	for _, err := range r.archived("/backup").Read(t.Context(), archive.Query{From: good.NextIndex() + 1}) {
		r.must(err)
		exported++
	}
	if exported != 50 {
		t.Fatalf("the backup has %d of the 50 blocks after the hole", exported)
	}
}

func TestNobodyIsAskedToAcceptWhatTheCopysOwnDiskHasSpoiled(t *testing.T) {
	r := newFoundedRig(t)
	r.fill(5)
	_, err := restoretest.Backup(r.fs, "/data", "/good")
	r.must(err)
	worn := &faultfs.Worn{FS: r.fs}
	worn.Rot("/backup/"+lastRun(r.fs.Snapshot("/good")), 30)
	_, err = restoretest.BackupIf(worn, "/data", "/backup", consent)
	wantError(t, err, store.ErrDamaged)
}

// agreement decides slots as a core does, and stores what the core would.
type agreement struct {
	*rig
	seq    *sequencer.Sequencer
	slot   uint64
	client stream.ClientID
	sent   uint64
	// cut are all blocks, and acknowledged is the last index that a client was told.
	cut          []stream.Block
	acknowledged uint64
}

func newAgreement(r *rig) *agreement {
	r.must(r.log.SetBootstrap(epoch70))
	seq, err := sequencer.Replay(sequencer.DefaultLimits, record.State{}, r.log.ReadBlock)
	r.must(err)
	a := &agreement{rig: r, seq: seq}
	a.client = a.decide([]sequencer.Submitted{{Opening: &sequencer.Opening{}}}, true, true)[0].Client
	return a
}

// commands returns the client's next few, after a repeat of its last.
func (a *agreement) commands() (entries []sequencer.Submitted) {
	from := max(a.sent, 1)
	a.sent += 1 + a.rng.Uint64N(3)
	for seq := from; seq <= a.sent; seq++ {
		origin := &sequencer.Origin{Client: a.client}
		entries = append(entries, sequencer.Submitted{Origin: origin, Seq: seq, Data: fmt.Appendf(nil, "<command %d>", seq)})
	}
	return entries
}

// accept stores the next slot's value, as one that follows a trail.
func (a *agreement) accept(entries []sequencer.Submitted, seal bool, trail uint64) (record.Batch, record.Value) {
	a.slot++
	batch := record.Batch{ID: record.BatchID{Run: 1, Seq: a.slot}, Entries: sequencer.EncodeBatch(entries, 0)}
	value := record.Value{Batches: []record.BatchID{batch.ID}, Seal: seal, Time: stream.Time(a.slot)}
	value.Step = record.Step{After: max(trail, 1), Micros: 1}
	a.must(a.log.Append([]record.Record{batch, record.Accept{Slot: a.slot, Ballot: record.Ballot{Round: 1}, Value: value}}))
	return batch, value
}

func (a *agreement) decide(entries []sequencer.Submitted, seal, storeBlock bool) []sequencer.Outcome {
	batch, value := a.accept(entries, seal, a.seq.LeaseClock().Trail)
	outcomes := a.seq.Apply(batch, nil)
	a.seq.Advance(value)
	a.acknowledged = a.seq.LastIndex()
	if seal {
		cut, stored := a.seq.Seal(a.slot)
		a.cut = append(a.cut, cut.Block())
		if storeBlock {
			a.must(a.log.Append([]record.Record{stored}))
		}
	}
	return outcomes
}

func TestARestoreBringsBackTheAcknowledgedCommandsThatAreInNoBlock(t *testing.T) {
	eachSeed(t, 100, func(r *rig) {
		a := newAgreement(r)
		for range r.rng.IntN(20) {
			a.decide(a.commands(), r.rng.IntN(3) == 0, true)
		}
		stored := r.log.Last()
		for range 1 + r.rng.IntN(8) {
			a.decide(a.commands(), r.rng.IntN(3) == 0, false)
		}
		switch r.rng.IntN(3) {
		case 0: // It is left from a ballot that was overruled.
			a.accept(a.commands(), false, 77)
		case 1: // The slot before it is missing.
			a.slot++
			a.accept(a.commands(), false, a.seq.LeaseClock().Trail)
		}
		r.fs.PowerCut()

		doubt := store.ErrUnproven
		if !store.HasNote(r.fs, "/data") {
			doubt = store.ErrUnnoted
		}
		made, err := restoretest.BackupIf(r.fs, "/data", "/backup", doubting(doubt))
		r.must(err)
		r.config.Dir = "/restored"
		_, err = restoretest.RestoreIf(r.fs, "/backup", r.config.Dir, identity, doubting(doubt))
		r.must(err)
		state, bootstrap := r.open(), r.log.Bootstrap()
		if made.Last != stored || made.End != state.Last || state.Last.NextIndex() != a.acknowledged+1 {
			r.t.Fatalf("%d commands were acknowledged; the backup is %+v, and the restore %+v", a.acknowledged, made, state)
		}
		if bootstrap.Epoch.FirstIndex != stored.NextIndex() || bootstrap.Opener.FirstIndex != a.acknowledged+1 {
			r.t.Fatalf("the bootstrap record is %+v, and the disk proves only %+v", bootstrap, stored)
		}
		for _, want := range a.cut { // So the proofs of their readers hold.
			if got, err := r.log.ReadBlock(want.Number); err != nil || got.Header != want.Header || !bytes.Equal(got.Body, want.Body) {
				r.t.Fatalf("got %+v, %v; want %+v", got, err, want)
			}
		}
		last, err := r.log.FindBlock(a.acknowledged)
		r.must(err)
		block, err := r.log.ReadBlock(last)
		if want := fmt.Appendf(nil, "<command %d>", a.acknowledged); err != nil || !bytes.Contains(block.Body, want) {
			r.t.Fatalf("the last block is %q, %v; want %s in it", block.Body, err, want)
		}
		_, err = sequencer.Replay(sequencer.DefaultLimits, state, r.log.ReadBlock)
		r.must(err)
	})
}

func TestACopyOfABackupThatLacksItsLastAcceptIsRefused(t *testing.T) {
	r := newRig(t, 1)
	r.useOneSegment()
	a := newAgreement(r)
	a.decide(a.commands(), false, false)
	_, err := restoretest.Backup(r.fs, "/data", "/backup")
	r.must(err)
	files := r.fs.Snapshot("/backup")
	name := lastRun(files)
	files[name] = files[name][:len(files[name])-1]
	r.fs.Replace("/backup", files)
	if _, err := restoretest.Restore(r.fs, "/backup", "/restored", identity); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("the restore says %v", err)
	}
}

func TestABackupThatIsProvenCurrentEndsAtItsLastBlock(t *testing.T) {
	r := newRig(t, 1)
	a := newAgreement(r)
	a.decide(a.commands(), true, true)
	a.decide(a.commands(), false, false)
	made, err := restore.Backup{
		FS: r.fs, Dir: "/data", To: restoretest.Objects{FS: r.fs, Dir: "/backup"}, ViewOptions: store.ViewOptions{Current: true},
	}.Run(t.Context())
	r.must(err)
	restored, err := restoretest.Restore(r.fs, "/backup", "/restored", identity)
	if last := r.log.Last(); err != nil || made.End != last || restored.End != last {
		t.Fatalf("the backup ends at %+v and the restore at %+v, want %+v: %v", made.End, restored.End, last, err)
	}
}
