package progress

import (
	"fmt"
	"testing"
	"time"
)

func TestANodeThatHasLostCountOfItsWorkersSpeaksForNoName(t *testing.T) {
	run(t, func(r *rig) {
		for i := range MaxWorkers + maxQueued + 1 {
			if i < MaxWorkers+maxQueued && r.Standing("app-0").GetCrowded() {
				t.Fatalf("a listed worker is crowded by %d others", i)
			}
			r.report(Subscriber{Name: fmt.Sprint("app-", i), Holder: "ada"}, Position{Index: 9})
		}
		time.Sleep(time.Minute)
		all := r.status(0).GetProgress()
		if len(all) != MaxWorkers+1 || len(r.workers) != MaxWorkers+maxQueued {
			t.Errorf("it shows %d workers, and keeps %d", len(all), len(r.workers))
		}
		for _, p := range all {
			if p.GetName() == queuedKey && (p.GetNextIndex() != 0 || !p.GetGuest()) {
				t.Errorf("a retention is told %v", p)
			}
		}
		if s := r.Standing(fmt.Sprint("app-", MaxWorkers+maxQueued)); !s.GetCrowded() {
			t.Errorf("the standing of the one that it has dropped is %v", s)
		}
	})
}
