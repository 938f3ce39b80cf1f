package progress

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/health"
	"tidewater.example/tidewater/internal/knownbug"
)

func TestAnotherHolderCannotReportForAnApplicationThatHasGone(t *testing.T) {
	var failure error
	run(t, func(r *rig) {
		r.Open(Subscriber{Name: "billing", Holder: "ada"}, Position{Index: 1}).Close()
		r.flow(10*time.Second, func() { r.Report(Subscriber{Name: "billing", Holder: "bob"}, Position{Index: r.last + 1}) })
		if !slices.ContainsFunc(r.status(0).GetProgress(), health.Gone) {
			failure = errors.New("ada's application is not missed")
		}
	})
	knownbug.Always(t, "Any reader can report under any subscription's name", failure)
}
