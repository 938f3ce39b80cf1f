package agreement

// Runs of faults that TestSeeds draws too seldom. Each shows a planted defect, whatever the draws are.

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

// stage plays a scene on five cores, which must then settle with sound logs.
func stage(t *testing.T, scene func(*world)) {
	t.Helper()
	stageWith(t, Options{}, scene)
}

func stageWith(t *testing.T, options Options, scene func(*world)) {
	t.Helper()
	t.Parallel()
	for seed := range uint64(6) {
		options.Seed, options.Retentions = seed, None
		w := &world{options: options, rng: rand.New(rand.NewPCG(seed, 0)), loaded: true, formatted: true}
		if err := w.guard(func() {
			w.startFive()
			w.shape.faultsFor = time.Hour
			scene(w)
			w.benched, w.nominees = 0, 0
			w.settle()
			w.check.logs()
		}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// apart runs for a second with some cores cut off from the rest.
func (w *world) apart(side paxos.Set) {
	w.part(side, time.Second)
	w.RunUntil(w.Now() + time.Second - time.Microsecond)
}

// copyDisks returns what reboots some cores with their disks as they are now.
func (w *world) copyDisks(cores paxos.Set) (putBack func()) {
	for c := range cores.All() {
		w.cores[c].disk.copy()
	}
	return func() {
		for c := range cores.All() {
			d := w.cores[c].disk
			d.cutPower()
			d.bad = true
			d.fs.Replace(dataDir, d.copies[len(d.copies)-1])
			w.cores[c].start()
		}
	}
}

const coveredTwo, firstWitness, asideOne paxos.Set = 0b00011, 0b00100, 0b10000

// freezeRoles has the first witness lead, and sets the last core aside although it runs.
func (w *world) freezeRoles() {
	w.nominees, w.benched, w.covered = firstWitness, asideOne, coveredTwo
	if w.apart(0); !w.list().Frozen {
		w.fail(Progress, "no core is set aside\n%s", w.describe())
	}
}

func TestOldDisksWaitForTheOneWitnessThatKnowsMore(t *testing.T) {
	stage(t, func(w *world) {
		w.freezeRoles()
		putBack := w.copyDisks(coveredTwo)
		w.apart(coveredTwo | firstWitness)
		putBack()
		w.apart(firstWitness)
	})
}

func TestNoCoreLeadsByPromisesThatNoWitnessKnows(t *testing.T) {
	stage(t, func(w *world) {
		w.freezeRoles()
		putBack := w.copyDisks(coveredTwo)
		w.nominees |= asideOne
		w.apart(coveredTwo | asideOne)
		w.part(coveredTwo, time.Second) // What is on its way to them must not reach the old disks.
		w.apart(asideOne)
		putBack()
		w.apart(asideOne)
		w.nominees = asideOne
		// The others take up its ballot before it hears them.
		w.blockLinks(false, func() time.Duration { return time.Second / 4 }, func(_, to record.Core) bool { return asideOne.Has(to) })
		w.apart(0)
	})
}

func TestAVoteEndsWithItsDisk(t *testing.T) {
	const leader, loser, crosser paxos.Set = 0b001, 0b010, 0b100
	stage(t, func(w *world) {
		w.nominees = leader
		w.apart(0)
		putBack := w.copyDisks(loser)
		w.apart(leader | loser)
		putBack()
		w.apart(leader)
		w.apart(leader | crosser)
	})
}

func TestNoBlockRestsOnASyncThatFailed(t *testing.T) {
	stage(t, func(w *world) {
		for _, c := range slices.Repeat(w.cores, 2) {
			c.disk.failing = true
			c.disk.failSync(w.rng.IntN(4), true)
			for c.process != nil {
				w.RunUntil(w.Now() + time.Millisecond/2)
			}
			c.start() // The page cache still has what was not written.
			c.kill()
			c.disk.fs.DropCaches()
			c.start()
			w.RunUntil(w.Now() + time.Second/2)
		}
	})
}
