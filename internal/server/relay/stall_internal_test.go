package relay

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

// AgeStalls makes every late wait as much older.
func (r *Relay) AgeStalls(by time.Duration) {
	r.lock()
	defer r.unlock()
	for _, s := range r.stalls {
		if s.late {
			s.since -= by
		}
	}
}

func TestABlockThatTricklesInIsWaitedFor(t *testing.T) {
	const bytesPerSecond = 56_000 / 8
	for seconds := uint64(0); seconds*bytesPerSecond <= stream.MaxBodyBytes; seconds++ {
		if patience := stallPatience(seconds * bytesPerSecond); patience <= time.Duration(seconds)*time.Second {
			t.Fatalf("after %d s the patience is %v", seconds, patience)
		}
	}
	if patience := stallPatience(1 << 60); patience != 6*time.Minute {
		t.Errorf("at a node that is busy with other blocks, the patience is %v", patience)
	}
}
