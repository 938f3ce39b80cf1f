package facts

import "tidewater.example/tidewater/internal/stream"

// AsSeen is a motion that is meant for the lines as its core saw them. A core that is cut off cannot take
// a motion back, so it may be ordered long after its operator has turned to another, and gone on.
type AsSeen[M Motion] struct {
	LinesChangedIn uint64 `json:"linesChangedIn"`
	Motion         M      `json:"motion"`
}

// Kind implements Motion.
func (a AsSeen[M]) Kind() string { return a.Motion.Kind() + " as seen" }

func (a AsSeen[M]) apply(s *State, block stream.Header) Verdict {
	if a.LinesChangedIn != s.LinesChangedIn {
		return refuse(Overtaken, "the snapshots have changed meanwhile; try again")
	}
	return a.Motion.apply(s, block)
}
