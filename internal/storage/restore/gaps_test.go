package restore_test

import (
	"errors"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
)

// withGap makes the commands 1 to 24, three to a slot. /holder has blocks up to 6, and accepts up to 12.
// /late has the block up to 3, has passed those up to 12, has parked those up to 21 in two files, and accepts the rest.
// /short is /holder without its last accept.
func withGap(t *testing.T) *rig {
	r := newRig(t)
	r.grow(1)
	late := r.fs.Snapshot("/data")
	r.grow(1)
	r.accept(1)
	r.save("/short")
	r.accept(1)
	r.save("/holder")
	end := record.Mark{Slot: r.seq.Last().LastSlot, Trail: r.seq.LeaseClock().Trail}
	r.accept(4)
	view, err := store.OpenView(r.fs, "/data", store.ViewOptions{})
	r.must(err)
	defer view.Close()

	gap := record.Gap{}.Passing(0, end)
	records := []record.Record{gap}
	for _, count := range []uint64{2, 1} {
		parked := record.Parked{After: gap.End()}
		for range count {
			a, batches := view.Accept(parked.Last() + 1)
			parked.Values, parked.Batches = append(parked.Values, a.Value), append(parked.Batches, batches...)
		}
		gap = gap.Parking(parked)
		records = append(records, record.Park{Gap: gap, Parked: parked})
	}
	last, batches := view.Accept(gap.End().Slot + 1)
	r.saveWith("/late", late, append(records, batches[0], last))
	return r
}

func (r *rig) saveWith(dir string, files faultfs.Snapshot, records []record.Record) {
	r.fs.Replace(dir, files)
	log, _ := r.open(dir)
	r.must(log.Append(records))
	r.must(log.Close())
}

func TestARestoreJoinsTheDisksOnBothSidesOfAGap(t *testing.T) {
	r := withGap(t)
	for _, from := range [][]string{{"/holder", "/late"}, {"/late", "/holder"}, {"/short", "/late", "/holder-backup", "/holder"}} {
		r.restores(1, 24, whole, from...)
		r.restores(1, 17, restore.Until{Index: 17}, from...)
	}
}

func TestARestoreAsksBeforeItLeavesOutVotesPastAGap(t *testing.T) {
	for name, c := range map[string]struct {
		from   []string
		change func(*rig)
		last   uint64
	}{
		"the folder alone":         {from: []string{"/late"}, last: 3},
		"the gap's end is nowhere": {from: []string{"/late", "/short"}, last: 9},
		"a parked file is lost": {from: []string{"/late", "/holder"}, last: 18, change: func(r *rig) {
			r.must(r.fs.Remove(slices.Max(r.files("/late", ".parked"))))
		}},
		"a parked file is damaged": {from: []string{"/late", "/holder"}, last: 12, change: func(r *rig) {
			r.fs.Spoil(slices.Min(r.files("/late", ".parked")), 40)
		}},
		"the gap's end was overruled": {from: []string{"/late", "/data"}, last: 12, change: func(r *rig) {
			r.putBack(r.fs.Snapshot("/short"), 0)
			r.word = "command"
			r.accept(1)
			r.word = "overruled"
			r.accept(1)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := withGap(t)
			if c.change != nil {
				c.change(r)
			}
			if _, err := r.restore(whole, restore.Refuse, c.from...); !errors.Is(err, store.ErrGap) {
				t.Fatalf("got %v", err)
			}
			report, err := r.restore(whole, restoretest.Anyhow, c.from...)
			if last := report.End.NextIndex() - 1; err != nil || last != c.last {
				t.Errorf("with consent it ends at %d, want %d: %v", last, c.last, err)
			}
		})
	}
}

func TestABackupOfAFolderWithAGapAsksAndRemembersWhy(t *testing.T) {
	r := withGap(t)
	if _, err := restoretest.Backup(r.fs, "/late", "/backup"); !errors.Is(err, store.ErrGap) {
		t.Fatalf("got %v", err)
	}
	_, err := restoretest.BackupIf(r.fs, "/late", "/backup", restoretest.Anyhow)
	r.must(err)
	r.refuses("its core was catching up", whole, "/backup", "/holder")
}

func TestVerifyTellsOfAGap(t *testing.T) {
	r := withGap(t)
	for dir, gapped := range map[string]bool{"/late": true, "/holder": false} {
		report, err := store.Verify(r.fs, dir)
		if err != nil || errors.Is(report.Doubt, store.ErrGap) != gapped {
			t.Errorf("%s: %v, with the doubt %v", dir, err, report.Doubt)
		}
	}
}
