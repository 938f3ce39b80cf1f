package subscribe

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestALoneReceiversErrorWaitsForNodesThatMayServe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h hearsay
		claim := &TrimmedError{Oldest: 9}
		round := func(other error, served bool) error {
			if err := h.weigh(1, claim, claim, false, 2); err != nil {
				t.Fatal("it was believed before the other node was asked")
			}
			return h.weigh(1, other, nil, served, 2)
		}
		if round(errEnded, true) != nil {
			t.Error("it was believed after the other node had served")
		}
		for other, want := range map[error]time.Duration{errStale: time.Minute, errSilent: time.Minute, syscall.ECONNREFUSED: 0} {
			began := time.Now()
			for isA[unconfirmed](round(other, false)) && time.Since(began) < time.Hour {
				time.Sleep(time.Second)
			}
			if took := time.Since(began); took != want {
				t.Errorf("after %q it waited for %v, want %v", other, took, want)
			}
		}
	})
}
