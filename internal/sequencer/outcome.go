package sequencer

import "tidewater.example/tidewater/internal/stream"

// RetryWindow is how many of a client's latest commands can be sent again and
// be answered with their index. A client keeps no more than this unanswered.
const RetryWindow = 8192

// Verdict says what became of ordered entries.
type Verdict uint8

// The verdicts.
const (
	// Committed: commands under these numbers stand at Index and on, since now or
	// since an earlier attempt. Digests say which bytes they are.
	Committed Verdict = iota
	// Early: the commands came ahead of their turn and were dropped. Index is
	// the sequence number that the client must send next.
	Early
	// Expired: the numbers were used so long ago that their indexes and digests
	// are no longer known.
	Expired
	// Forgotten: the client is not in the table. This attempt was dropped; an
	// earlier one may have been committed.
	Forgotten
	// Registered: Client is the new id for the request whose number is Seq.
	Registered
	// Foreign: the id belongs to another holder. This attempt was dropped.
	Foreign
	// Superseded: a later process has taken the id over. This attempt was dropped.
	Superseded
)

// Outcome is the verdict on Count entries of one client, from Seq on.
type Outcome struct {
	Verdict Verdict
	// Holder is who may be told; zero is anyone.
	Holder Holder
	Client stream.ClientID
	Seq    uint64
	Count  uint64
	Index  uint64
	// Process is the client's latest, if the verdict is Early or Superseded.
	Process uint64
	// Block is the one in which a probe was ordered.
	Block uint64
	// Digests has one for each committed command.
	Digests []Digest
}

// Remembered is what the table keeps of a committed command.
type Remembered struct {
	Index  uint64
	Digest Digest
}

// Recalled is what the table keeps of a client.
type Recalled struct {
	// Commands are those from the number First on. The caller must not change them.
	First    uint64
	Commands []Remembered
	// Oldest is the first number that has not expired.
	Oldest uint64
	Sender Sender
}

// appendOutcome adds the verdict on one entry, to the last outcome if it follows on.
func appendOutcome(outcomes []Outcome, next Outcome, digest Digest) []Outcome {
	if len(outcomes) == 0 || !outcomes[len(outcomes)-1].leadsTo(next) {
		outcomes = append(outcomes, next)
	}
	last := &outcomes[len(outcomes)-1]
	if last.Count++; last.Verdict == Committed {
		last.Digests = append(last.Digests, digest)
	}
	return outcomes
}

func (o *Outcome) leadsTo(next Outcome) bool {
	index := o.Index
	if o.Verdict == Committed {
		index += o.Count
	}
	return next.Verdict == o.Verdict && next.Verdict != Registered && next.Holder == o.Holder &&
		next.Client == o.Client && next.Seq == o.Seq+o.Count && next.Index == index && next.Process == o.Process
}
