package agree

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/stream"
)

func TestFailedBallotsLengthenTheAllowanceOnlySoFar(t *testing.T) {
	tuner := &Tuner{sync: estimate.NewWindow(1)}
	for _, c := range []struct {
		failed         int
		patience, want time.Duration
	}{
		{2, 100 * time.Millisecond, 400 * time.Millisecond},
		{150, 100 * time.Millisecond, 2 * stream.DeliveryDeadline},
		{150, 10 * time.Second, 40 * time.Second},
	} {
		tuner.takeovers.failed = c.failed
		if got := tuner.allowance(detail{patience: c.patience}); got != c.want {
			t.Errorf("after %d failures with a patience of %v: got %v, want %v", c.failed, c.patience, got, c.want)
		}
	}
}
