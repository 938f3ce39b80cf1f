package paxos_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

func TestTheProofAfterABlackoutHasVotesThatCameDuringTheWait(t *testing.T) {
	s := newScript(t, 5)
	for _, c := range s.all() {
		disk := diskWithRequest(c == 0)
		disk.Recovered = c == 1 || c == 2
		s.boot(c, disk)
	}
	briefly := func(cores ...record.Core) {
		for range 20 {
			s.now += 5 * time.Millisecond
			for _, c := range cores {
				s.step(c, cores...)
			}
		}
	}
	briefly(0, 1, 2, 3)
	proposal := diskWithRequest(true)
	for _, c := range []record.Core{1, 2} {
		s.deliver(0, c, paxos.Batch{Batch: proposal.Batches[0]})
		s.deliver(0, c, paxos.Slots{Values: proposal.Accepts})
	}
	briefly(0, 1, 2, 3)
	briefly(0, 4)
	s.talk(s.all()...)
	s.expect(0, 11)
	if first := s.cores[0].blocks[0]; first.Branch.Number != 0 {
		t.Errorf("a majority had accepted the request, and it is in the branch %+v", first.Branch)
	}
}
