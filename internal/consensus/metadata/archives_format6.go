package metadata

// The frozen rules of format 6, by which its blocks replay. There a deletion is put on record as an Inquiry, a writer
// answers with a Look, and a further Trim or Expire deletes. Format 5 has none of this, and deletes by the reports.

import (
	"math"

	"tidewater.example/tidewater/internal/stream"
)

// Unseen is the refusal of a trim that lacks nothing but a look at an archive.
const Unseen Refusal = "unseen"

const (
	// maxArchives is how many could be registered at a time.
	maxArchives = 8
	// tooManyArchives is the refusal of one more.
	tooManyArchives Refusal = "too many archives"
	// LookLife is how long the retentions may go by a look.
	LookLife = 15 * stream.DeliveryDeadline
)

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

// inquiryFor is QuestionFor.
func (s State) inquiryFor(a Archive) Question {
	q := Question{AskedIn: s.Inquiry.AskedIn, Expiring: min(s.expiring(), lastBefore(a.NextIndex))}
	switch {
	case q.AskedIn > a.Look.AskedIn:
		q.LastIndex = max(q.Expiring, s.Inquiry.Trimming)
	case q.Expiring > max(a.Look.Expiring, s.DeletedBefore()):
		q.LastIndex = q.Expiring
	default:
		return Question{}
	}
	return q
}

// InquiredTrim returns the trim that waits for the archives' writers. An Inquire alone may be that of a trim which has
// failed. So a trim stands only beside an Expire of the same commands, which also records how far it may reach.
func (s State) InquiredTrim() (_ Trim, waits bool) {
	i := s.Inquiry
	same := i.Trimming == i.Expiring || i.Trimming == i.Expiring+1 // See Archives.Floor.
	trim := Trim{Before: i.Expiring, PastSnapshot: i.Reach == PastSnapshots, AskedIn: i.AskedIn}
	return trim, same && i.Reach != ToFallback && i.Expiring > s.DeletedBefore()
}

// adoptInquiry turns a waiting trim into a wish, and drops the rest.
func (s *State) adoptInquiry(block stream.Header) {
	if trim, waits := s.InquiredTrim(); waits {
		s.Wishes.Trim = Wish{Before: trim.Before, Reach: trim.Reach(), Restores: block.Restores}
	}
	s.Inquiry = Inquiry{}
	s.KeepsVersion++ // An Expire that is under way may be that trim's.
	for name, a := range s.Archives {
		a.Look, a.Restores = Look{}, block.Restores // Its writers have released commands since any earlier restore.
		s.Archives[name] = a
	}
}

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
		for _, a := range s.Archives {
			before = min(before, a.Look.Expiring)
		}
	}
	return before
}

// expireOnLooks is the part of an Expire that concerns the archives. It returns how far that deletes.
func (s *State) expireOnLooks(before uint64, reach Reach, block stream.Header) uint64 {
	if s.needsLooks(block.Format) && before > s.expiring() {
		s.Inquiry.Expiring, s.Inquiry.Reach = before, reach
	}
	s.endOldLooks(block.Time)
	return min(before, s.expirable(block.Format))
}

// forgetExpiry is for when what the retentions would delete, or what has held that back, no longer holds.
func (s *State) forgetExpiry() {
	s.Wishes.Expiry = Wish{}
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

// Withdrawal returns the change that ends every look, and voids every Expire that is on record or under way.
func (s State) Withdrawal() Change { return Retain{Version: s.KeepsVersion, Keeps: s.Keeps} }

// HasLooksOnlyFor reports whether the looks license a Trim, and no Expire.
func (s State) HasLooksOnlyFor(t Trim) bool {
	return s.checkLooks(t.Before, t.AskedIn).Refusal == "" && s.expirable(stream.Format6) <= s.DeletedBefore()
}

// checkLooks refuses a trim, unless each archive was found to have its commands after a block.
func (s State) checkLooks(before, askedIn uint64) Verdict {
	for _, name := range s.Archives.Names() {
		switch a := s.Archives[name]; {
		case askedIn == 0 || a.Look.AskedIn < askedIn:
			return refuse(Unseen, "nothing was trimmed: nobody has confirmed in time that the archive %s still has those commands; "+
				"trim while 'tidewater archive --follow' runs, or with 'tidewater trim' where %s can be read", name, a.Location)
		case a.Look.NextIndex <= before:
			return refuse(Needed, "nothing was trimmed: the archive %s was just found to have only the commands up to %d; "+
				"run 'tidewater archive' to copy the rest", name, lastBefore(a.Look.NextIndex))
		}
	}
	return Verdict{}
}

func refuseAsFormer() Verdict { return refuse(Overtaken, "a later format was finalized meanwhile") }

// Inquire asks for a look at each archive, on behalf of a Trim.
type Inquire struct {
	Before uint64 `json:"before"`
}

// Kind implements Change.
func (Inquire) Kind() string { return "inquire" }

func (i Inquire) apply(s *State, block stream.Header) Verdict {
	if s.recordsWishes() {
		return refuseAsFormer()
	}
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

// Kind implements Change.
func (ConfirmArchive) Kind() string { return "confirm archive" }

func (c ConfirmArchive) apply(s *State, block stream.Header) Verdict {
	if s.recordsWishes() {
		return refuseAsFormer()
	}
	return s.changeArchive(c.ID, c.Branch, block, func(a *Archive) {
		s.endOldLooks(block.Time)
		if c.Arrives {
			s.endLooks()
		}
		if a.Look.AskedIn < c.Look.AskedIn && c.Look.AskedIn <= s.Inquiry.AskedIn {
			a.Look = c.Look
		}
		a.Look.Expiring = min(c.Look.Expiring, s.expiring(), lastBefore(c.Look.NextIndex))
		a.Look.Time = block.Time
	})
}
