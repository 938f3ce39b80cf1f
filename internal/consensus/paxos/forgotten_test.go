package paxos_test

import (
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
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

// forgottenAt returns three cores. The third's log has fewer blocks, ends with a slot, and is of a branch that the others do not recall.
func forgottenAt(t *testing.T, slot uint64) *script {
	s, own := newScript(t, 3), logEndingWith(3, stream.Branch{})
	own.Last.LastSlot, own.Checkpoint.LastSlot = slot, slot
	for c := range record.Core(2) {
		s.boot(c, logEndingWith(10, stream.Branch{Number: 8, Parent: 4, FirstIndex: 9, FirstBlock: 9}))
	}
	s.boot(2, own)
	return s
}

func TestALogWhoseForkIsForgottenDoesNotGoOnBySlots(t *testing.T) {
	s := forgottenAt(t, 10)
	s.elect(0, 1)
	s.submit(0, 1)
	s.talk(0, 1)
	s.talk(s.all()...)
	s.expect(0, 1)
	if m := s.cores[2]; len(m.blocks) > 0 || m.said.Vote.To > 0 || m.Confirmed() {
		t.Errorf("it has cut the blocks %v, and voted up to slot %d; confirmed is %t", m.blocks, m.said.Vote.To, m.Confirmed())
	}
}

func TestALogWithFewerBlocksInMoreSlotsStopsItsCore(t *testing.T) {
	for slot, stops := range map[uint64]bool{3: false, 50: true} {
		s := forgottenAt(t, slot)
		s.step(0, 2)
		if err := s.cores[2].Poll(s.now).Err; (err != nil) != stops {
			t.Errorf("a log that ends with slot %d gets the error %v", slot, err)
		}
	}
}
