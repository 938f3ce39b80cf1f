package progress

import (
	"errors"
	"testing"
	"time"
)

func TestAStandbyGoesByItsGuestsAges(t *testing.T) {
	run(t, func(r *rig) {
		later := Subscriber{Name: "app", Worker: "w", Holder: "ada", Guest: true, Home: "depot", Instance: 2, Age: time.Second}
		earlier := later
		earlier.Instance, earlier.Age = 1, time.Minute
		call := r.open(later, Position{Index: 1})
		if _, err := r.Open(earlier, Position{Index: 1}); !errors.Is(err, ErrReplaced) || call.Replaced().Err() != nil {
			t.Errorf("the earlier comes last and gets %v, and the later %v", err, call.Replaced().Err())
		}
		if call.Close(); len(r.guests) > 0 {
			t.Errorf("it keeps %d guests that have left", len(r.guests))
		}
	})
}
