package check

import (
	"strings"
	"testing"
)

func TestEachWayInWhichTheMachineSetThePaceIsNamed(t *testing.T) {
	quiet := Result{HostCPUShare: 0.6, Detail: Detail{HostStolenShare: 0.001, HostCPUWaitShare: 0.2, SyncMs: Waits{Max: 9}}}
	if got := quiet.Caveats(); len(got) > 0 {
		t.Errorf("a quiet machine has %q", got)
	}
	for want, spoil := range map[string]func(*Result){
		"95% busy":        func(r *Result) { r.HostCPUShare = 0.95 },
		"withheld 8.0%":   func(r *Result) { r.Detail.HostStolenShare = 0.08 },
		"70% of the time": func(r *Result) { r.Detail.HostCPUWaitShare = 0.7 },
		"took 2700 ms":    func(r *Result) { r.Detail.SyncMs.Max = 2700 },
	} {
		r := quiet
		spoil(&r)
		if got := r.Caveats(); len(got) != 1 || !strings.Contains(got[0], want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
