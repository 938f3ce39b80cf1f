package fleet

import (
	"testing"
	"time"
)

// A handshake is given up after 10 s, so a fleet adds little to the work of cores that are slow.
func TestASearchAddsHandshakesEverMoreSlowly(t *testing.T) {
	for searching, want := range map[time.Duration]int{0: 1, pollEvery - 1: 1, pollEvery: 2, 2 * pollEvery: 3, 4*pollEvery - 1: 3, 10 * time.Second: 4} {
		if got := mostHandshakes(searching); got != want {
			t.Errorf("after %v it allows %d, want %d", searching, got, want)
		}
	}
}
