package retry

import (
	"slices"
	"testing"
	"time"
)

func TestPausesDoubleUpToTheLongestAndStartOver(t *testing.T) {
	b := New(10, 50)
	pauses := []time.Duration{b.Next(), b.Next(), b.Next(), b.Next(), b.Next()}
	b.Reset()
	pauses = append(pauses, b.Next())
	if want := []time.Duration{10, 20, 40, 50, 50, 10}; !slices.Equal(pauses, want) {
		t.Errorf("the pauses are %v, want %v", pauses, want)
	}
}

func TestJitteredPausesSpreadAroundTheExactOne(t *testing.T) {
	var pauses []time.Duration
	for range 1000 {
		pauses = append(pauses, NewJittered(time.Second, time.Minute).Next())
	}
	least, most := slices.Min(pauses), slices.Max(pauses)
	if least < time.Second/2 || most > 3*time.Second/2 || most-least < time.Second/2 {
		t.Errorf("pauses of a second range from %v to %v", least, most)
	}
}
