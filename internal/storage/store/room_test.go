package store_test

import "testing"

// Each log is started on a nearly full disk, and then again and again with room for little more than its mark, also after power cuts.
// It goes on once it has room.
func TestStartsAloneUseUpNoDisk(t *testing.T) {
	for seed := range uint64(200) {
		r := newRig(t, seed)
		restart := func() {
			before := r.model.clone()
			r.must(r.log.Close())
			if r.rng.IntN(3) == 0 {
				r.fs.PowerCut()
			}
			if !before.matches(r.open()) {
				t.Fatalf("seed %d: a start changed the state", seed)
			}
			r.checkIntact()
		}
		leave := func(bytes int64) {
			const ample = 1 << 40
			r.fs.SetCapacity(ample)
			free, err := r.fs.Free("/data")
			r.must(err)
			r.fs.SetCapacity(ample - free + bytes)
		}
		for range 3 {
			leave(1 << 30)
			r.fill(1 + r.rng.IntN(10))
			leave(60_000)
			restart()
			leave(200)
			for range 5 {
				restart()
			}
		}
	}
}
