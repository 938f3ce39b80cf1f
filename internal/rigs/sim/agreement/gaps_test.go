package agreement

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/agreement/paxos"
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
