package submit

import (
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/sequencer"
)

// trail works out what a client leaves with the cores for its successor. It goes with every
// request, so the cores have it before they commit anything under a refused command's number.
type trail struct {
	sequencer.Sender
	// inherited is the last number that a predecessor has used. Any up to there may be a twin.
	inherited uint64
	// passed holds the digests of the numbers before the window, as far back as the cores remember them.
	passed []sequencer.Digest
	// skipped holds those of the refused commands whose earlier twins have yet to be looked for.
	skipped digests
	// retriable holds those of the commands that were refused since the last run of retries ended.
	retriable digests
}

// digests is a set that takes a window's worth, and from then on counts as holding all.
type digests map[sequencer.Digest]struct{}

func (d digests) full() bool { return len(d) >= sequencer.RetryWindow }

func (d digests) has(digest sequencer.Digest) bool {
	_, has := d[digest]
	return has || d.full()
}

func (d digests) with(digest sequencer.Digest) digests {
	if d == nil {
		d = digests{}
	}
	if !d.full() {
		d[digest] = struct{}{}
	}
	return d
}

// attempt notes a command that is sent under a number.
func (t *trail) attempt(digest sequencer.Digest, seq uint64) {
	if t.retriable.has(digest) {
		t.Retried = t.Retried.With(seq)
	}
}

// timeOut notes that the application will not hear the end of a command, which is under seq or later.
func (t *trail) timeOut(seq uint64) { t.Sender = t.Join(sequencer.Sender{TimedOutFrom: seq}) }

// pass notes a command that leaves the window with its number.
func (t *trail) pass(digest sequencer.Digest, seq uint64) {
	// A refusal is stored within a window of commits, so no longer run matters.
	if seq >= t.RefusedAt && (!t.retriable.has(digest) || seq-t.RefusedAt >= sequencer.RetryWindow) {
		t.retriable = nil
	}
	if t.passed = append(t.passed, digest); len(t.passed) > sequencer.RetryWindow {
		t.passed = t.passed[1:]
	}
}

// skip notes a command whose number goes to another.
func (t *trail) skip(digest sequencer.Digest, seq uint64) {
	t.RefusedAt = max(t.RefusedAt, seq)
	t.skipped, t.retriable = t.skipped.with(digest), t.retriable.with(digest)
}

// sender brings the trail up to date.
func (w *window) sender() sequencer.Sender {
	t := &w.trail
	if len(t.skipped) == 0 {
		return t.Sender
	}
	first := w.base - uint64(len(t.passed))
	t.TwinAt = max(t.TwinAt, t.inherited)
	for seq := min(t.RefusedAt, w.end()) - 1; seq > t.TwinAt && seq >= first; seq-- {
		var digest sequencer.Digest
		if seq < w.base {
			digest = t.passed[seq-first]
		} else {
			digest = w.commands[seq-w.base].digest
		}
		if t.skipped.has(digest) {
			t.TwinAt = seq
		}
	}
	t.skipped = nil
	return t.Sender
}

// EncodeSender returns a Sender as the API has it.
func EncodeSender(s sequencer.Sender) *v1.Sender {
	return &v1.Sender{
		Process: s.Process, RefusedAt: s.RefusedAt, TwinAt: s.TwinAt, TimedOutFrom: s.TimedOutFrom,
		RetriedFrom: s.Retried.From, RetriedTo: s.Retried.To, RetriedBefore: s.Retried.Before,
	}
}

// DecodeSender is the reverse of EncodeSender.
func DecodeSender(s *v1.Sender) sequencer.Sender {
	return sequencer.Sender{
		Process: s.GetProcess(), RefusedAt: s.GetRefusedAt(), TwinAt: s.GetTwinAt(), TimedOutFrom: s.GetTimedOutFrom(),
		Retried: sequencer.Runs{From: s.GetRetriedFrom(), To: s.GetRetriedTo(), Before: s.GetRetriedBefore()},
	}
}
