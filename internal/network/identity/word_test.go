package identity

import (
	"testing"

	"tidewater.example/tidewater/internal/stream"
)

func TestOnlyALaterEpochEndsTheDemandForEvidence(t *testing.T) {
	var c Credentials
	for _, step := range []struct {
		format  stream.Format
		epoch   uint64
		demands bool
	}{{5, 7, false}, {6, 7, true}, {5, 7, true}, {5, 6, true}, {5, 8, false}, {6, 7, false}, {6, 8, true}} {
		if c.NoteFormat(step.format, step.epoch); c.DemandsEvidence() != step.demands {
			t.Errorf("wrong after %+v", step)
		}
	}
}
