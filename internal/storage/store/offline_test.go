package store_test

import (
	"reflect"
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

var epoch70 = record.Bootstrap{Stage: record.Founded, Epoch: stream.Epoch{Number: 70, FirstIndex: 1}}

// newFoundedRig returns a rig whose log is in epoch 70.
func newFoundedRig(t *testing.T) *rig {
	r := newRig(t, 1)
	r.must(r.log.SetBootstrap(epoch70))
	return r
}

func TestRestoreGivesEveryCoreOneDraft(t *testing.T) {
	r := newFoundedRig(t)
	r.fill(60)
	r.must(r.log.Trim(r.log.Last().FirstIndex / 2))
	last := r.log.Last()
	_, err := restoretest.Backup(r.fs, "/data", "/backup")
	r.must(err)
	draft := record.Bootstrap{
		Stage: record.Drafted, Epoch: stream.Epoch{Parent: 70, FirstIndex: last.NextIndex()},
		Opener: stream.Header{Number: last.Number + 1, FirstIndex: last.NextIndex(), LastSlot: last.LastSlot + 1, LastClient: 70 + stream.RestoreClientGap, Time: last.Time, Lease: last.Lease, Format: stream.Format5, Restores: 1},
	}
	want := record.State{Voter: record.Voter{Whole: true}, Checkpoint: r.model.checkpoint.Header, Table: r.model.checkpoint.Table, Last: last}
	for core, dir := range []string{"/a", "/b", "/c"} {
		r.config.Dir, r.config.Identity.Core = dir, record.Core(core)
		_, err := restoretest.Restore(r.fs, "/backup", dir, r.config.Identity)
		r.must(err)
		got, bootstrap := r.open(), r.log.Bootstrap()
		id := bootstrap.Founders[core]
		if bootstrap.Founders[core] = 0; !reflect.DeepEqual(got, want) || bootstrap != draft || id == 0 || r.log.Epoch() != (stream.Epoch{}) {
			t.Fatalf("got %+v under %+v, want %+v under %+v", got, r.log.Bootstrap(), want, draft)
		}
		r.checkIntact()
	}
	_, err = restoretest.Restore(r.fs, "/a", "/again", identity)
	wantError(t, err, store.ErrUnfounded)
	_, err = restoretest.Backup(r.fs, "/data", "/backup")
	wantError(t, err, store.ErrNotEmpty)
}

func TestNoCoreRunsFromABackup(t *testing.T) {
	r := newFoundedRig(t)
	r.fill(10)
	_, err := restoretest.Backup(r.fs, "/data", "/backup")
	r.must(err)
	r.config.Dir = "/backup"
	_, _, err = store.Open(r.config)
	wantError(t, err, store.ErrBackup)
}
