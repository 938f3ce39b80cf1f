package store_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/store"
)

// files returns the names in the data folder that have a suffix, in order.
func (r *rig) files(suffix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.fs.Snapshot("/data"))), func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

// useOneSegment has the log go on in a segment that never fills, and its starts look at all blocks.
func (r *rig) useOneSegment() {
	r.config.SegmentBytes, r.config.RecentBytes = 1<<20, 0
	r.restart()
}

func (r *rig) spoilLastSegment() {
	name := slices.Max(r.files(".log"))
	r.fs.Spoil("/data/"+name, r.rng.IntN(len(r.fs.Snapshot("/data")[name])))
}

func (r *rig) repairAll() (repaired int) {
	r.t.Helper()
	damaged := r.checkBlocks()
	for _, n := range damaged {
		r.must(r.log.Repair(r.blocks[n]))
	}
	return len(damaged)
}

// checkSound makes a backup, and restarts. Neither may lack anything.
func (r *rig) checkSound() {
	r.t.Helper()
	before := r.model
	report, err := store.Backup(r.fs, "/data", "/backup")
	if err != nil || report.Last != before.last {
		r.t.Fatalf("the backup ends at %+v, and the log at %+v: %v", report.Last, before.last, err)
	}
	r.fs.Kill()
	if state := r.open(); !before.matches(state) || !state.Sure {
		r.t.Fatalf("a start found %+v, want %+v: %v", state, before, r.log.Damage())
	}
	r.checkIntact()
}

func TestRepairInTheLastSegmentLasts(t *testing.T) {
	eachSeed(t, 100, func(r *rig) {
		r.useOneSegment()
		r.fill(10)
		for r.spoilLastSegment(); r.repairAll() == 0; {
			r.spoilLastSegment()
		}
		r.fill(3)
		r.checkSound()
	})
}

func TestDamageBetweenTheBlocksOfTheLastSegmentIsMended(t *testing.T) {
	eachSeed(t, 100, func(r *rig) {
		r.useOneSegment()
		r.fill(10)
		for _, want := range []bool{false, true} {
			if want {
				r.spoilLastSegment()
			}
			if damaged, err := r.log.MendTail(func() error { return nil }); damaged != want || err != nil {
				r.t.Fatalf("damaged is %v, want %v: %v", damaged, want, err)
			}
		}
		r.repairAll()
		r.checkSound()
	})
}
