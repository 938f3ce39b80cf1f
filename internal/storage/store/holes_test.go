package store_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// mendMissing fills the holes that the log reports by itself, as if no core had the block lost. It returns what is left.
func (r *rig) mendMissing(lost uint64) (damaged []uint64) {
	r.t.Helper()
	_, err := r.log.CheckFiles()
	r.must(err)
	var blocks []stream.Block
	for _, hole := range r.log.Holes() {
		for n := hole.First; n < hole.Next; n++ {
			if n != lost {
				blocks = append(blocks, r.blocks[n])
			}
		}
	}
	for run := range slices.Chunk(blocks, 1+r.rng.IntN(8)) {
		r.must(r.log.Fill(run...))
	}
	return r.checkBlocks()
}

// harmFiles deletes or empties some fills and some segments but the last few, or cuts those segments short.
func (r *rig) harmFiles(running bool) {
	segments, files := r.files(".log"), r.fs.Snapshot("/data")
	for _, name := range slices.Concat(r.files(".fill"), segments[:len(segments)-10]) {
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
			r.checkpoint()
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
	if holes := r.log.Holes(); holes != nil {
		t.Fatalf("%+v is trimmed, and still missed", holes)
	}
}

// meddlingFS calls meddle before it opens a file.
type meddlingFS struct {
	vfs.FS
	meddle func(name string)
}

func (f meddlingFS) Open(name string) (vfs.File, error) {
	f.meddle(name)
	return f.FS.Open(name)
}

func TestAHoleThatGoesWhileItIsMeasuredMisleadsNoReader(t *testing.T) {
	for _, how := range []string{"filled", "trimmed"} {
		r, opens := newRig(t, 1), -1000
		r.config.FS = meddlingFS{r.fs, func(name string) {
			if !strings.HasSuffix(name, "-3-3.log") {
				return
			}
			opens++
			if opens == 2 && how == "filled" {
				r.must(r.log.Fill(r.blocks[3]))
			} else if opens == 2 {
				r.must(r.log.Expire(6))
			}
		}}
		for range 5 {
			r.restart()
			r.appendBlock("block", 0)
			r.checkpoint()
		}
		r.restart()
		if how == "trimmed" {
			r.appendBlock("block", 0)
		}
		r.must(r.fs.Remove("/data/" + r.files("-3-3.log")[0]))
		r.log.Uncache(3)
		opens = 0
		if _, err := r.log.ReadBlock(3); opens < 2 || errors.Is(err, store.ErrDamaged) || r.log.Holes() != nil {
			t.Errorf("block 3 was %s, and the holes are %+v: %v", how, r.log.Holes(), err)
		}
	}
}
