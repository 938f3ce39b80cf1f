package metadata

import "tidewater.example/tidewater/internal/stream"

// AsSeen is a change that is meant for the lines as its core saw them. A core that is cut off cannot take
// a change back, so it may be ordered long after its operator has turned to another, and gone on.
type AsSeen[M Change] struct {
	LinesChangedIn uint64 `json:"linesChangedIn"`
	Change         M      `json:"motion"`
}

// Kind implements Change.
func (a AsSeen[M]) Kind() string { return a.Change.Kind() + " as seen" }

func (a AsSeen[M]) apply(s *State, block stream.Header) Verdict {
	if a.LinesChangedIn != s.LinesChangedIn {
		return refuse(Overtaken, "the snapshots have changed meanwhile; try again")
	}
	return a.Change.apply(s, block)
}
