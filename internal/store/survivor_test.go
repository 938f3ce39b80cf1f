package store_test

import (
	"errors"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/knownbug"
	"tidewater.example/tidewater/internal/store"
)

func TestTheLastDiskIsRestoredThoughOneBlockIsDamaged(t *testing.T) {
	r := newFoundedRig(t)
	r.fill(10)
	lost := r.appendBlock("no other disk has this", 0)
	r.fill(10)
	r.checkpoint()
	r.must(r.log.Outlive(lost.Number))
	last := r.appendBlock("the last", 0)
	r.must(r.log.Close())
	r.spoilBlock("no other disk has this", 0)

	r.config.Dir = "/restored"
	_, failure := store.Restore(r.fs, "/data", r.config.Dir, r.config.Identity)
	knownbug.Always(t, "The last disk cannot be restored if one of its blocks is damaged.", failure)
	if errors.Is(failure, store.ErrDamaged) {
		return
	}
	r.must(failure)
	if state := r.open(); state.Last != last.Header || !slices.Equal(r.checkBlocks(), []uint64{lost.Number}) {
		t.Fatalf("the restored log ends at %+v, and lacks the blocks %v", state.Last, r.checkBlocks())
	}
}
