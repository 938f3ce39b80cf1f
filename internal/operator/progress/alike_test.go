package progress

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater/internal/rigs/knownbug"
)

func TestADeadWorkerIsMissedBesideOneThatLooksAlike(t *testing.T) {
	for name, instance := range map[string]uint64{"no instance": 0, "one instance": 7} {
		t.Run(name, func(t *testing.T) {
			var failure error
			run(t, func(r *rig) {
				r.ReportFrom("depot:1", worker(instance), Position{Index: 1})
				r.flow(2*missedAfter, func() { r.ReportFrom("depot:2", worker(instance), Position{Index: r.last + 1}) })
				s := r.Standing("billing")
				if s.Index > 1 && !s.Anonymous && s.Workers >= s.Most {
					failure = fmt.Errorf("all workers are said to be at %d, but one died at 1", s.Index)
				}
			})
			knownbug.Always(t, "`await` can take workers that share an `instance`, or give none, for one", failure)
		})
	}
}
