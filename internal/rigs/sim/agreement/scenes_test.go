package agreement

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/rigs/long"
)

func forGood() time.Duration { return time.Hour }

func TestTimeGoesOnIfNobodyCanReachTheLeader(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, idle := range []time.Duration{time.Second, 10 * time.Second} {
		for _, down := range []int{0, 2} {
			play(t, 5*time.Second, func(w *world) {
				w.settle()
				leader := w.leader()
				for _, c := range w.some(leader, 1+down)[1:] {
					c.gone = true
					c.kill()
				}
				w.RunUntil(w.Now() + idle)
				leader = w.leader()
				w.blockLinks(false, forGood, func(_, to record.Core) bool { return to == leader.id })
				for range 2 {
					blocks := len(w.check.blocks)
					if w.RunUntil(w.Now() + 10*time.Second); len(w.check.blocks) == blocks {
						t.Fatalf("idle for %v, with %d down: no block in 10 s\n%s", idle, down, w.describe())
					}
				}
			})
		}
	}
}

func TestACoreCatchesUpBesideASlowDisk(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, latency := range []time.Duration{250 * time.Millisecond, time.Second} {
		play(t, 20*time.Millisecond, func(w *world) {
			w.cores[5].disk.latency = latency
			w.awaitOnTime(t, w.cores[6])
		})
	}
}

// awaitOnTime restarts a core, and requires that it is on time 5 s later, and stays so.
func (w *world) awaitOnTime(t *testing.T, c *core) {
	t.Helper()
	w.takeDown(c, false, time.Second)
	w.RunUntil(w.Now() + 6*time.Second)
	for range 20 {
		if w.RunUntil(w.Now() + 100*time.Millisecond); c.process.standing.late || c.process.standing.parent != 0 {
			t.Fatalf("it lags by %v: %s", c.lag(), c.describe())
		}
	}
}

func TestCoresInAOneWayRingCommit(t *testing.T) {
	t.Parallel()
	for _, size := range []record.Core{4, 7} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			play(t, 200*time.Millisecond, func(w *world) {
				for c := range (allCores &^ (paxos.Only(size) - 1)).All() {
					w.cores[c].gone = true
					w.cores[c].kill()
				}
				w.blockLinks(false, forGood, func(from, to record.Core) bool { return to != (from+1)%size })
				w.settle()
				w.loaded = true
				w.takeDown(w.leader(), false, time.Second)
				w.RunUntil(w.Now() + time.Second)
				w.settle()
			})
		})
	}
}
