package agreement

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/long"
)

const (
	east, centre, west, westOne paxos.Set = 0b0000111, 0b0011000, 0b1100000, 0b1000000
	// witnesses are those while westOne is set aside.
	witnesses = centre | west&^westOne
)

// play runs a scene on seven self-tuned cores, three in the east and two each in the centre and the west.
func play(t *testing.T, sendEvery time.Duration, scene func(w *world)) {
	t.Helper()
	w := &world{rng: rand.New(rand.NewPCG(1, 0)), loaded: true}
	if err := w.guard(func() {
		w.startThin(Layout{East, East, East, Central, Central, West, West})
		w.clients, w.shape.leastBytes, w.shape.sendEvery, w.shape.faultsFor = w.clients[:7], 0, sendEvery, time.Hour
		w.RunUntil(2 * time.Second)
		scene(w)
	}); err != nil {
		t.Fatal(err)
	}
}

// commitsAfterReturn cuts cores off for long, and kills sets of the others a second apart. The last dies some
// time after the first are back, or before that if the time is negative.
func commitsAfterReturn(t *testing.T, away paxos.Set, after time.Duration, deaths ...paxos.Set) (commits bool) {
	t.Helper()
	play(t, 5*time.Second, func(w *world) {
		const absence = 25 * time.Second
		w.blockLinks(false, func() time.Duration { return absence + w.upTo(10*time.Millisecond) }, func(from, to record.Core) bool {
			return away.Has(from) != away.Has(to)
		})
		back := w.Now() + absence
		w.RunUntil(back - 5*time.Second)
		if aside := w.list().Frozen; aside != (away == westOne) {
			t.Errorf("with %07b away, set aside is %v", away, aside)
		}
		for i, dead := range deaths {
			w.RunUntil(back + after - time.Duration(len(deaths)-1-i)*time.Second)
			for c := range dead.All() {
				w.cores[c].gone = true
				w.cores[c].kill()
			}
		}
		w.RunUntil(max(w.Now(), back) + time.Second)
		before := w.result.Commits
		w.RunUntil(w.Now() + 2*time.Second)
		commits = w.result.Commits > before
	})
	return commits
}

func TestARegionThatReturnsCountsAtOnce(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, 50 * time.Millisecond, 150 * time.Millisecond} {
		if !commitsAfterReturn(t, west, after, east) {
			t.Errorf("nothing commits if the east dies %v after the west's return", after)
		}
	}
}

func TestACoreThatWasLongAwayStandsInForThreeThatDied(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const before = -2 * time.Second
	for name, c := range map[string]struct {
		away    paxos.Set
		after   time.Duration
		deaths  []paxos.Set
		commits bool
	}{
		"the east":                        {westOne, before, []paxos.Set{east}, true},
		"the east, at the return":         {westOne, 0, []paxos.Set{east}, true},
		"one in each region":              {westOne, before, []paxos.Set{0b0101001}, true},
		"the centre and one in the east":  {westOne, before, []paxos.Set{centre | 1}, true},
		"the witnesses, region by region": {westOne, before, []paxos.Set{centre, west &^ westOne}, true},
		"the witnesses, after the return": {westOne, 250 * time.Millisecond, []paxos.Set{witnesses}, true},
		"the same, with an eastern core":  {1, before, []paxos.Set{witnesses}, true},
		// The east and the absent core must not commit while the witnesses could vouch for the east.
		"the witnesses at once": {westOne, before, []paxos.Set{witnesses}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if got := commitsAfterReturn(t, c.away, c.after, c.deaths...); got != c.commits {
				t.Errorf("commits is %v", got)
			}
		})
	}
}

func TestFourCoresOfSevenCommitAfterAllWitnessesDieAtOnce(t *testing.T) {
	t.Parallel()
	var failure error
	if !commitsAfterReturn(t, westOne, -2*time.Second, witnesses) {
		failure = errors.New("four cores of seven run, and commit nothing")
	}
	knownbug.Always(t, "Commits stop if all witnesses die at once", "four cores of seven run, and commit nothing", failure)
}

func TestTheLargestRegionReturnsFromAPowerCutWithOneCoreAway(t *testing.T) {
	t.Parallel()
	play(t, 5*time.Second, func(w *world) {
		w.cores[3].gone = true
		w.cores[3].kill()
		w.RunUntil(w.Now() + time.Minute)
		for c := range east.All() {
			w.cores[c].disk.cutPower()
			w.After(time.Second, w.cores[c].start)
		}
		w.settle()
	})
}

// commitsAfterHangs has the witnesses' disks hang a second apart, before the core that was set aside returns.
func commitsAfterHangs(t *testing.T, loaded bool) (commits bool) {
	t.Helper()
	w := &world{options: Options{Retentions: None}, rng: rand.New(rand.NewPCG(1, 0)), loaded: true, formatted: true}
	if err := w.guard(func() {
		w.startFive()
		away := w.cores[4]
		away.kill()
		w.bench(away, w.cores, time.Second)
		w.loaded = loaded
		w.RunUntil(w.Now() + map[bool]time.Duration{true: 3 * time.Second, false: 90 * time.Second}[loaded])
		for blocks := len(w.check.blocks); len(w.check.blocks) == blocks; {
			w.RunUntil(w.Now() + settleStep)
		}
		if !w.list().Frozen {
			w.fail(Progress, "no core is set aside\n%s", w.describe())
		}
		for _, witness := range w.cores[2:4] {
			w.RunUntil(w.Now() + time.Second)
			witness.disk.stall = 1000 * time.Hour
		}
		w.RunUntil(w.Now() + 3*time.Second)
		away.start()
		w.loaded = true
		before := w.result.Commits
		w.RunUntil(w.Now() + 10*time.Second)
		commits = w.result.Commits > before
	}); err != nil {
		t.Fatal(err)
	}
	return commits
}

func TestCommitsOutlastWitnessesWhoseDisksHangASecondApart(t *testing.T) {
	t.Parallel()
	if !commitsAfterHangs(t, true) {
		t.Error("under load, three good cores of five commit nothing")
	}
	if !commitsAfterHangs(t, false) {
		t.Error("after an idle time, three good cores of five commit nothing")
	}
}

// Few seeds of TestSeeds spring the trap on just these steps.
func TestNoCommitIsLostIfTheWitnessesMissACoresReturn(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(32) {
		w := &world{options: Options{Seed: seed, Retentions: None}, rng: rand.New(rand.NewPCG(seed, 0)), faulty: true, loaded: true, formatted: true}
		if err := w.guard(func() { w.trapReturn(1 + int(seed%2)) }); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// startFive runs five self-tuned cores under a light load, until they commit.
func (w *world) startFive() {
	w.drawShape()
	w.shape.cores, w.shape.clients, w.shape.largeShare = 5, 5, 0
	w.shape.beat, w.shape.sendEvery, w.shape.faultsFor = 20*time.Millisecond, 100*time.Millisecond, 6*time.Second
	w.shape.gapShape = gapShape{latest: w.options.Gaps, parkBytes: 1}
	w.populate()
	for _, c := range w.cores {
		c.start()
	}
	w.RunUntil(2 * time.Second)
}

// trapReturn sets one of five cores aside, with the leader covered, and lays the trap for a step of its return.
func (w *world) trapReturn(step int) {
	w.startFive()
	cores := w.some(w.leader(), len(w.cores))
	w.bench(cores[1], cores, time.Second)
	w.RunUntil(w.Now() + 900*time.Millisecond)
	if !w.list().Frozen {
		w.fail(Progress, "no core is set aside\n%s", w.describe())
	}
	for _, c := range w.cores {
		c.disk.copy()
	}
	w.trap = step
	w.RunUntil(w.shape.faultsFor)
	w.mend()
	w.settle()
}

func TestChangesHoldUpNoCommitForLong(t *testing.T) {
	long.Test(t)
	t.Parallel()
	play(t, 5*time.Millisecond, func(w *world) {
		change := func(place record.Core, seat metadata.Seat) {
			p, generation := w.cores[0].process, w.list().Generation
			if w.cores[0].id == place {
				p = w.cores[1].process
			}
			if !w.amend(p, *p.node.Cores(), place, seat) {
				t.Fatalf("%+v is refused", seat)
			}
			for deadline := w.Now() + 5*time.Second; w.list().Generation == generation || !w.seatsSettled(); w.RunUntil(w.Now() + settleStep) {
				if w.Now() > deadline {
					t.Fatalf("%+v is not done\n%s", seat, w.describe())
				}
			}
			w.RunUntil(w.Now() + time.Second)
		}
		gap := w.watchGaps()
		for ticket := range uint64(3) {
			place := w.leader().id
			seat := w.list().Seats[place]
			seat.Leaving = true
			change(place, seat)
			newMachine(w, place, ticket+1).start()
			change(place, metadata.Seat{Name: "new", Ticket: ticket + 1, Role: metadata.Learner})
		}
		if t.Logf("the longest gap is %v", *gap); *gap > 60*time.Millisecond {
			t.Error("that is over two round trips to a majority")
		}
	})
}

func TestARequestThatWasGrantedDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	play(t, time.Second, func(w *world) {
		moved, slow := w.cores[0], w.cores[6].process
		move := func(p *process) string {
			was := p.seats().Seats[moved.id]
			seat := was
			seat.Address = w.newAddress(seat.Name)
			p.requestSeat(moved.id, was, seat)
			for p.calls > 0 && w.list().Seats[moved.id].Address != seat.Address {
				w.RunUntil(w.Now() + time.Millisecond)
			}
			return seat.Address
		}
		moved.kill()
		w.RunUntil(w.Now() + 2*time.Second)
		move(slow)
		slow.pauses++
		later := move(w.cores[1].process)
		w.RunUntil(w.Now() + 100*time.Millisecond)
		slow.resume()
		w.RunUntil(w.Now() + 2*time.Second)
		if address := w.list().Seats[moved.id].Address; address != later || slow.calls > 0 {
			t.Errorf("the core is at %s, not %s, and %d calls are open", address, later, slow.calls)
		}
	})
}

// watchGaps keeps the longest time in which one of the cores that serve clients decided nothing.
func (w *world) watchGaps() *time.Duration {
	var longest time.Duration
	index, since := map[*core]uint64{}, map[*core]time.Duration{}
	var look func()
	look = func() {
		for _, c := range w.cores {
			if last := c.process.node.LastIndex(); last != index[c] || w.list().Seats[c.id].Role != metadata.Voter {
				index[c], since[c] = last, w.Now()
			}
			longest = max(longest, w.Now()-since[c])
		}
		w.After(time.Millisecond, look)
	}
	look()
	return &longest
}
