package paxos_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

func TestAnEarlierHolderOfASeatIsNotHeard(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, 1, 2)
	for ticket, heard := range []bool{true, false} {
		status := *s.cores[2].said
		status.Ticket, status.Ballot.Round = uint64(ticket), status.Ballot.Round+uint64(ticket)+1
		s.deliver(1, 0, &status) // as passed on by a core that is behind
		if got := s.cores[0].View().Me().Ballot == status.Ballot; got != heard {
			t.Errorf("with ticket %d, heard is %v", ticket, got)
		}
	}
}

func TestACoreFarBehindTheListOfCoresDecidesNothing(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, 1, 2)
	list := *s.cores[0].Cores()
	for number, want := range [][]uint64{{1}, {1}} {
		list.Generation++
		for _, c := range s.all() {
			s.deliver((c+1)%3, c, paxos.Seating{Bootstrap: record.Bootstrap{Epoch: stream.Epoch{Number: 1}}, Cores: list})
		}
		s.submit(0, uint64(number+1))
		s.talk(s.all()...)
		s.expect(0, want...)
	}
}

func TestNoPolicyMakesCommitsHangOnOneWitness(t *testing.T) {
	s := newScript(t, 3)
	s.cores[0].policy.benched, s.cores[0].policy.covered = paxos.Only(0), paxos.Only(1)
	s.elect(0, 1, 2)
	s.submit(0, 7)
	s.talk(0, 1)
	if !slices.Contains(s.cores[0].decided, 7) {
		t.Errorf("two of three cores decide nothing, as %+v", s.cores[0].Cores().Seats[:3])
	}
}

// leavingBesideOneAside returns five cores. The last is set aside, and the first leads, and is asked to remove the second.
func leavingBesideOneAside(t *testing.T) *script {
	s := newScript(t, 5)
	for _, m := range s.cores {
		m.policy.gone, m.policy.benched, m.policy.covered = paxos.Only(4), paxos.Only(4), 0b11
	}
	s.elect(0, 1, 2, 3)
	list := *s.cores[0].Cores()
	if !list.Frozen {
		t.Fatal("no core is set aside")
	}
	list.Generation, list.Seats[1].Leaving = list.Generation+1, true
	var proposer metadata.Proposer
	if err := proposer.Propose(1, metadata.Reseat{Cores: list}, nil); err != nil {
		t.Fatal(err)
	}
	s.cores[0].Submit(s.now, proposer.Take(metadata.Table{}))
	return s
}

func TestARunningCoreLeavesWhileAnotherIsSetAside(t *testing.T) {
	s := leavingBesideOneAside(t)
	const steps = 6 // the request, the thaw, the end of its vote and of its seat, and two to set the other aside again
	want := s.cores[0].Cores().Generation + steps
	s.talk(0, 1, 2, 3)
	s.talk(0, 1, 2, 3)
	if now := s.cores[0].Cores(); now.Seats[1].Role != "" || now.Generation != want {
		t.Errorf("its role is %q in generation %d, want none in %d", now.Seats[1].Role, now.Generation, want)
	}
}

func TestARemovalThatMustWaitLeavesTheRegionCovered(t *testing.T) {
	s := leavingBesideOneAside(t)
	for until := s.now + stream.DeliveryDeadline; s.cores[0].Cores().Frozen; s.now += time.Millisecond {
		if s.now > until {
			t.Fatal("the list never thaws")
		}
		for c := range record.Core(4) {
			s.step(c, 0, 1, 2, 3)
		}
	}
	s.cores[3].AwaitRereads(func() uint64 { return 0 })
	s.talk(0, 1, 2, 3)
	before := *s.cores[0].Cores()
	s.talk(0, 1, 2, 3)
	if now := *s.cores[0].Cores(); !now.Frozen || now != before || now.Seats[1].Role != metadata.Covered {
		t.Errorf("the list went from %+v to %+v", before, now)
	}
}
