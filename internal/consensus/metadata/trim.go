package metadata

import (
	"math"

	"tidewater.example/tidewater/internal/stream"
)

// Needed is the refusal of a trim that would take commands which a line's readers or an archive need.
const Needed Refusal = "needed"

// Reach is how far into the lines' commands a trim may go.
type Reach uint8

const (
	// ToFallback keeps what a reader needs who cannot use a line's newest snapshot: all after the one
	// before or, if there is none, the whole log. Once part of that is gone, it is ToNewest.
	ToFallback Reach = iota
	// ToNewest keeps all after each line's newest snapshot.
	ToNewest
	// PastSnapshots keeps nothing.
	PastSnapshots
)

// FloorOf returns the first index that a line needs.
func (s State) FloorOf(application string, reach Reach) uint64 {
	line := s.Lines[application]
	switch fallback := line[min(len(line), 1):].Newest().Index + 1; {
	case reach == PastSnapshots:
		return math.MaxUint64
	case reach == ToFallback && fallback >= s.ReleasedBefore:
		return fallback
	default:
		return line.Newest().Index + 1
	}
}

// Floor returns the first index that any line needs, and the lines that need it.
func (s State) Floor(reach Reach) (floor uint64, holders []string) {
	floor = math.MaxUint64
	for _, name := range s.Applications() {
		if own := s.FloorOf(name, reach); own < floor {
			floor, holders = own, []string{name}
		} else if own == floor && reach != PastSnapshots {
			holders = append(holders, name)
		}
	}
	return floor, holders
}

// DeletedBefore returns the index before which every core deletes the commands.
func (s State) DeletedBefore() uint64 { return max(s.TrimmedBefore, s.ExpiredBefore) }

// TrimPoint returns the index before which no reader gets a command.
func (s State) TrimPoint() uint64 { return max(s.DeletedBefore(), s.LackedBefore) }

// Current returns the state by which snapshots and trims are judged since format 5: only the trim point stands in their way.
func (s State) Current() State {
	s.ReleasedBefore = s.TrimPoint()
	return s
}

// Trim gives up the commands before an index for good, or all so far if it is past the end.
// Beside a registered archive it only records a Wish.
type Trim struct {
	Before uint64 `json:"before"`
	// PastSnapshot lets it take commands after a line's newest snapshot.
	PastSnapshot bool `json:"pastSnapshot,omitempty"`
	// AskedIn is for format 6: the block of an Inquire that came after the operator's call, or 0.
	AskedIn uint64 `json:"askedIn,omitempty"`
}

// Kind implements Change.
func (Trim) Kind() string { return "trim" }

// Reach returns how far it may go into the lines' commands.
func (t Trim) Reach() Reach {
	if t.PastSnapshot {
		return PastSnapshots
	}
	return ToNewest
}

func (t Trim) apply(s *State, block stream.Header) Verdict {
	before := min(t.Before, block.NextIndex())
	if archived, name := s.Archives.Floor(); before > max(archived, s.DeletedBefore()) {
		if before > archived+1 {
			return refuse(Needed, "nothing was trimmed: the archive %s has only the commands up to %d; "+
				"trim before %d, run 'tidewater archive', or let go of it with 'tidewater archives release %[1]s'", name, archived, archived+1)
		}
		before = archived
	}
	floor, holders := s.Floor(ToNewest)
	switch {
	case t.PastSnapshot || before <= max(floor, s.DeletedBefore()):
		return t.grant(s, before, block)
	case floor == 1:
		return refuse(Needed, "nothing was trimmed: %s has no snapshot left, and new depots need the whole log; "+
			"publish one, run 'tidewater snapshots retire', or add --past-snapshot", LineName(holders[0]))
	default:
		return refuse(Needed, "nothing was trimmed: in %s the newest snapshot here is at index %d, and new depots need all after it; "+
			"trim before %d, publish a newer snapshot, run 'tidewater snapshots retire', or add --past-snapshot", LineName(holders[0]), floor-1, floor)
	}
}

// grant is for a trim that the lines and the archives' reports allow.
func (t Trim) grant(s *State, before uint64, block stream.Header) Verdict {
	switch {
	case len(s.Archives) == 0 || before <= max(s.DeletedBefore(), 1):
	case s.recordsWishes():
		if before > s.dueToLines(s.OpenWishes(block).Trim) {
			s.Wishes.Trim = Wish{Before: before, Reach: t.Reach(), Restores: block.Restores}
		}
		return Verdict{}
	case s.needsLooks(block.Format):
		if verdict := s.checkLooks(before, t.AskedIn); verdict.Refusal != "" {
			return verdict
		}
	}
	s.TrimmedBefore, s.ReleasedBefore = max(s.TrimmedBefore, before), max(s.ReleasedBefore, before)
	return Verdict{}
}

// Release is in logs of formats 3 and 4. It let each core's own retention take the
// commands before an index, or as many of them as the lines could spare.
type Release struct {
	Before uint64 `json:"before"`
	Reach  Reach  `json:"reach,omitempty"`
}

// Kind implements Change.
func (Release) Kind() string { return "release" }

func (r Release) apply(s *State, block stream.Header) Verdict {
	floor, _ := s.Floor(r.Reach)
	s.ReleasedBefore = max(s.ReleasedBefore, min(r.Before, floor, block.NextIndex()))
	return Verdict{}
}
