package metadata

// A restore to a moment needs the snapshots of that moment. So since format 6, one that leaves its line stays on record
// until every registered archive has it.

import (
	"slices"

	"tidewater.example/tidewater/internal/stream"
)

// MaxReplaced is how many snapshots wait for archives at most. The oldest gives way.
const MaxReplaced = 256

// Replaced is a snapshot that waits for an archive.
type Replaced struct {
	Snapshot Snapshot `json:"snapshot"`
	// CopiedBy has the ids of the archives that have it.
	CopiedBy []string `json:"copiedBy,omitempty"`
}

// NumberOf returns that by which a NoteCopies knows a snapshot.
func NumberOf(s stream.Snapshot) uint64 { return s.ChunkHeader(0).Number }

func (s *State) holdForArchives(replaced Snapshot, block stream.Header) {
	if block.Format >= stream.Format6 && len(s.Archives) > 0 {
		s.Replaced = append(s.Replaced[max(len(s.Replaced)+1-MaxReplaced, 0):], Replaced{Snapshot: replaced})
	}
}

func (s *State) dropCopied() {
	s.Replaced = slices.DeleteFunc(s.Replaced, func(r Replaced) bool {
		lacks := func(name string) bool { return !slices.Contains(r.CopiedBy, s.Archives[name].ID) }
		return !slices.ContainsFunc(s.Archives.Names(), lacks)
	})
}

// NoteCopies says that an archive has some replaced snapshots.
type NoteCopies struct {
	ID      string   `json:"id"`
	Numbers []uint64 `json:"numbers"`
}

// Kind implements Change.
func (NoteCopies) Kind() string { return "note copies" }

func (n NoteCopies) apply(s *State, block stream.Header) Verdict {
	if _, known := s.Archives.nameOf(n.ID); !known {
		return Verdict{}
	}
	if doubt := s.ArchiveInDoubt(block); doubt.Refusal != "" {
		return doubt
	}
	for i, r := range s.Replaced {
		if slices.Contains(n.Numbers, NumberOf(r.Snapshot.Snapshot)) && !slices.Contains(r.CopiedBy, n.ID) {
			s.Replaced[i].CopiedBy = append(s.Replaced[i].CopiedBy, n.ID)
		}
	}
	s.dropCopied()
	return Verdict{}
}
