package progress

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/stream"
)

var copied = Subscriber{Name: "app", Holder: "ada", Instance: 7}

// readPage makes a call that is answered at once, and returns the index after its page.
func (r *rig) readPage(from, commands uint64) uint64 {
	call := r.open(copied, Position{Index: from, Epoch: 1})
	call.Handed(block(from + commands - 1))
	call.Answered(from + commands)
	call.Close()
	return from + commands
}

// yesUpTo returns the last index for which await would say yes.
func (r *rig) yesUpTo() uint64 {
	s := r.Standing("app")
	if s.GetAnonymous() || s.GetProcesses() > 1 {
		return 0
	}
	return s.GetNextIndex() - 1
}

func TestNoYesPassesAProcessThatRunsUnderAnothersInstance(t *testing.T) {
	for seed := range uint64(500) {
		run(t, func(r *rig) {
			random := rand.New(rand.NewPCG(seed, 0))
			// Each applies a page until it is due to ask for the next. No calls overlap.
			var applying, pageEnd [2]uint64
			var due [2]time.Time
			for range 60 {
				i := 0
				if due[1].Before(due[0]) {
					i = 1
				}
				time.Sleep(time.Until(due[i]))
				applying[i] = max(pageEnd[i], 1)
				pageEnd[i] = r.readPage(applying[i], 1+random.Uint64N(20))
				due[i] = time.Now().Add(time.Duration(1 + random.Int64N(int64(MissedAfter>>(4*i)))))
				if slowest := min(applying[0], applying[1]); slowest > 0 && r.yesUpTo() >= slowest {
					r.t.Fatalf("seed %d: yes for %d, while they apply from %v", seed, r.yesUpTo(), applying)
				}
			}
			if !r.Rolls()["app"].Shared() {
				r.t.Fatalf("seed %d: the slower would not be missed if it ended now", seed)
			}
		})
	}
}

func TestALoneProcessGetsItsYesHoweverItAsks(t *testing.T) {
	for seed := range uint64(500) {
		run(t, func(r *rig) {
			random := rand.New(rand.NewPCG(seed, 0))
			next := uint64(1)
			for range 60 {
				commands := 1 + random.Uint64N(20)
				end := r.readPage(next, commands)
				switch random.IntN(8) {
				case 0: // The page is lost.
				case 1:
					next += random.Uint64N(commands)
				case 2: // It restarts under the same number, from what it had saved.
					next = 1 + random.Uint64N(next)
				case 3: // It goes on at a standby.
					r.report(copied, Position{Index: end, Epoch: 1})
					next = end + random.Uint64N(20)
				default:
					next = end
				}
				time.Sleep(time.Duration(random.Int64N(int64(MissedAfter))))
			}
			time.Sleep(MissedAfter + repeatsApart)
			r.report(copied, Position{Index: next + 20, Epoch: 1})
			if r.yesUpTo() != next+19 {
				r.t.Fatalf("seed %d: it has applied %d, and the standing is %v", seed, next+19, r.Standing("app"))
			}
		})
	}
}

func TestALoneProcessIsNotSharedByARequestThatComesLate(t *testing.T) {
	var failure error
	run(t, func(r *rig) {
		next := r.readPage(r.readPage(1, 10), 10)
		r.readPage(1, 10) // It had given this one up.
		next = r.readPage(next, 10)
		time.Sleep(MissedAfter + repeatsApart)
		r.readPage(next, 1)
		if r.yesUpTo() != next-1 {
			failure = errors.New("it gets no yes")
		}
	})
	knownbug.Limit(t, failure)
}

func TestAPositionWithoutAnEpochGetsThatOfItsOwnLastCommand(t *testing.T) {
	const founded, blackout = 1 << 20, 2 << 20
	for from, want := range map[uint64]uint64{4: founded, 5: founded, 6: blackout} {
		run(t, func(r *rig) {
			handed := block(6)
			handed.Epoch = stream.Epoch{Number: founded, FirstIndex: 1}
			handed.Branch = stream.Branch{Number: blackout, FirstIndex: 5, FirstBlock: 5}
			r.open(copied, Position{Index: from}).Handed(handed)
			if got := r.Standing("app").GetEpoch(); got != want {
				t.Errorf("before index %d it has the epoch %d, want %d", from, got, want)
			}
		})
	}
}

func TestAProcessThatAsksForNothingTwiceGetsItsYesAtOnce(t *testing.T) {
	run(t, func(r *rig) {
		for next := uint64(1); next < 100; {
			applied := next - 1
			next = r.readPage(next, 3)
			if r.yesUpTo() != applied {
				t.Fatalf("it has applied %d, and the standing is %v", applied, r.Standing("app"))
			}
		}
	})
}

func TestTwoStreamsUnderOneInstanceGetNoYes(t *testing.T) {
	for name, c := range map[string]struct {
		lasts         time.Duration
		slowerReports bool
		shared        bool
	}{
		"a dead call":             {lasts: 45 * time.Second},
		"one that hangs":          {lasts: 2 * time.Minute, shared: true},
		"one that reports behind": {lasts: 10 * time.Second, slowerReports: true, shared: true},
	} {
		run(t, func(r *rig) {
			slower := r.open(copied, Position{Index: 1, Epoch: 1})
			take(r.open(copied, Position{Index: 1, Epoch: 1}), 1)
			for range c.lasts / time.Second {
				time.Sleep(time.Second)
				if c.slowerReports {
					r.report(copied, Position{Index: 1, Epoch: 1})
				}
				r.report(copied, Position{Index: 2, Epoch: 1})
				if r.yesUpTo() > 0 {
					r.t.Fatalf("%s: the standing is %v", name, r.Standing("app"))
				}
			}
			slower.Close()
			time.Sleep(2 * MissedAfter)
			r.report(copied, Position{Index: 2, Epoch: 1})
			if (r.yesUpTo() == 0) != c.shared {
				t.Errorf("%s: once it has ended, the standing is %v", name, r.Standing("app"))
			}
		})
	}
}
