package intake

import (
	"fmt"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/sequencer"
)

const (
	// maxAnswers bounds what waits for a client that does not read, and
	// holderAnswers what waits for all of a holder's. Each may always have floorAnswers.
	maxAnswers    = 2 * sequencer.RetryWindow
	holderAnswers = 16 * maxAnswers
	floorAnswers  = 64
	// holderUnanswered bounds the commands whose digests a holder's callers keep. It
	// is several times what the queue and the open batches hold.
	holderUnanswered = 1 << 21
)

// unanswered is a command that a caller has sent. An outcome names only a number,
// under which another caller may have sent other bytes.
type unanswered struct {
	digest sequencer.Digest
	// attempts counts those that were not refused, and due those of them that have no verdict.
	attempts, due int32
	// size is that of its group, or 0 without one, and place how many of the group come before it.
	size, place uint8
}

func digestsOf(keys keys, commands [][]byte) []sequencer.Digest {
	digests := make([]sequencer.Digest, len(commands))
	for i, data := range commands {
		digests[i] = sequencer.DigestOf([]byte(keys.at(i)), data)
	}
	return digests
}

// expectAll notes an attempt at a request's plain commands, and at its groups.
func (s *caller) expectAll(first uint64, plain []sequencer.Digest, groups []group) error {
	err := s.expect(first, plain, false)
	first += uint64(len(plain))
	for i := 0; i < len(groups) && err == nil; i++ {
		err = s.expect(first, groups[i].digests, true)
		first += uint64(len(groups[i].digests))
	}
	return err
}

// expect notes an attempt at commands with consecutive numbers, which may be one group.
func (s *caller) expect(first uint64, digests []sequencer.Digest, isGroup bool) error {
	if s.sent == nil {
		s.sent = map[uint64]unanswered{}
	}
	for i, digest := range digests {
		seq := first + uint64(i)
		earlier, again := s.sent[seq]
		next := unanswered{digest: digest, attempts: earlier.attempts + 1, due: earlier.due + 1}
		if isGroup {
			next.size, next.place = uint8(len(digests)), uint8(i)
		}
		if again && earlier.digest != digest {
			return connect.NewError(connect.CodeAlreadyExists, fmt.Errorf("this call has sent other bytes under seq %d", seq))
		}
		s.sent[seq] = next
		if s.due++; !again {
			s.holder.unanswered++
		}
	}
	s.sentEnd = max(s.sentEnd, first+uint64(len(digests)))
	return nil
}

// settle ends the wait for a command, if there is one.
func (s *caller) settle(seq uint64) {
	if command, sent := s.sent[seq]; sent {
		s.forget(seq, command)
	}
}

func (s *caller) forget(seq uint64, command unanswered) {
	delete(s.sent, seq)
	s.holder.unanswered--
	s.due -= int(command.due)
}

// judged notes a verdict on one attempt at a command that another may yet get committed.
func (s *caller) judged(seq uint64) {
	if command := s.sent[seq]; command.due > 0 {
		command.due--
		s.sent[seq], s.due = command, s.due-1
	}
}

var verdicts = [...]v1.Verdict{
	sequencer.Early:      v1.Verdict_VERDICT_EARLY,
	sequencer.Registered: v1.Verdict_VERDICT_COMMITTED,
	sequencer.Crowded:    v1.Verdict_VERDICT_REFUSED,
	sequencer.Forgotten:  v1.Verdict_VERDICT_FORGOTTEN,
	sequencer.Foreign:    v1.Verdict_VERDICT_FOREIGN,
	sequencer.Superseded: v1.Verdict_VERDICT_SUPERSEDED,
}

// hear passes on an outcome of a caller's client.
func (in *Intake) hear(s *caller, o *sequencer.Outcome) {
	if (o.Holder != 0 && o.Holder != s.owner) || o.Turn != s.turn {
		return
	}
	end := min(o.Seq+o.Count, s.sentEnd)
	switch {
	case o.Verdict == sequencer.Uncached:
		if o.Seq < end {
			in.search(s.holder.id, *o)
		}
	case o.Verdict.Used(), o.Verdict == sequencer.Overlapping && o.Call == s.call:
		for seq := o.Seq; seq < end; {
			seq = s.used(seq, o)
		}
	case o.Call == s.call:
		for seq := o.Seq; seq < end; seq++ {
			if o.Verdict == sequencer.Early {
				s.judged(seq)
			} else {
				s.settle(seq)
			}
		}
		s.answer(&v1.Answer{Verdict: verdicts[o.Verdict], FirstSeq: o.Seq, Count: o.Count, Index: o.Index})
	}
}

// used answers a command whose number is used, and returns the next number to look at. The command is
// acknowledged if the caller sent those very bytes.
func (s *caller) used(seq uint64, o *sequencer.Outcome) (next uint64) {
	own, sent := s.sent[seq]
	if !sent {
		return seq + 1
	}
	verdict, index := v1.Verdict_VERDICT_COMMITTED, o.Index+seq-o.Seq
	switch {
	case o.Verdict == sequencer.Expired:
		verdict, index = v1.Verdict_VERDICT_EXPIRED, 0
	case o.Verdict == sequencer.Overlapping || o.Digests[seq-o.Seq] != own.digest:
		verdict, index = v1.Verdict_VERDICT_CONFLICT, 0
	case o.Verdict == sequencer.Rejected:
		verdict, index = v1.Verdict_VERDICT_REJECTED, 0
	}
	if own.size > 0 {
		return s.answerGroup(seq, own, verdict, o)
	}
	s.forget(seq, own)
	s.answerUsed(verdict, seq, 1, index)
	return seq + 1
}

// answerUsed adds to the last answer, if it follows on.
func (s *caller) answerUsed(verdict v1.Verdict, first, count, index uint64) {
	if answers := s.next.GetAnswers(); len(answers) > 0 {
		last := answers[len(answers)-1]
		if last.Verdict == verdict && last.FirstSeq+last.Count == first && (index == 0 || last.Index+last.Count == index) {
			last.Count += count
			return
		}
	}
	s.answer(&v1.Answer{Verdict: verdict, FirstSeq: first, Count: count, Index: index})
}

func (s *caller) answer(a *v1.Answer) {
	r := s.response()
	if n := len(r.Answers); n >= maxAnswers || n >= floorAnswers && s.holder.answers >= holderAnswers {
		r.Resend = true
		return
	}
	s.holder.answers++
	r.Answers = append(r.Answers, a)
}

// drop tells a caller that an attempt of its own will not be logged.
func (s *caller) drop(verdict v1.Verdict, first uint64, count int) {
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

// refuse turns an attempt down. Those of its numbers that are used are answered, which takes no room on the disk.
func (in *Intake) refuse(s *caller, from sequencer.Origin, first uint64, count int) {
	var used []sequencer.Outcome
	in.unlocked(func() { used = in.core.Recall(from, first, count) })
	if s.ended {
		return
	}
	for i := range used {
		in.hear(s, &used[i])
		first, count = first+used[i].Count, count-int(used[i].Count)
	}
	if count > 0 {
		s.drop(v1.Verdict_VERDICT_REFUSED, first, count)
	}
}
