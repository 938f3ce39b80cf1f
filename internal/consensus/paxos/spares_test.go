package paxos_test

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

// bootSpare starts a new machine for a core, and returns the former one.
func (s *script) bootSpare(c record.Core, disk record.State) (former *member) {
	former = s.cores[c]
	s.spares[c].Since++
	s.boot(c, disk)
	return former
}

func TestSparesEndABlackoutOnlyWithAMajorityOfDisks(t *testing.T) {
	for spares := range record.Core(5) {
		s := newScript(t, 7)
		for _, c := range s.all() {
			s.boot(c, diskWithRequest(c >= 3))
			if c < spares {
				s.bootSpare(c, emptyDisk)
			}
		}
		s.talk(s.all()...)
		for _, c := range s.all() {
			s.expectRecovered(c, spares <= 3)
			if spares <= 3 {
				s.expect(c, 11)
			}
		}
	}
}

// The spare has only been heard, so the former machine's incarnation is still the latest.
func TestAFormerMachineCountsForNothingOnceItsSpareIsHeard(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, s.all()...)
	former := s.bootSpare(2, emptyDisk)
	s.step(2, 0)
	s.cores[2] = former
	s.loses = func(to record.Core, m paxos.Message) bool {
		status, is := m.(*paxos.Status)
		if is && to == 2 {
			status.Spares = record.Spares{} // or it would stop
		}
		return false
	}
	s.submit(0, 11)
	s.talk(0, 2)
	s.expect(0)
	s.talk(0, 1)
	s.expect(0, 11)
}

func TestAFormerMachineStopsWhenItHearsOfItsSpare(t *testing.T) {
	s := newScript(t, 3)
	former := s.bootSpare(2, emptyDisk)
	s.talk(s.all()...)
	s.cores[2] = former
	s.deliver(0, 2, s.cores[0].said)
	if err := former.Poll(s.now).Err; !errors.Is(err, paxos.ErrReplaced) {
		t.Fatalf("it goes on, with the error %v", err)
	}
}

// The others have stored the spare's incarnation already, since the former machine has taken the same.
func TestASpareRecoversOnlyFromCoresThatHaveStoredIt(t *testing.T) {
	s := newScript(t, 3)
	s.bootSpare(2, emptyDisk)
	s.loses = func(to record.Core, m paxos.Message) bool {
		if status, is := m.(*paxos.Status); is && to == 2 && status.Promise != nil {
			status.Promise.Voter.Spares = record.Spares{}
		}
		return false
	}
	s.talk(s.all()...)
	s.expectRecovered(2, false)
	s.loses = nil
	s.talk(s.all()...)
	s.expectRecovered(2, true)
}

func TestWhichDisksASpareTrusts(t *testing.T) {
	for name, c := range map[string]struct {
		stored              uint64
		recovered, replaced bool
	}{
		"its own":                {stored: 2, recovered: true},
		"the first machine's":    {stored: 0},
		"that of the last spare": {stored: 1},
		"that of a later spare":  {stored: 3, replaced: true},
	} {
		s := newScript(t, 3)
		s.spares[0].Since = 2
		s.boot(0, record.State{Recovered: true, Voter: record.Voter{Whole: true, Spares: record.Spares{{Since: c.stored}}}})
		replaced := errors.Is(s.cores[0].Poll(s.now).Err, paxos.ErrReplaced)
		if recovered := s.cores[0].View().Me().Recovered; replaced != c.replaced || (!replaced && recovered != c.recovered) {
			t.Errorf("with %s, sure is %v and replaced %v", name, recovered, replaced)
		}
	}
}

func TestACopyOfADiskIsNotWholeOnASpare(t *testing.T) {
	s := newScript(t, 3)
	s.boot(0, oldDisk)
	s.bootSpare(1, oldDisk)
	s.bootSpare(2, emptyDisk)
	s.talk(s.all()...)
	for _, c := range s.all() {
		s.expectRecovered(c, false)
	}
}

func TestTheSpareOfAnEarlierSeatReplacesNobody(t *testing.T) {
	s := newScript(t, 3)
	for _, m := range s.cores {
		m.LearnSpare(2, record.Spare{Ticket: 9, Since: 1})
	}
	s.elect(0, 2)
	s.submit(0, 11)
	s.talk(0, 2)
	s.expect(2, 11)
}

func TestACoreLearnsWhereASpareIsBeforeTheyShareAnEpoch(t *testing.T) {
	s := newScript(t, 3)
	spare := record.Spare{Since: 1, Address: "spare:7400"}
	s.deliver(1, 0, &paxos.Status{From: 1, Run: 9, Seq: 1, Spares: record.Spares{1: spare, 2: spare}})
	if got := s.cores[0].Spares(); got != (record.Spares{1: spare}) {
		t.Fatalf("it knows of %+v", got)
	}
}
