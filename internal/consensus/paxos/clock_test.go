package paxos_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// trueTime is what a right wall clock shows.
func (s *script) trueTime() stream.Time { return stream.Time(1 << 50).Add(s.now) }

// expectTime has core 0, the leader, decide something with these cores, and checks its time.
func (s *script) expectTime(cores ...record.Core) {
	s.t.Helper()
	m, sent := s.cores[0], s.trueTime()
	before := len(m.blocks)
	s.submit(0, uint64(s.now))
	s.talk(cores...)
	if got := m.blocks[before].Time; got.Add(paxos.MaxClockLead) < sent || got > sent.Add(2*paxos.MaxClockLead) {
		s.t.Errorf("with cores %v, the time is off by %v", cores, got.UTC().Sub(sent.UTC()))
	}
}

func TestOneWrongClockDoesNotMoveTheTime(t *testing.T) {
	for _, wrong := range []record.Core{0, 1} {
		for _, offset := range []time.Duration{-time.Hour, time.Hour} {
			s := newScript(t, 7)
			s.cores[wrong].clockOffset = offset
			s.elect(0, s.all()...)
			s.expectTime(s.all()...)
			s.talk(0, 1, 2, 3)
			s.expectTime(0, 1, 2, 3)
		}
	}
}

func TestWhatWaitsOutAnOutageIsNotOfItsBeginning(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, s.all()...)
	s.now += time.Minute
	s.talk(0)
	sent := s.trueTime()
	s.submit(0, 11)
	s.talk(0)
	s.talk(s.all()...)
	for _, block := range s.cores[0].blocks {
		if block.LastClient > 0 && block.Time < sent {
			t.Errorf("its time is %v before it was sent", sent.UTC().Sub(block.Time.UTC()))
		}
	}
	s.expect(0, 11)
}

func TestAnIdleStreamGetsEverFewerBlocks(t *testing.T) {
	s := newScript(t, 1)
	s.elect(0)
	count := func(d time.Duration) int {
		before := len(s.cores[0].blocks)
		for end := s.now + d; s.now < end; s.now += 100 * time.Millisecond {
			s.step(0)
		}
		return len(s.cores[0].blocks) - before
	}
	if first, _, later := count(10*time.Second), count(3*time.Minute), count(time.Hour); first != 10 || later != 360 {
		t.Errorf("%d blocks in the first 10 s, and %d in a later hour", first, later)
	}
}

func TestStatusesThatWaitOutAPauseAreNoReadings(t *testing.T) {
	for name, change := range map[string]func(*paxos.Status){
		"as sent":                        func(*paxos.Status) {},
		"from cores that are deaf":       func(s *paxos.Status) { s.Opinion.Deaf = paxos.Only(0) },
		"in answer to an earlier run":    func(s *paxos.Status) { s.Echo[0] = time.Hour },
		"from cores that had heard none": func(s *paxos.Status) { s.Echo[0] = 0 },
	} {
		s := newScript(t, 3)
		s.elect(0, s.all()...)
		s.now += 10 * time.Millisecond
		s.step(1)
		s.step(2)
		s.now += time.Minute
		for _, c := range []record.Core{1, 2} {
			waiting := *s.cores[c].said
			change(&waiting)
			s.deliver(c, 0, &waiting)
		}
		sent := s.trueTime()
		s.submit(0, 11)
		s.talk(s.all()...)
		granted := s.cores[0].blocks[slices.IndexFunc(s.cores[0].blocks, func(h stream.Header) bool { return h.LastClient > 0 })]
		if granted.Time < sent {
			t.Errorf("%s: its time is %v before it was sent", name, sent.UTC().Sub(granted.Time.UTC()))
		}
	}
}

func TestWhatWasAcknowledgedBeforeAnOutageIsNotOfItsEnd(t *testing.T) {
	for name, resume := range map[string]func(*script){
		"the leader was cut off": func(s *script) { s.talk(0) },
		"all cores were paused":  func(*script) {},
		"another core leads":     func(s *script) { s.elect(1, 2) },
	} {
		s := newScript(t, 3)
		s.elect(0, s.all()...)
		s.cores[0].policy.lingers = true
		s.now += 5 * time.Millisecond
		s.submit(0, 11)
		for len(s.cores[1].decided) == 0 {
			for _, c := range s.all() {
				s.step(c, s.all()...)
			}
		}
		acknowledged := s.trueTime()
		s.now += time.Minute
		resume(s)
		for range 3 {
			s.talk(s.all()...)
		}
		blocks := s.cores[1].blocks
		if got := blocks[slices.IndexFunc(blocks, func(h stream.Header) bool { return h.LastClient > 0 })].Time; got > acknowledged {
			t.Errorf("%s: its time is %v after it was acknowledged", name, got.UTC().Sub(acknowledged.UTC()))
		}
		if blocks[len(blocks)-1].Time < acknowledged.Add(time.Minute) {
			t.Errorf("%s: the time stands still", name)
		}
	}
}
