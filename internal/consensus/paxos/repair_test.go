package paxos_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

// lose has the other cores give one up, and ask for as few batches at a time as they can.
func (s *script) lose(lost record.Core) {
	for _, m := range s.cores {
		m.policy.gone, m.policy.deaf, m.policy.wantBytes = paxos.Only(lost), paxos.Only(lost), 1
	}
}

func TestBatchesThatOnlyADeadCoreCountsHoldUpNoOther(t *testing.T) {
	s := newScript(t, 5)
	s.elect(1, s.all()...)
	var numbers []uint64
	for number := range uint64(20) {
		numbers = append(numbers, number+1)
		s.submit(0, number+1)
	}
	s.talk(s.all()...)
	s.boot(0, recoveredDisk)
	s.lose(4)
	s.talk(0, 1, 2, 3)
	s.submit(2, 99)
	s.step(2) // the push is lost
	s.talk(0, 1, 2, 3)
	s.expect(2, append(numbers, 99)...)
}

func TestBatchesThatOnlyADeadCoresPromiseNamesHoldUpNoElection(t *testing.T) {
	s := newScript(t, 5)
	// Two leaders in turn propose what nobody hears of.
	for _, leader := range []record.Core{1, 0} {
		s.elect(leader, 2, 3)
		for number := range uint64(50) {
			s.submit(leader, number+1)
			s.step(leader)
		}
	}
	s.lose(0)
	s.cores[2].policy.nominate = true
	s.talk(2, 3)
	// Core 0 answers the new ballot, and dies.
	s.deliver(2, 0, s.cores[2].said)
	s.step(0)
	s.step(0, 2)
	s.talk(2, 3)
	if s.talk(1, 2, 3); !s.cores[2].View().Me().Leading {
		t.Error("core 2 has not won")
	}
}

func TestCoresRecoverAlthoughAPromisesBatchesTakeLongToCome(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, s.all()...)
	const batches = 20
	for number := range uint64(batches) {
		s.submit(0, number+1)
		s.step(0)
	}
	var cameAt [record.MaxCores]time.Duration
	s.loses = func(to record.Core, m paxos.Message) bool {
		if _, batch := m.(paxos.Batch); batch && s.now-cameAt[to] < 2*time.Second {
			return true
		} else if batch {
			cameAt[to] = s.now
		}
		return false
	}
	s.boot(1, oldDisk)
	s.boot(2, oldDisk)
	for range 3 * batches {
		s.talk(s.all()...)
	}
	s.expectRecovered(1, true)
	s.expectRecovered(2, true)
}

func TestBatchesThatWaitLongForAnEarlierOneAreNotSentAgain(t *testing.T) {
	s := newScript(t, 3)
	s.elect(1, s.all()...)
	later := 0
	s.loses = func(_ record.Core, m paxos.Message) bool {
		batch, isBatch := m.(paxos.Batch)
		if isBatch && batch.ID.Seq > 1 {
			later++
		}
		return isBatch && batch.ID.Seq == 1
	}
	for number := range uint64(3) {
		s.submit(0, number+1)
	}
	s.talk(s.all()...)
	first := later
	for range 30 {
		s.talk(s.all()...)
	}
	if first == 0 || later != first {
		t.Errorf("%d copies of the later batches came at first, and %d in all", first, later)
	}
	s.loses = nil
	s.talk(s.all()...)
	s.expect(0, 1, 2, 3)
}
