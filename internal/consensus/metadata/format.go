package metadata

import "tidewater.example/tidewater/internal/stream"

// FormatInForce returns that of the next block, unless the log is still in one of formats 1 to 4.
func (s State) FormatInForce() stream.Format { return max(s.Format, stream.Format5) }

// Finalize puts a format in force from the next block on, unless a later one is. A core that cannot read it stops.
type Finalize struct {
	Format stream.Format `json:"format"`
}

// Kind implements Change.
func (Finalize) Kind() string { return "finalize" }

func (f Finalize) apply(s *State, block stream.Header) Verdict {
	if f.Format >= stream.Format7 && !s.recordsWishes() {
		if verdict := CheckOnlyOne(s.Archives.Names()); verdict.Refusal != "" {
			return verdict
		}
		s.adoptInquiry(block)
	}
	if f.Format > s.FormatInForce() {
		s.Format = f.Format
	}
	return Verdict{}
}
