package paxos_test

import (
	"testing"

	"tidewater.example/tidewater/internal/stream"
)

func TestALogIsNotConfirmedByCoresThatHaveForgottenItsFork(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, 1, 2)
	status := *s.cores[1].said
	for parent, want := range map[uint64]bool{0: true, 4: false} {
		status.Seq++
		status.InBranch = stream.Branch{Number: 8, Parent: parent, FirstIndex: 100, FirstBlock: 1000}
		status.LastBlock, status.NextIndex = 1000, 100
		s.deliver(1, 2, &status)
		if got := s.cores[2].Confirmed(); got != want {
			t.Errorf("beside a branch whose parent is %d, the log of branch 0 is confirmed: %t", parent, got)
		}
	}
}
