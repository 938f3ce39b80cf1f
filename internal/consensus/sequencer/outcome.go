package sequencer

import "tidewater.example/tidewater/internal/stream"

// RetryWindow is how many of a client's latest commands can be sent again and
// be answered with their index. A client keeps no more than this unanswered.
const RetryWindow = 8192

// Verdict says what became of ordered entries.
type Verdict uint8

// The verdicts on numbers that are used. They hold for every attempt.
const (
	// Committed: commands under these numbers stand at Index and on, since now or
	// since an earlier attempt. Digests say which bytes they are.
	Committed Verdict = iota
	// Rejected: the numbers were used by groups whose conditions failed. Digests say which groups.
	Rejected
	// Uncached: the commands or marks lie in Block or before it, where Search can find them.
	Uncached
	// Expired: their verdicts, indexes and digests are no longer known.
	Expired
)

// The verdicts on one attempt, which was dropped unless it is Registered. An earlier one may have been committed.
const (
	// Early: the commands came ahead of the next number, which is Index, or their group's Anchor is not known.
	Early Verdict = Expired + 1 + iota
	// Forgotten: the table lacks the client, or what the client was told. For an opening, the session has another id.
	Forgotten
	// Foreign: the id belongs to another holder, or session.
	Foreign
	// Superseded: the session has another turn.
	Superseded
	// Registered: the opening was granted.
	Registered
	// Crowded: the opening would make one session too many.
	Crowded
	// Overlapping: these numbers are free, but their group begins with used ones. It can never be committed.
	Overlapping
)

// Reason says why a condition has failed.
type Reason uint8

// The reasons.
const (
	// Changed: a command since the position has one of the keys.
	Changed Reason = 1 + iota
	// TooOld: the position is further back than the memory of keys.
	TooOld
	// OtherHistory: the position is not of this history.
	OtherHistory
)

// Rejection is a hint. It is zero for a repeat, and at a core that has installed the block.
type Rejection struct {
	Reason Reason
	// ChangedIndex is that of a command with one of the keys, if the Reason is Changed.
	ChangedIndex uint64
}

// Used reports whether v is a verdict on numbers that are used.
func (v Verdict) Used() bool { return v <= Expired }

// Outcome is the verdict on Count commands of one client, from Seq on, or on an opening.
type Outcome struct {
	Verdict Verdict
	// Opening says that Seq is an Opening.Request. Client, Turn, Index and Sum are then the session's id,
	// turn, last number and sum, and LastRejected is the last number that a rejected group has used, or 0.
	Opening      bool
	Sum          Sum
	LastRejected uint64
	// Holder is who may be told; zero is anyone.
	Holder Holder
	Client stream.ClientID
	// Turn is that of the attempt. So is Call, unless the numbers are used.
	Turn, Call uint64
	Seq, Count uint64
	Index      uint64
	Block      uint64
	// Digests has one for each number, if the verdict is Committed or Rejected.
	Digests []Digest
	Rejection
}

// fresh reports whether judge has found the number to be the next.
func (o *Outcome) fresh() bool { return o.Verdict == Committed && o.Index == 0 }

// appendOutcome adds the verdict on one command, to the last outcome if it follows on.
func appendOutcome(outcomes []Outcome, next *Outcome, digest Digest) []Outcome {
	if len(outcomes) == 0 || !outcomes[len(outcomes)-1].leadsTo(next) {
		outcomes = append(outcomes, *next)
	}
	last := &outcomes[len(outcomes)-1]
	last.Count++
	if last.Verdict == Committed || last.Verdict == Rejected {
		last.Digests = append(last.Digests, digest)
	}
	return outcomes
}

func (o *Outcome) leadsTo(next *Outcome) bool {
	index := o.Index
	if o.Verdict == Committed {
		index += o.Count
	}
	sameSender := next.Client == o.Client && next.Holder == o.Holder && next.Turn == o.Turn && next.Call == o.Call
	sameVerdict := next.Verdict == o.Verdict && next.Rejection == o.Rejection
	return sameSender && !o.Opening && sameVerdict && next.Seq == o.Seq+o.Count && next.Index == index
}
