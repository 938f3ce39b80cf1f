package subscribe

import (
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
		began := time.Now()
		for isA[unconfirmed](round(errStale, false)) && time.Since(began) < time.Hour {
			time.Sleep(time.Second)
		}
		if took := time.Since(began); took != time.Minute {
			t.Errorf("a node that is out of touch was waited for %v", took)
		}
	})
}
