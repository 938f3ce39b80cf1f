package facts

// A store may lose what its writer has reported. So since format 6 a report only holds deletions back, and licenses none.
// The cores first put on record what they would delete, and then delete what a look has since found in every archive.
// Those looks must be of one time: a writer that arrives ends all earlier ones, and none outlasts LookLife.

import (
	"math"
	"slices"

	"tidewater.example/tidewater/internal/stream"
)

// Unseen is the refusal of a trim that lacks nothing but a look at an archive.
const Unseen Refusal = "unseen"

// UnseenText begins the text of that refusal, by which callers know it.
const UnseenText = "nothing was trimmed: nobody has confirmed"

// LookLife is how long the retentions may go by a look. The leader needs some of that to ask the fleet.
const LookLife = 15 * stream.Promise

// RepeatWithin is how soon after a refusal as Unseen a call for the same trim counts as a repeat. That goes on waiting for
// the same looks, since a slow store may need longer than any call.
const RepeatWithin = stream.Promise / 2

// Inquiry is what waits for a look at the archives.
type Inquiry struct {
	// Expiring is the index before which the retentions would delete, as far as Reach lets them.
	Expiring uint64 `json:"expiring,omitempty"`
	Reach    Reach  `json:"reach,omitempty"`
	// Trimming is the index of the last Inquire, and AskedIn its block.
	Trimming uint64 `json:"trimming,omitempty"`
	AskedIn  uint64 `json:"askedIn,omitempty"`
}

// Look is what somebody has found in an archive's store.
type Look struct {
	// AskedIn and Expiring are those of the Question that it answers. It began after that was put.
	AskedIn  uint64 `json:"askedIn,omitempty"`
	Expiring uint64 `json:"expiring,omitempty"`
	// The store had the log's commands before NextIndex.
	NextIndex uint64 `json:"nextIndex,omitempty"`
	// Time is that of the block with the answer.
	Time stream.Time `json:"time,omitempty"`
}

// Question asks whether an archive has the log's commands up to LastIndex.
type Question struct{ AskedIn, Expiring, LastIndex uint64 }

// QuestionFor returns the zero one if no look at an archive is due.
func (s State) QuestionFor(a Archive) Question {
	q := Question{AskedIn: s.Inquiry.AskedIn, Expiring: min(s.expiring(), lastBefore(a.NextIndex))}
	switch {
	case !s.asks(a):
		return Question{}
	case q.AskedIn > a.Look.AskedIn:
		q.LastIndex = max(q.Expiring, s.Inquiry.Trimming)
	case q.Expiring > max(a.Look.Expiring, s.DeletedBefore()):
		q.LastIndex = q.Expiring
	default:
		return Question{}
	}
	return q
}

func lastBefore(nextIndex uint64) uint64 { return max(nextIndex, 1) - 1 }

func (s State) expiring() uint64 {
	floor, _ := s.Current().Floor(s.Inquiry.Reach)
	return min(s.Inquiry.Expiring, floor)
}

func (s State) needsLooks(format stream.Format) bool {
	return format >= stream.Format6 && len(s.Archives) > 0
}

// expirable returns the index before which the archives let the retentions delete.
func (s State) expirable(format stream.Format) uint64 {
	before, _ := s.Archives.Floor()
	if s.needsLooks(format) {
		for _, a := range s.AskedArchives() {
			before = min(before, a.Look.Expiring)
		}
	}
	return before
}

// NextExpiry returns the index for an Expire, if the retentions would delete before one. It is 0 if that would
// change nothing.
func (s State) NextExpiry(before uint64, format stream.Format) uint64 {
	if isNews := s.needsLooks(format) && before > s.expiring(); !isNews {
		before = min(before, s.expirable(format))
	}
	if before <= max(s.DeletedBefore(), 1) {
		return 0
	}
	return before
}

// forgetExpiry is for when what the retentions would delete, or what has held that back, no longer holds.
func (s *State) forgetExpiry() {
	s.Inquiry.Expiring, s.Inquiry.Reach = 0, ToFallback
	s.endLooks()
}

func (s *State) endLooks() { s.endOldLooks(math.MaxUint64) }

// endOldLooks has the retentions ask for them again.
func (s *State) endOldLooks(now stream.Time) {
	for name, a := range s.Archives {
		if a.Look.Time.Add(LookLife) < now {
			a.Look.Expiring = 0
			s.Archives[name] = a
		}
	}
}

// HaveAnswered reports whether each archive was looked at after the Inquire in a block.
func (a Archives) HaveAnswered(askedIn uint64) bool {
	return !slices.ContainsFunc(a.Names(), func(name string) bool { return a[name].Look.AskedIn < askedIn })
}

// checkLooks refuses a trim, unless each archive was found to have its commands after a block.
func (s State) checkLooks(before, askedIn uint64) Verdict {
	for _, name := range s.AskedArchives().Names() {
		switch a := s.Archives[name]; {
		case askedIn == 0 || a.Look.AskedIn < askedIn:
			return refuse(Unseen, UnseenText+" in time that the archive %s still has those commands; "+
				"trim while 'tidewater archive --follow' runs, or with 'tidewater trim' where %s can be read", name, a.Location)
		case a.Look.NextIndex <= before:
			return Lacks(name, a.Look.NextIndex)
		}
	}
	return Verdict{}
}

// Lacks refuses a trim, since a look at an archive has found only the commands before an index.
func Lacks(name string, nextIndex uint64) Verdict {
	return refuse(Needed, "nothing was trimmed: the archive %s was just found to have only the commands up to %d; "+
		"run 'tidewater archive' to copy the rest", name, lastBefore(nextIndex))
}

// Inquire asks for a look at each archive, on behalf of a Trim.
type Inquire struct {
	Before uint64 `json:"before"`
}

// Kind implements Motion.
func (Inquire) Kind() string { return "inquire" }

func (i Inquire) apply(s *State, block stream.Header) Verdict {
	s.Inquiry.Trimming, s.Inquiry.AskedIn = min(i.Before, block.NextIndex()), block.Number
	return Verdict{}
}

// ConfirmArchive answers a Question.
type ConfirmArchive struct {
	ID   string `json:"id"`
	Look Look   `json:"look"`
	// Branch is that whose commands were looked for.
	Branch uint64 `json:"branch,omitempty"`
	// Arrives says that its writer has just started, or was away.
	Arrives bool `json:"arrives,omitempty"`
}

// Kind implements Motion.
func (ConfirmArchive) Kind() string { return "confirm archive" }

func (c ConfirmArchive) apply(s *State, block stream.Header) Verdict {
	return s.changeArchive(c.ID, c.Branch, block, func(a *Archive) {
		if s.endOldLooks(block.Time); c.Arrives {
			s.endLooks()
		}
		if a.Look.AskedIn < c.Look.AskedIn && c.Look.AskedIn <= s.Inquiry.AskedIn {
			a.Look = c.Look
		}
		a.Look.Expiring = min(c.Look.Expiring, s.expiring(), lastBefore(c.Look.NextIndex))
		a.Look.Time = block.Time
	})
}
