package progress

import (
	"testing"
	"time"
)

func TestAWorkerAtAStandbyRunsWhileItHoldsTheLineOfItsReports(t *testing.T) {
	one := Crew{Workers: 1, Most: 1}
	for name, scene := range map[string]struct {
		then func(*rig, *line)
		want Crew
	}{
		"it is paused":          {func(*rig, *line) {}, Crew{Workers: 1, Most: 2}},
		"its process ends":      {func(_ *rig, held *line) { held.closed = true }, one},
		"it says that it ends":  {func(r *rig, _ *line) { r.Leave(worker(1)) }, one},
		"its successor reports": {func(r *rig, held *line) { r.ReportFrom(held, worker(2), Position{1, 7}) }, one},
		"it is retired": {func(r *rig, _ *line) {
			time.Sleep(2 * MissedAfter)
			r.Running("billing", time.Now())
			r.flow(MissedAfter, func() { r.Standing("billing") })
			r.Forget("billing")
		}, one},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				held := &line{}
				r.call(1, held, 1).Close()
				r.flow(MissedAfter, func() { r.ReportFrom(held, worker(1), Position{r.last + 1, 7}) })
				scene.then(r, held)
				r.follow(2)
				held.closed = true
				r.wantCrew(scene.want)
			})
		})
	}
}

func TestNoWorkerIsCountedWithoutItsPosition(t *testing.T) {
	run(t, func(r *rig) {
		r.Report(worker(1), Position{1, 7})
		r.call(2, &line{}, 9)
		time.Sleep(MissedAfter)
		if company, s := r.Company("billing"); len(company.Counted) != 1 || s.Index != 9 {
			t.Errorf("the name stands at %+v, and counts %v", s, company.Counted)
		}
	})
}

func TestARetirementThatHasAskedIsAboutTheWorkersSoFar(t *testing.T) {
	run(t, func(r *rig) {
		r.work(1)
		before := r.IsNew("billing")
		if r.Running("billing", time.Now()); !before || r.IsNew("billing") {
			t.Errorf("new before the question: %v, and after it: %v", before, r.IsNew("billing"))
		}
	})
}
