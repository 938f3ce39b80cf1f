package metadata

// While an archive is registered, commands are deleted only by its writer's change, made just after it has found them in
// its store. A store may lose what its writer has reported, so a report only holds deletions back, and licenses none.
// A Trim or an Expire therefore only records a wish. The writer sees that as a Question, and answers with a Clear.

import (
	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/stream"
)

// Wish is a deletion that waits for the archive's writer. The zero Wish asks for nothing.
type Wish struct {
	Before uint64 `json:"before"`
	Reach  Reach  `json:"reach,omitempty"`
	// Restores is that of the block in which it was made. A restore calls it off.
	Restores uint64 `json:"restores,omitempty"`
	// Generation is that of the list of cores whose retentions have made it. Another list calls it off.
	Generation uint64 `json:"generation,omitempty"`
	// Urgent says that the retentions do not wait for subscriptions.
	Urgent bool `json:"urgent,omitempty"`
	// Until, unless 0, is when it lapses. A tight disk may get room before the writer comes, so it must keep asking.
	Until stream.Time `json:"until,omitempty"`
}

// tightWishLife is how long the wish of a tight disk stands. Its core repeats it after half of that, which is
// longer than an idle stream goes without a block.
const tightWishLife = 15 * stream.DeliveryDeadline

func (w Wish) lapsesBy(t stream.Time) bool { return w.Until != 0 && w.Until <= t }

// Wishes has an operator's and the retentions'.
type Wishes struct {
	Trim   Wish `json:"trim,omitzero"`
	Expiry Wish `json:"expiry,omitzero"`
}

// recordsWishes is false until format 7: see archives_format6.go.
func (s State) recordsWishes() bool { return s.Format >= stream.Format7 }

// OpenWishes returns those that stand at the end of a block.
func (s State) OpenWishes(block stream.Header) (open Wishes) {
	stands := func(w Wish) bool {
		return w.Restores == block.Restores && w.Before > s.DeletedBefore() && !w.lapsesBy(block.Time)
	}
	if stands(s.Wishes.Trim) {
		open.Trim = s.Wishes.Trim
	}
	if stands(s.Wishes.Expiry) && s.Wishes.Expiry.Generation == s.Cores.Generation {
		open.Expiry = s.Wishes.Expiry
	}
	return open
}

// WaitingTrim returns the index of an operator's trim that waits for the archive's writer, or 0.
func (s State) WaitingTrim(block stream.Header) uint64 {
	if trim, waits := s.InquiredTrim(); waits {
		return trim.Before
	}
	return s.OpenWishes(block).Trim.Before
}

// dueToLines returns how much of a wish the lines allow now.
func (s State) dueToLines(w Wish) uint64 {
	floor, _ := s.Current().Floor(w.Reach)
	return min(w.Before, floor)
}

// due returns how much of it the archive's last report allows too.
func (s State) due(w Wish) uint64 {
	floor, _ := s.Archives.Floor()
	return min(s.dueToLines(w), floor)
}

// Question asks an archive's writer whether its store has the log's commands up to LastIndex.
type Question struct {
	LastIndex uint64
	// AskedIn and Expiring are for format 6. The writer only hands them back.
	AskedIn, Expiring uint64
}

// QuestionFor returns the zero one if no deletion waits for an archive's writer at the end of a block.
func (s State) QuestionFor(a Archive, block stream.Header) Question {
	if !s.recordsWishes() {
		return s.inquiryFor(a)
	}
	open := s.OpenWishes(block)
	before := max(s.due(open.Trim), s.due(open.Expiry))
	if before <= max(s.DeletedBefore(), 1) || s.ArchiveInDoubt(block).Refusal != "" {
		return Question{}
	}
	return Question{LastIndex: before}
}

// Clear is the archive's writer's change. It carries out the wishes, as far as the writer has just found their commands.
type Clear struct {
	ID string `json:"id"`
	// The store has the commands of this branch before NextIndex.
	Branch    uint64 `json:"branch,omitempty"`
	NextIndex uint64 `json:"nextIndex"`
	// TrimBefore and ExpireBefore limit the two wishes by what the metadata does not know: which snapshots are lost, and
	// what the subscriptions need.
	TrimBefore   uint64 `json:"trimBefore,omitempty"`
	ExpireBefore uint64 `json:"expireBefore,omitempty"`
}

// Kind implements Change.
func (Clear) Kind() string { return "clear" }

func (c Clear) apply(s *State, block stream.Header) Verdict {
	_, registered := s.Archives.nameOf(c.ID)
	switch {
	case !s.recordsWishes() || !registered:
		return refuse(Overtaken, "the archive's registration has changed meanwhile")
	case c.Branch != block.Branch.Number:
		return refuse(Overtaken, "a blackout may have undone what the archive has")
	}
	if doubt := s.ArchiveInDoubt(block); doubt.Refusal != "" {
		return doubt
	}
	assert.That(len(s.Archives) == 1, "one archive is registered, so its writer's word is all that a deletion needs")
	open, found := s.OpenWishes(block), lastBefore(c.NextIndex)
	s.TrimmedBefore = max(s.TrimmedBefore, min(s.due(open.Trim), c.TrimBefore, found))
	s.ExpiredBefore = max(s.ExpiredBefore, min(s.due(open.Expiry), c.ExpireBefore, found))
	s.ReleasedBefore = max(s.ReleasedBefore, s.DeletedBefore())
	// The rest of a trim goes on waiting. The retentions wish anew, by what holds then.
	s.Wishes = Wishes{Trim: s.OpenWishes(block).Trim}
	return Verdict{}
}

// CancelTrim calls off the trim that waits for the archive's writer, if there is one.
type CancelTrim struct{}

// Kind implements Change.
func (CancelTrim) Kind() string { return "cancel trim" }

func (CancelTrim) apply(s *State, _ stream.Header) Verdict {
	s.Wishes.Trim = Wish{}
	return Verdict{}
}

// Cancellation returns the changes that call off a waiting trim, in the format in force.
func (s State) Cancellation() []Change {
	if !s.recordsWishes() {
		return []Change{s.Withdrawal(), Inquire{}}
	}
	return []Change{CancelTrim{}}
}
