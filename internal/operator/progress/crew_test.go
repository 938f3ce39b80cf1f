package progress

import (
	"fmt"
	"testing"
	"time"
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
	r.flow(2*missedAfter, func() {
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
		r.wantCrew(Crew{Workers: 1})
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

func TestAWorkerPastTheLimitIsAnonymous(t *testing.T) {
	run(t, func(r *rig) {
		r.Open(worker(1), Position{Index: 9})
		for i := range MaxNamed - 1 {
			r.Open(Subscriber{Name: fmt.Sprint("app-", i)}, Position{Index: 9})
		}
		r.wantCrew(Crew{Workers: 1})
		r.Open(worker(2), Position{Index: 1})
		r.wantCrew(Crew{Workers: 1, Anonymous: true})
	})
}
