package paxos_test

import (
	"testing"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

func TestNoTrimOrListIsTakenFromAnEarlierBranch(t *testing.T) {
	// The other log ends at the index of the first of two forks, so nothing shows that its last blocks were undone.
	first := stream.Branch{}.Next(10, stream.Header{Number: 5, FirstIndex: 3, Lease: stream.LeaseClock{Time: 1}})
	second := first.Next(20, stream.Header{Number: 50, FirstIndex: 40, Lease: stream.LeaseClock{Time: 2}})
	own := stream.Header{Number: 60, FirstIndex: 45, LastSlot: 60, Branch: second}
	for theirs, believed := range map[stream.Header]bool{{Number: 8, FirstIndex: 3}: false, {Number: 70, FirstIndex: 45, Branch: second}: true} {
		s := newScript(t, 3)
		s.boot(0, record.State{Recovered: true, Voter: record.Voter{Whole: true}, Checkpoint: own, Last: own})
		s.step(0)
		node := s.cores[0]

		status := *s.cores[1].said
		status.LastBlock, status.NextIndex, status.InBranch, status.LackedBefore = theirs.Number, theirs.NextIndex(), theirs.Branch, 2
		s.deliver(1, 0, &status)
		if before := node.View().TrimPoint(); before == 2 != believed {
			t.Errorf("after %+v, the trim is at %d", theirs, before)
		}

		list := *node.Cores()
		list.Generation++
		s.deliver(1, 0, paxos.Seating{Bootstrap: record.Bootstrap{Stage: record.Founded, Epoch: status.Epoch}, Cores: list, Last: theirs})
		if got := node.Cores().Generation; got == list.Generation != believed {
			t.Errorf("after %+v, the list is of generation %d", theirs, got)
		}
	}
}
