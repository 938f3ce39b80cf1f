package store_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// repairInPlace leaves the folder as v0.2.0 did after a repair: with patches, and no new segment.
func (r *rig) repairInPlace() {
	var patches []stream.Block
	for _, n := range r.checkBlocks() {
		patches = append(patches, r.blocks[n])
	}
	if patches == nil {
		r.t.Fatal("no block is damaged")
	}
	files := store.AsFormat4(r.fs.Snapshot("/data"), patches)
	r.fs.PowerCut()
	r.fs.Replace("/data", files)
}

func TestAnEarlierReleasesRepairInTheLastSegmentLasts(t *testing.T) {
	eachSeed(t, 50, func(r *rig) {
		r.fewCheckpoints = true
		r.useOneSegment()
		r.fill(5)
		r.appendBlock("first victim", r.log.Last().Time)
		r.fill(5)
		r.appendBlock("second victim", r.log.Last().Time)
		r.fill(r.rng.IntN(3))
		r.spoilBlock("first victim", 0)
		r.spoilBlock("second victim", r.rng.IntN(len("second victim")))
		before := r.model
		r.repairInPlace()
		report, err := store.Verify(r.fs, "/data")
		if r.must(err); report.Err() != nil || report.Last != before.last {
			r.t.Fatalf("verify ends at %+v, and the log at %+v: %v", report.Last, before.last, report.Err())
		}
		for range 2 {
			for r.rng.IntN(4) > 0 { // The conversion may be cut short anywhere.
				r.dieSoon(60)
				_, _, _ = store.Open(r.config)
				r.fs.SetHook(nil)
				r.fs.PowerCut()
			}
			if state := r.open(); len(r.files(".patch")) > 0 || !before.matches(state) || r.log.Damage() != nil {
				r.t.Fatalf("a start found %+v, want %+v: %v", state, before, r.log.Damage())
			}
			r.checkIntact()
			r.fs.Kill()
		}
	})
}

// checkSalvaged checks that a folder keeps its blocks up to one through a verify and two starts, and claims no votes that it has lost.
func (r *rig) checkSalvaged(before model, least uint64) {
	r.t.Helper()
	report, err := store.Verify(r.fs, "/data")
	r.must(err)
	for range 2 {
		state := r.open()
		if state.Last.Number < least || state.Last != r.blocks[state.Last.Number].Header || state.Last != report.Last {
			r.t.Fatalf("the log ends at %+v, and verify at %+v; want block %d or later: %v", state.Last, report.Last, least, r.log.Damage())
		}
		if state.Voter.Whole && !before.matches(state) {
			r.t.Fatalf("a start calls %+v whole, and the log had %+v", state, before)
		}
		r.checkIntact()
		r.fs.PowerCut()
	}
}

func TestAnEarlierReleasesRepairOfABlocksHeaderLasts(t *testing.T) {
	r := newFoundedRig(t)
	r.useOneSegment()
	r.appendBlock("victim", 1)
	later := r.appendBlock("later", 2)
	r.spoilBlock("victim", len("victim")+13)
	before := r.model
	r.repairInPlace()
	r.checkSalvaged(before, later.Number)
}

func TestAnEarlierReleasesRepairOfABadSectorLasts(t *testing.T) {
	eachSeed(t, 200, func(r *rig) {
		r.fewCheckpoints = true
		r.fill(r.rng.IntN(10))
		r.useOneSegment()
		r.appendBlock("first", 0)
		r.fill(20)
		name := slices.Max(r.files(".log"))
		size := len(r.fs.Snapshot("/data")[name])
		from := max(0, r.rng.IntN(size+200)-200)
		for at := from; at < size && (at < from+512 || r.checkBlocks() == nil); at++ {
			r.fs.Spoil("/data/"+name, at)
		}
		damaged := r.checkBlocks()
		if damaged == nil {
			return
		}
		least := slices.Max(damaged)
		if r.rng.IntN(2) == 0 {
			r.fill(3)
			least = r.appendBlock("last", 0).Number
		}
		before := r.model
		r.repairInPlace()
		r.checkSalvaged(before, least)
	})
}

func TestAReleasedFolderIsConvertedWholeWhereverThePowerFails(t *testing.T) {
	eachSeed(t, 200, func(r *rig) {
		paths, err := filepath.Glob(fmt.Sprintf("../../../cmd/tidewater/testdata/format-%d/data/*", 1+r.rng.IntN(4)))
		r.must(err)
		files := faultfs.Snapshot{}
		for _, path := range paths {
			files[filepath.Base(path)], err = os.ReadFile(filepath.Clean(path))
			r.must(err)
		}
		r.fs.PowerCut()
		r.fs.Replace("/data", files)
		before, err := store.Verify(r.fs, "/data")
		r.must(err)
		blocks := func() (all []stream.Block) {
			err := store.Export(r.fs, "/data", before.Oldest.FirstIndex, func(_ stream.Epoch, b stream.Block) error {
				all = append(all, b)
				return nil
			})
			if end, undecided := errors.AsType[*store.UndecidedError](err); undecided {
				return append(all, end.Blocks...)
			}
			doubt := store.ErrUnnoted // Those releases left no proof of the end.
			if store.HasNote(r.fs, "/data") {
				doubt = store.ErrUnproven
			}
			if !errors.Is(err, store.ErrInDoubt) || !isOnly(err, doubt) {
				r.must(err)
			}
			return all
		}
		r.config.Identity = before.Identity
		wantBlocks, wantState := blocks(), r.open()
		r.fs.PowerCut()
		r.fs.Replace("/data", files)
		for range 3 {
			r.dieSoon(60)
			_, _, _ = store.Open(r.config)
			r.fs.SetHook(nil)
			r.fs.PowerCut()
		}
		state := r.open()
		r.fs.PowerCut()
		if !state.Voter.Whole || !reflect.DeepEqual(state, wantState) || !reflect.DeepEqual(blocks(), wantBlocks) {
			r.t.Fatalf("a start finds %+v and the blocks %+v, want %+v and %+v", state, blocks(), wantState, wantBlocks)
		}
	})
}
