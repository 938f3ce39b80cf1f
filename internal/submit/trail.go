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
	// skipped holds those of the refused commands whose twins have yet to be looked for.
	skipped map[sequencer.Digest]struct{}
}

// pass notes a command that leaves the window with its number.
func (t *trail) pass(digest sequencer.Digest) {
	if t.passed = append(t.passed, digest); len(t.passed) > sequencer.RetryWindow {
		t.passed = t.passed[1:]
	}
}

// skip notes a command whose number goes to another.
func (t *trail) skip(digest sequencer.Digest, seq uint64) {
	t.RefusedAt = max(t.RefusedAt, seq)
	if len(t.skipped) >= sequencer.RetryWindow {
		t.TwinAt = t.RefusedAt - 1
		return
	}
	if t.skipped == nil {
		t.skipped = map[sequencer.Digest]struct{}{}
	}
	t.skipped[digest] = struct{}{}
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
		if _, twin := t.skipped[digest]; twin {
			t.TwinAt = seq
		}
	}
	t.skipped = nil
	return t.Sender
}

// anyTrail is what must be assumed of a process that left none, and used the numbers before next.
func anyTrail(next uint64) sequencer.Sender {
	return sequencer.Sender{RefusedAt: next - 1, TwinAt: next - 1, TimedOut: next > 1}
}

// EncodeSender returns a Sender as the API has it.
func EncodeSender(s sequencer.Sender) *v1.Sender {
	return &v1.Sender{Process: s.Process, RefusedAt: s.RefusedAt, TwinAt: s.TwinAt, TimedOut: s.TimedOut}
}

// DecodeSender is the reverse of EncodeSender.
func DecodeSender(s *v1.Sender) sequencer.Sender {
	return sequencer.Sender{Process: s.GetProcess(), RefusedAt: s.GetRefusedAt(), TwinAt: s.GetTwinAt(), TimedOut: s.GetTimedOut()}
}
