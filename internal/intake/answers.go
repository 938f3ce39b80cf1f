package intake

import (
	"fmt"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/submit"
)

const (
	// maxAnswers bounds what waits for a client that does not read, and
	// holderAnswers what waits for all of a holder's. Each may always have floorAnswers.
	maxAnswers    = 2 * sequencer.RetryWindow
	holderAnswers = 16 * maxAnswers
	floorAnswers  = 64
	// holderUnanswered bounds the commands whose digests a holder's sessions keep. It
	// is several times what the queue and the open batches hold.
	holderUnanswered = 1 << 21
)

// Recall is sequencer.Sequencer.Recall, for any goroutine.
type Recall func(asker sequencer.Holder, client stream.ClientID, from uint64) sequencer.Recalled

// unanswered is a command that a session has sent. An outcome names only a number,
// under which another caller may have sent other bytes.
type unanswered struct {
	digest sequencer.Digest
	// attempts counts those that were not refused, and due those of them that have no verdict.
	attempts, due int
}

func digestsOf(commands [][]byte) []sequencer.Digest {
	digests := make([]sequencer.Digest, len(commands))
	for i, data := range commands {
		digests[i] = sequencer.DigestOf(data)
	}
	return digests
}

// expect notes an attempt at commands with consecutive numbers.
func (s *session) expect(first uint64, digests []sequencer.Digest) error {
	if s.sent == nil {
		s.sent = map[uint64]unanswered{}
	}
	for i, digest := range digests {
		seq := first + uint64(i)
		earlier, again := s.sent[seq]
		if again && earlier.digest != digest {
			return connect.NewError(connect.CodeAlreadyExists, fmt.Errorf("this call has sent other bytes under seq %d", seq))
		}
		s.sent[seq] = unanswered{digest, earlier.attempts + 1, earlier.due + 1}
		if s.due++; !again {
			s.holder.unanswered++
		}
	}
	s.sentEnd = max(s.sentEnd, first+uint64(len(digests)))
	return nil
}

// settle returns a command, if the session waits for it, and ends that wait.
func (s *session) settle(seq uint64) (command unanswered, sent bool) {
	if command, sent = s.sent[seq]; sent {
		delete(s.sent, seq)
		s.holder.unanswered--
		s.due -= command.due
	}
	return command, sent
}

// judged notes a verdict on one attempt at a command that another may yet get committed.
func (s *session) judged(seq uint64) {
	if command := s.sent[seq]; command.due > 0 {
		command.due--
		s.sent[seq], s.due = command, s.due-1
	}
}

var verdicts = [...]v1.Verdict{
	sequencer.Early:      v1.Verdict_VERDICT_EARLY,
	sequencer.Expired:    v1.Verdict_VERDICT_EXPIRED,
	sequencer.Forgotten:  v1.Verdict_VERDICT_FORGOTTEN,
	sequencer.Foreign:    v1.Verdict_VERDICT_FOREIGN,
	sequencer.Superseded: v1.Verdict_VERDICT_SUPERSEDED,
}

// hear passes on an outcome of the session's client.
func (s *session) hear(o *sequencer.Outcome) {
	if o.Holder != 0 && o.Holder != s.holder.id {
		return
	}
	if o.Verdict == sequencer.Superseded && (s.process == 0 || s.process >= o.Process) { // another call's attempt
		return
	}
	for seq := o.Seq; seq < min(o.Seq+o.Count, s.sentEnd); seq++ {
		switch i := seq - o.Seq; {
		case o.Verdict == sequencer.Committed:
			s.committed(seq, sequencer.Remembered{Index: o.Index + i, Digest: o.Digests[i]})
		case o.Verdict == sequencer.Early && !submit.IsProbe(seq):
			s.judged(seq)
		default:
			s.settle(seq)
		}
	}
	if o.Verdict != sequencer.Committed {
		s.answer(&v1.Answer{Verdict: verdicts[o.Verdict], FirstSeq: o.Seq, Count: o.Count, Index: o.Index, Process: o.Process, Block: o.Block})
	}
}

// committed acknowledges a command if the session sent those very bytes.
func (s *session) committed(seq uint64, command sequencer.Remembered) {
	own, sent := s.settle(seq)
	if !sent {
		return
	}
	verdict, index := v1.Verdict_VERDICT_COMMITTED, command.Index
	if !command.Digest.Known() {
		verdict, index = v1.Verdict_VERDICT_EXPIRED, 0
	} else if command.Digest != own.digest {
		verdict, index = v1.Verdict_VERDICT_CONFLICT, 0
	}
	if answers := s.next.GetAnswers(); len(answers) > 0 {
		last := answers[len(answers)-1]
		if last.Verdict == verdict && last.FirstSeq+last.Count == seq && (index == 0 || last.Index+last.Count == index) {
			last.Count++
			return
		}
	}
	s.answer(&v1.Answer{Verdict: verdict, FirstSeq: seq, Count: 1, Index: index})
}

func (s *session) answer(a *v1.Answer) {
	r := s.response()
	if n := len(r.Answers); n >= maxAnswers || n >= floorAnswers && s.holder.answers >= holderAnswers {
		r.Resend = true
		return
	}
	s.holder.answers++
	r.Answers = append(r.Answers, a)
}

// drop tells a session that an attempt of its own will not be logged.
func (s *session) drop(verdict v1.Verdict, first uint64, count int) {
	for seq := first; seq < first+uint64(count); seq++ {
		if command := s.sent[seq]; command.attempts > 1 {
			command.attempts--
			s.sent[seq] = command
			s.judged(seq)
		} else {
			s.settle(seq)
		}
	}
	s.answer(&v1.Answer{Verdict: verdict, FirstSeq: first, Count: uint64(count)})
}

// unlocked releases the lock while it runs a function. The client table is asked so,
// because the core calls the intake with the table's lock held.
func (in *Intake) unlocked(run func()) {
	in.mu.Unlock()
	defer in.mu.Lock()
	run()
}

// refuse turns an attempt down. Those of its commands that an earlier attempt got
// committed are answered first, which takes no room on the disk.
func (in *Intake) refuse(s *session, first uint64, count int) {
	var known sequencer.Recalled
	client := s.client
	if in.unlocked(func() { known = in.recall(s.holder.id, client, first) }); s.ended {
		return
	}
	for i, command := range known.Commands[:min(len(known.Commands), count)] {
		s.committed(known.First+uint64(i), command)
	}
	s.drop(v1.Verdict_VERDICT_REFUSED, first, count)
}

// answerRecall tells a session what is committed under a client's numbers.
func (in *Intake) answerRecall(s *session, client stream.ClientID, from uint64, most uint32) {
	if in.state.away() { // its table may be of a history that a restore has undone
		return
	}
	r := new(v1.Recalled)
	in.unlocked(func() {
		known := in.recall(s.holder.id, client, from)
		r.FirstSeq, r.OldestSeq, r.Sender = known.First, known.Oldest, submit.EncodeSender(known.Sender)
		if most != 0 && uint64(most) < uint64(len(known.Commands)) {
			known.Commands = known.Commands[:most]
		}
		for _, command := range known.Commands {
			r.Indexes, r.Digests = append(r.Indexes, command.Index), append(r.Digests, uint64(command.Digest))
		}
	})
	s.response().Recalled = r
}
