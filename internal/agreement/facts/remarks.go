package facts

// In format 5 every core must judge a motion as v0.4.0 does, so no verdict can wait for a look at the archives. The core
// that proposes a deletion waits instead. Its question and the answers go through the log as remarks: reports about no
// archive, which v0.4.0 grants and ignores. What they tell is left out of a stored docket, so a core may forget it, and
// cores may differ in it. That only makes a deletion wait for another look.

import (
	"maps"

	"tidewater.example/tidewater/internal/stream"
)

// Remark has one motion, of which only the question or the answer counts.
type Remark struct {
	Inquire *Inquire        `json:"inquire,omitempty"`
	Expire  *Expire         `json:"expire,omitempty"`
	Confirm *ConfirmArchive `json:"confirm,omitempty"`
}

// Motion returns the one that carries the remark.
func (r Remark) Motion() Motion { return ReportArchive{Problem: string(encode(r))} }

// TakesRemarks reports whether questions and answers must be put as remarks.
func (s State) TakesRemarks() bool { return s.FormatInForce() < stream.Format6 }

// hear changes nothing but the inquiry and the looks.
func (s *State) hear(text string, block stream.Header) {
	var r Remark
	if !s.TakesRemarks() || decode([]byte(text), &r) != nil {
		return
	}
	trial := *s // which shares the archives
	block.Format = stream.Format6
	switch {
	case r.Inquire != nil:
		r.Inquire.apply(&trial, block)
	case r.Expire != nil:
		r.Expire.apply(&trial, block)
	case r.Confirm != nil:
		r.Confirm.apply(&trial, block)
	}
	s.Inquiry = trial.Inquiry
}

// forgetRemarks leaves what all cores have alike.
func (s *State) forgetRemarks() {
	if !s.TakesRemarks() {
		return
	}
	s.Inquiry, s.Archives = Inquiry{}, maps.Clone(s.Archives)
	for name, a := range s.Archives {
		a.Look = Look{}
		s.Archives[name] = a
	}
}

// Rehearse returns the index before which a motion would delete after a block if format 6 were in force, or its refusal.
func (s State) Rehearse(m Motion, last stream.Header) (deletedBefore uint64, _ error) {
	trial := s.clone()
	last.Format = stream.Format6
	err := m.apply(&trial, last).Err()
	return trial.DeletedBefore(), err
}

// OpenExpiry returns the motion that repeats the retentions' question, if there is one.
func (s State) OpenExpiry() (_ Expire, open bool) {
	e := Expire{Version: s.KeepsVersion, Generation: s.Cores.Generation, Before: s.expiring(), Reach: s.Inquiry.Reach}
	return e, e.Before > s.DeletedBefore()
}

// asks reports whether deletions wait for a look at an archive. A writer of v0.4.0 hears no question. So in format 5, if
// the last report came from one, that report must do for its archive, and for no other.
func (s State) asks(a Archive) bool {
	return !s.TakesRemarks() || a.NextIndex == 0 || a.ReadsFormat >= stream.Format6
}

// AskedArchives returns those at which deletions wait for a look.
func (s State) AskedArchives() Archives {
	asked := maps.Clone(s.Archives)
	maps.DeleteFunc(asked, func(_ string, a Archive) bool { return !s.asks(a) })
	return asked
}
