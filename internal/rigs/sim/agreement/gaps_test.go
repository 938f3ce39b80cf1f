package agreement

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/rigs/long"
)

// comeBack has some cores away behind a link of three streams. Others are lost for good as they return.
func comeBack(t *testing.T, absent, lost paxos.Set, away time.Duration, then func(w *world)) {
	t.Helper()
	w := &world{options: Options{Gaps: true}, rng: rand.New(rand.NewPCG(1, 0)), loaded: true}
	err := w.guard(func() {
		thin := Thin{Layout: Layout{East, East, East, Central, Central, West, West}, Gateways: [3]float64{West: 3}, Buffer: 50 * time.Millisecond}
		thin.Downlinks[westOne.First()] = 3
		w.net.buffer = thin.Buffer
		w.startThin(thin.Layout)
		w.RunUntil(narrowAt)
		w.net.narrow(thin)
		w.net.isolate(absent, away)
		w.RunUntil(w.Now() + away - levelLag)
		w.net.isolate(lost, time.Hour)
		then(w)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestCommitsGoOnWhileTheCoresThatTheyNeedCatchUp(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const away = 22 * time.Second
	for name, c := range map[string]struct{ absent, lost paxos.Set }{
		"two return, and two are lost":             {west, 0b0011000},
		"two return, and the leader's three are":   {west, east},
		"one was set aside, and the covered are":   {westOne, east},
		"one was set aside, and two witnesses too": {westOne, 0b0011001},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			comeBack(t, c.absent, c.lost, away, func(w *world) {
				since, late := w.Now(), w.cores[c.absent.First()]
				if (c.absent == westOne) != w.list().Frozen {
					t.Errorf("the cores are %s", w.list().Encode())
				}
				for late.lag() > levelLag && w.Now() < since+away {
					w.RunUntil(w.Now() + levelLag)
				}
				took, oneCopy := w.Now()-since, away/2
				t.Logf("a pause of %v, level after %v, %d files parked and %d read", w.longestGap(since), took, w.result.Parks, w.result.Unparked)
				if w.longestGap(since) > time.Second || took > oneCopy*13/10 || w.result.Unparked == 0 {
					t.Errorf("one copy takes %v in the room that the stream leaves\n%s", oneCopy, w.describe())
				}
			})
		})
	}
}

// In a scene with a gap, the holders have what the late cores have passed, and not what those have parked. The level core has both.
const levelOne, holderTwo, lateTwo paxos.Set = 0b00001, 0b00110, 0b11000

// stageGap plays a scene that begins with the holders cut off, and the late cores' backlogs held. mend lets the holders back.
func stageGap(t *testing.T, scene func(w *world, mend func())) {
	t.Helper()
	stageWith(t, Options{Gaps: true}, func(w *world) {
		w.nominees, w.reading = levelOne, true
		w.apart(0)
		w.copies = make([]faultfs.Snapshot, len(w.cores))
		w.each(levelOne|holderTwo, func(c *core) { w.copies[c.id] = c.disk.fs.Snapshot(dataDir) })
		w.apart(lateTwo)
		w.each(lateTwo, func(c *core) { c.starved++ })
		var undo []func()
		for holder := range holderTwo.All() {
			for other := range (levelOne | lateTwo).All() {
				undo = append(undo, w.net.block(holder, other, false), w.net.block(other, holder, false))
			}
		}
		w.RunUntil(w.Now() + 2*time.Second)
		if w.result.Parks == 0 {
			w.fail(Progress, "nothing is parked\n%s", w.describe())
		}
		scene(w, func() {
			for _, unblock := range undo {
				unblock()
			}
		})
		w.each(lateTwo, func(c *core) { c.starved = 0 })
	})
}

func (w *world) each(cores paxos.Set, do func(*core)) {
	for c := range cores.All() {
		do(w.cores[c])
	}
}

func (c *core) emptyDisk() {
	c.disk.cutPower()
	c.disk.bad = true
	c.disk.fs.Replace(dataDir, nil)
	c.start()
}

func TestParkedSlotsOutlastTheOnlyLevelCoreAndRestarts(t *testing.T) {
	stageGap(t, func(w *world, mend func()) {
		w.each(levelOne, func(c *core) { c.gone = true; c.kill() })
		for range 2 {
			w.each(lateTwo, func(c *core) { c.kill(); c.start() })
		}
		mend()
		w.nominees = paxos.Only(holderTwo.First())
		w.RunUntil(w.Now() + 3*time.Second)
	})
}

func TestLostDisksWaitForTheLastHolderOfAGap(t *testing.T) {
	stageGap(t, func(w *world, mend func()) {
		w.each(levelOne|paxos.Only(holderTwo.First()), (*core).emptyDisk)
		w.each(lateTwo, func(c *core) { c.starved = 0; c.disk.cutPower(); c.start() })
		w.RunUntil(w.Now() + 2*longSilence)
		mend()
	})
}

func TestABlackoutKeepsWhatIsParked(t *testing.T) {
	stageGap(t, func(w *world, mend func()) {
		w.each(holderTwo|lateTwo, func(c *core) { c.disk.cutPower(); c.start() })
		w.each(levelOne, (*core).emptyDisk)
		mend()
		w.RunUntil(w.Now() + longSilence)
	})
}

func TestCopiesGoOnAlthoughSomeHavePassedWhatNoneHas(t *testing.T) {
	stageGap(t, func(w *world, mend func()) {
		w.each(lateTwo, func(c *core) { w.copies[c.id], c.starved = c.disk.fs.Snapshot(dataDir), 0 })
		mend()
		w.settle()
		if w.rollBack(); w.result.Forsaken != lateTwo.Len() {
			w.fail(Progress, "%d cores have given up their gaps", w.result.Forsaken)
		}
	})
}
