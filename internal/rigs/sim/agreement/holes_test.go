package agreement

import (
	"errors"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
)

// loseFirstBlocks deletes those on all of three disks, and then has an empty one refilled.
// Only byFault tells the checker of the damage.
func loseFirstBlocks(seed uint64, byFault bool) error {
	w := &world{options: Options{Seed: seed, Retentions: Uneven}, rng: rand.New(rand.NewPCG(seed, 0)), formatted: true}
	return w.guard(func() {
		w.drawShape()
		w.shape.cores, w.shape.restored, w.shape.beat = 3, false, 5*time.Millisecond
		w.shape.segmentBytes, w.shape.keepBytes, w.shape.limits.CheckpointBytes = 1<<10, 1, 1
		w.check = newChecker(w)
		w.net.lay(w)
		for place := range record.Core(3) {
			w.cores = append(w.cores, newCore(w, place))
			w.cores[place].retention = metadata.Retention{}
		}
		w.clients, w.loaded = []*client{newClient(w)}, true
		w.mend()
		w.RunUntil(5 * time.Second)
		for _, c := range w.cores {
			c.kill()
			files := c.disk.fs.Snapshot(dataDir)
			maps.DeleteFunc(files, func(name string, _ []byte) bool { return strings.HasSuffix(name, "-1-1.log") })
			c.disk.fs.Replace(dataDir, files)
			c.disk.spoiled, c.disk.bad = byFault, true
		}
		refilled := w.cores[2]
		refilled.disk.fs.Replace(dataDir, nil)
		refilled.disk.spoiled = false
		for _, c := range w.cores {
			c.start()
		}
		w.settle()
		if refilled.process.log.Holes().Blocks() == 0 {
			w.fail(NoFailure, "the refill has no hole")
		}
		w.check.logs()
	})
}

func TestARefillMayLackOnlyWhatAFaultTookFromAllOthers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		if err := loseFirstBlocks(seed, true); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		err := loseFirstBlocks(seed, false)
		if breach, ok := errors.AsType[*RuleError](err); !ok || !strings.Contains(breach.Evidence, "block 1 is damaged") {
			t.Errorf("seed %d: a hole that no fault explains gives %v", seed, err)
		}
	}
}
