package progress

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/operator/health"
)

func worker(instance uint64) Subscriber {
	return Subscriber{Name: "billing", Holder: "ada", Instance: instance}
}

func (r *rig) wantCrew(want Crew) {
	r.t.Helper()
	if got := r.Standing("billing").Crew; got != want {
		r.t.Errorf("the crew is %+v, want %+v", got, want)
	}
}

// work has some workers report for longer than it takes to miss another.
func (r *rig) work(instances ...uint64) {
	r.flow(2*MissedAfter, func() {
		for _, instance := range instances {
			r.Report(worker(instance), Position{Index: r.last + 1})
		}
	})
}

func TestAWorkerWhoseLastReportAndEndComeLateIsNoSecondOne(t *testing.T) {
	run(t, func(r *rig) {
		old := r.Open(worker(1), Position{Index: 1})
		r.work(1)
		r.Open(worker(2), Position{Index: 1})
		r.Report(worker(1), Position{Index: 1})
		r.work(2)
		old.Close()
		r.work(2)
		r.wantCrew(Crew{Workers: 1, Most: 1})
	})
}

func TestARestartOfOneWorkerDoesNotStandInForAnother(t *testing.T) {
	run(t, func(r *rig) {
		r.work(1, 2)
		r.wantCrew(Crew{Workers: 2, Most: 2})
		r.work(1)
		r.flow(time.Second, func() { r.Report(worker(3), Position{Index: r.last + 1}) })
		r.wantCrew(Crew{Workers: 1, Most: 2})
		r.work(3, 4)
		r.wantCrew(Crew{Workers: 2, Most: 2})
	})
}

func TestAWorkerPastTheLimitPreventsAYesUntilARecount(t *testing.T) {
	run(t, func(r *rig) {
		for i := range uint64(MaxWorkers) {
			r.Open(worker(i+1), Position{Index: 9})
		}
		r.wantCrowded(false)
		r.Open(worker(MaxWorkers+1), Position{Index: 1}).Close()
		time.Sleep(time.Hour)
		r.wantCrowded(true)
		r.Forget("billing")
		r.wantCrowded(false)
	})
}

func TestANamePastTheLimitPreventsAYesUntilItHasRoom(t *testing.T) {
	run(t, func(r *rig) {
		for i := range MaxNames {
			r.Expect(fmt.Sprint("app-", i))
		}
		r.wantCrowded(false)
		r.Open(worker(1), Position{1, 7})
		r.wantCrowded(true)
		r.Forget("unheard-of")
		r.wantCrowded(true)
		r.Forget("app-0")
		r.wantCrowded(false)
		r.wantStanding(Standing{Position: Position{1, 7}, Holder: "ada", Present: true})
	})
}

func (r *rig) wantCrowded(want bool) {
	r.t.Helper()
	if got := r.Standing("billing").Crowded; got != want {
		r.t.Errorf("crowded is %v", got)
	}
}

func TestGuestsTakeNoRoomFromWorkers(t *testing.T) {
	run(t, func(r *rig) {
		for i := range uint64(256) {
			r.Open(Subscriber{Name: "billing", Holder: "ada", Instance: i + 2, Guest: true}, Position{Index: 1})
		}
		r.Open(worker(1), Position{9, 7})
		r.wantCrew(Crew{Workers: 1, Most: 1})
		r.wantStanding(Standing{Position: Position{9, 7}, Holder: "ada", Present: true})
	})
}

func TestNobodyStandsInForAWorkerWithOtherCredentials(t *testing.T) {
	run(t, func(r *rig) {
		r.work(1, 2)
		r.work(1)
		r.Open(bob, Position{Index: r.last + 1})
		r.work(1)
		r.wantCrew(Crew{Workers: 2, Most: 3})
	})
}

func TestARecountMissesNoWorkerThatRuns(t *testing.T) {
	run(t, func(r *rig) {
		r.Recall("billing", Roll{Generation: 1, Most: 3})
		r.work(1, 2)
		r.Recall("billing", Roll{Generation: 3})
		r.want(health.Ready, "billing", 0, 0, "")
		r.wantCrew(Crew{Workers: 2, Most: 2})
	})
}
