package store_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// checkpoint adds one at the last block.
func (r *rig) checkpoint() {
	r.must(r.checkpointAt(r.model.last))
	r.possible = []model{r.model.clone()}
}

func TestTrimPastDamageLeavesASoundLog(t *testing.T) {
	eachSeed(t, 200, func(r *rig) {
		r.config.SegmentBytes = 1 << (10 + r.rng.IntN(6))
		r.restart()
		r.fill(10)
		lost := r.appendBlock("no core has this", 0)
		r.appendBlock("the next", 0)
		r.fill(r.rng.IntN(20))
		r.checkpoint()
		r.spoilBlock("no core has this", 0)
		r.must(r.log.Trim(lost.NextIndex()))
		if oldest := r.log.Oldest(); oldest.Number != lost.Number+1 {
			r.t.Fatalf("the oldest block is %+v, want the one after %+v", oldest, lost.Header)
		}
		r.checkSound()

		// A core that is refilled from that log gets all that it serves.
		kept := r.log.Oldest()
		base, err := r.log.CheckpointFrom(1)
		r.must(err)
		r.config.Dir, r.config.MarkDir = "/refilled", "/other-mark"
		r.open()
		r.dieSoon(30)
		_ = r.log.Append([]record.Record{base})
		r.fs.SetHook(nil)
		if r.fs.PowerCut(); r.open().Last != base.Header {
			r.must(r.log.Append([]record.Record{base}))
		}
		if oldest := r.log.Oldest(); oldest != kept {
			r.t.Fatalf("the refilled log begins at %+v, want %+v", oldest, kept)
		}
		if missing := r.repairAll(); uint64(missing) != base.Header.Number-base.Gone() {
			r.t.Fatalf("%d blocks were missing before %+v", missing, base)
		}
		r.checkIntact()
		r.must(r.log.SetBootstrap(epoch70))
		_, err = restoretest.BackupIf(r.fs, "/refilled", "/second", doubting(store.ErrUnproven))
		r.must(err)
	})
}

func TestStartKeepsWhatFollowsABlockThatAllCoresLost(t *testing.T) {
	eachSeed(t, 100, func(r *rig) {
		r.config.SegmentBytes = 1 << (10 + r.rng.IntN(6))
		r.restart()
		r.fill(10)
		lost := r.appendBlock("no core has this", 0)
		r.fill(r.rng.IntN(20))
		r.checkpoint()
		r.spoilBlock("no core has this", 0)
		r.checkBlocks()
		r.mendMissing(lost.Number)
		r.fill(r.rng.IntN(3))
		if state := r.restart(); !state.Recovered || !slices.Equal(r.checkBlocks(), []uint64{lost.Number}) {
			r.t.Fatalf("a start found %+v: %v", state, r.log.Damage())
		}
	})
}

func TestALeapKeepsTheBlocksBeforeItWhereverThePowerFails(t *testing.T) {
	eachSeed(t, 200, func(r *rig) {
		r.config.SegmentBytes = 1 << (10 + r.rng.IntN(6))
		r.restart()
		r.fill(r.rng.IntN(30))
		r.checkpoint()
		r.must(r.log.Trim(r.rng.Uint64N(r.log.Last().NextIndex() + 1)))
		before, oldest := r.log.Last(), r.log.Oldest()
		leap := record.Rebase{Header: before, Table: r.bytes(), Oldest: oldest}
		for range 1 + r.rng.IntN(50) {
			last := leap.Header
			leap.Header = stream.Header{Number: last.Number + 1, FirstIndex: last.NextIndex(), Count: 1, LastSlot: last.LastSlot + 1}
			r.blocks[leap.Header.Number] = stream.Block{Header: leap.Header, Body: r.bytes()}
		}
		r.dieSoon(40)
		_ = r.log.Append([]record.Record{leap})
		r.fs.SetHook(nil)
		if r.fs.PowerCut(); r.open().Last == before {
			r.must(r.log.Append([]record.Record{leap}))
		}
		r.fs.Kill()
		if state := r.open(); state.Last != leap.Header || state.Checkpoint != leap.Header || r.log.Oldest() != oldest {
			r.t.Fatalf("after a leap to %+v, a start found %+v from %+v on", leap.Header, state, r.log.Oldest())
		}
		if missing := r.repairAll(); uint64(missing) != leap.Header.Number-before.Number {
			r.t.Fatalf("%d blocks were missing between %+v and %+v", missing, before, leap.Header)
		}
		r.appendBlock("the next", 0)
		r.checkIntact()
		r.must(r.log.SetBootstrap(epoch70))
		_, err := restoretest.Backup(r.fs, "/data", "/backup")
		r.must(err)
	})
}
