package store_test

import (
	"testing"

	"tidewater.example/tidewater/internal/knownbug"
	"tidewater.example/tidewater/internal/store"
)

// repairInPlace leaves the folder as v0.2.0 did after a repair: with the patches, and no new segment.
func (r *rig) repairInPlace() {
	files := r.fs.Snapshot("/data")
	if r.repairAll() == 0 {
		r.t.Fatal("no block is damaged")
	}
	for _, name := range r.files(".patch") {
		files[name] = r.fs.Snapshot("/data")[name]
	}
	r.fs.PowerCut()
	r.fs.Replace("/data", files)
}

func TestAnEarlierReleasesRepairInTheLastSegmentLasts(t *testing.T) {
	eachSeed(t, 50, func(r *rig) {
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
			if state := r.open(); !before.matches(state) || r.log.Damage() != nil {
				r.t.Fatalf("a start found %+v, want %+v: %v", state, before, r.log.Damage())
			}
			r.checkIntact()
			r.fs.Kill()
		}
	})
}

func TestAnEarlierReleasesRepairOfABlocksHeaderLasts(t *testing.T) {
	r := newFoundedRig(t)
	r.useOneSegment()
	r.appendBlock("victim", 1)
	r.appendBlock("later", 2)
	r.spoilBlock("victim", len("victim")+5)
	r.repairInPlace()
	log, _, err := store.Open(r.config)
	r.must(err)
	knownbug.Always(t, "Damage that v0.2.0 repaired can still cut a core's log at the upgrade", log.Damage())
	r.must(log.Close())
}
