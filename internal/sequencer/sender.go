package sequencer

import (
	"cmp"

	"tidewater.example/tidewater/internal/codec"
)

// Unreached is a sequence number that no client ever gets to. Those from there on are for probes.
const Unreached = 1 << 62

// Sender is what the processes that use a client id leave for the next one. Its fields
// are those of the API's message. They are only ever joined, so notes may come twice or out of turn.
type Sender struct {
	// Process is 0 for a caller that does not say. Only it has a say in what is committed.
	Process                         uint64
	RefusedAt, TwinAt, TimedOutFrom uint64
	Retried                         Runs
}

// AnySender is what must be assumed of a process that does not say, and has used the numbers up to last.
func AnySender(last uint64) Sender {
	return Sender{RefusedAt: last, TwinAt: last, TimedOutFrom: min(last, 1)}
}

// Join returns what holds for both.
func (s Sender) Join(o Sender) Sender {
	return Sender{
		Process: max(s.Process, o.Process), RefusedAt: max(s.RefusedAt, o.RefusedAt), TwinAt: max(s.TwinAt, o.TwinAt),
		TimedOutFrom: min(cmp.Or(s.TimedOutFrom, o.TimedOutFrom), cmp.Or(o.TimedOutFrom, s.TimedOutFrom)),
		Retried:      s.Retried.Join(o.Retried),
	}
}

// TimedOutBy reports whether a Submit may have timed out under a number up to seq.
func (s Sender) TimedOutBy(seq uint64) bool { return s.TimedOutFrom != 0 && s.TimedOutFrom <= seq }

// senderFields is how many numbers a Sender has.
const senderFields = 7

func (s Sender) appendTo(b []byte) []byte {
	for _, v := range [senderFields]uint64{s.Process, s.RefusedAt, s.TwinAt, s.TimedOutFrom, s.Retried.From, s.Retried.To, s.Retried.Before} {
		b = codec.AppendUint(b, v)
	}
	return b
}

func readSender(r *codec.Reader) Sender {
	return Sender{r.Uint(), r.Uint(), r.Uint(), r.Uint(), Runs{r.Uint(), r.Uint(), r.Uint()}}
}

// Runs sums up runs of consecutive numbers: the latest is From to To, and the others end by Before.
type Runs struct{ From, To, Before uint64 }

// Join returns the sum of both.
func (r Runs) Join(o Runs) Runs {
	if r.From < o.From {
		r, o = o, r
	}
	if o.From < r.From {
		r.Before = max(r.Before, o.To)
	}
	return Runs{r.From, max(r.To, o.To), max(r.Before, o.Before)}
}

// With adds a number, to the latest run if it joins on.
func (r Runs) With(seq uint64) Runs {
	if r.From != 0 && r.From <= seq && seq <= r.To+1 {
		return r.Join(Runs{From: r.From, To: seq})
	}
	return r.Join(Runs{From: seq, To: seq})
}

// MayHold reports whether all numbers from first to last may be in the runs.
func (r Runs) MayHold(first, last uint64) bool {
	return last <= r.Before || last <= r.To && max(first, r.Before+1) >= r.From
}
