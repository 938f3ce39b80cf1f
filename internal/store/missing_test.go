package store_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/record"
)

// mendMissing repairs what the log reports by itself, as if no core had the block lost. It returns what is left.
func (r *rig) mendMissing(lost uint64) (damaged []uint64) {
	r.t.Helper()
	_, err := r.log.CheckFiles()
	r.must(err)
	for range 10_000 {
		block, missing := r.log.Missing()
		if !missing {
			break
		}
		if block != lost {
			r.must(r.log.Repair(r.blocks[block]))
		}
	}
	damaged = r.checkBlocks()
	if _, missing := r.log.Missing(); missing != (damaged != nil) {
		r.t.Fatalf("missing is %v, with the blocks %v damaged", missing, damaged)
	}
	return damaged
}

// harmFiles deletes or empties some patches and some segments but the last few, or cuts those segments short.
func (r *rig) harmFiles(running bool) {
	segments, files := r.files(".log"), r.fs.Snapshot("/data")
	for _, name := range slices.Concat(r.files(".patch"), segments[:len(segments)-10]) {
		keep := 0
		if running || slices.Contains(segments, name) {
			keep = r.rng.IntN(2) * r.rng.IntN(1+len(files[name])/2)
		}
		switch r.rng.IntN(6) {
		case 0:
			r.must(r.fs.Remove("/data/" + name))
		case 1:
			file, err := r.fs.Create("/data/" + name)
			r.must(err)
			r.must(file.WriteAt(0, files[name][:keep]))
			r.must(file.Close())
		}
	}
}

func TestEveryBlockOfAHarmedFileIsMissedUntilItIsBack(t *testing.T) {
	eachSeed(t, 40, func(r *rig) {
		r.fill(100)
		for range 5 {
			r.fill(60)
			last := r.appendBlock("before the checkpoint", 0).Header
			r.model.checkpoint = record.Rebase{Header: last}
			r.must(r.log.Append([]record.Record{record.Checkpoint{Header: last, Table: func() []byte { return nil }}}))
			r.fill(1)
			running := r.rng.IntN(2) == 0
			if r.harmFiles(running); !running {
				r.restart()
			}
			if damaged := r.mendMissing(0); damaged != nil {
				r.t.Fatalf("the blocks %v were not missed; running is %v", damaged, running)
			}
		}
	})
}

func TestAMissingBlockThatNoCoreHasHoldsUpNoOther(t *testing.T) {
	r := newRig(t, 1)
	r.fill(200)
	for _, name := range r.files(".log")[:8] {
		r.must(r.fs.Remove("/data/" + name))
	}
	r.restart()
	if damaged := r.mendMissing(1); !slices.Equal(damaged, []uint64{1}) {
		t.Fatalf("the blocks %v are damaged", damaged)
	}
	r.must(r.log.Trim(r.log.Last().NextIndex()))
	if block, missing := r.log.Missing(); missing {
		t.Fatalf("block %d is trimmed, and still missed", block)
	}
}
