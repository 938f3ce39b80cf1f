package paxos_test

import (
	"testing"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/agreement/paxos"
	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/stream"
)

func TestOnlyASureCoreWithNoVoteInForceSkipsAndOnlyInItsBranch(t *testing.T) {
	for name, c := range map[string]struct {
		before         func(*script)
		branch         uint64
		format5, skips bool
	}{
		"a plain restart": {before: func(*script) {}, skips: true},
		"a later branch":  {before: func(*script) {}, branch: 9},
		"format 5":        {before: func(*script) {}, format5: true},
		"an old disk":     {before: func(s *script) { s.boot(2, record.State{Voter: record.Voter{Whole: true}}) }},
		"a vote in force": {before: func(s *script) {
			s.cores[0].hangs = true
			s.submit(0, 6)
			s.talk(0, 2)
			s.cores[0].hangs = false
			s.elect(0, 1)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := withBlocks(t, 1)
			s.decide(facts.Barrier{})
			if !c.format5 {
				s.decide(facts.Finalize{Format: stream.Format6})
			}
			c.before(s)
			s.submit(0, 7)
			s.talk(0, 1)
			base := s.lastCheckpoint()
			if c.branch > 0 {
				base.Header.Branch = base.Header.Branch.Next(c.branch, base.Header)
			}
			s.loses = func(to record.Core, m paxos.Message) bool { // The backlog takes longer than this test.
				if _, asks := m.(paxos.FetchBlocks); asks {
					s.deliver(0, 2, base)
				}
				slots, ok := m.(paxos.Slots)
				return to == 2 && ok && slots.Values[0].Slot <= base.Header.LastSlot
			}
			late := s.cores[2]
			late.policy.parent, late.policy.skip = paxos.Only(0), true
			s.submit(0, 8)
			s.talk(0, 2)
			skipped, committed := late.said.LastBlock >= base.Header.Number, s.cores[0].said.Applied > base.Header.LastSlot
			if skipped != c.skips || committed != c.skips {
				t.Errorf("skipped is %v, and committed %v", skipped, committed)
			}
		})
	}
}

func TestNoCoreIsAddedUntilAQuorumHasFilledItsHoles(t *testing.T) {
	s := newScript(t, 4)
	s.elect(0, 1, 2, 3)
	s.cores[1].lackFirstBlock(true)
	s.cores[3].lackFirstBlock(true)
	list := *s.cores[0].Cores()
	list.Generation, list.Seats[3].Role = 1, facts.Learner
	s.decide(facts.Reseat{Cores: list})
	for _, want := range []facts.Role{facts.Learner, facts.Voter} {
		if got := s.cores[0].Cores().Seats[3].Role; got != want {
			t.Errorf("it is a %s, want a %s", got, want)
		}
		s.cores[1].lackFirstBlock(false)
		s.talk(s.all()...)
	}
}

func TestAnOldCopyWithAHoleVotesOnceNoCoreOffersItsBlocks(t *testing.T) {
	s := withBlocks(t, 1)
	s.boot(2, record.State{Voter: record.Voter{Whole: true}})
	s.cores[2].lackFirstBlock(true)
	s.talk(s.all()...)
	s.expectSure(2, false)
	s.cores[0].lackFirstBlock(true)
	s.cores[1].lackFirstBlock(true)
	s.talk(s.all()...)
	s.expectSure(2, true)
}

func TestACheckpointCountsNoCopyOnADiskThatWasLostSince(t *testing.T) {
	s := withBlocks(t, 1)
	s.cores[0].hangs = true
	s.loses = func(_ record.Core, m paxos.Message) bool {
		if status, ok := m.(*paxos.Status); ok && status.From == 1 {
			status.UnsyncedBlocks = status.LastBlock
		}
		return false
	}
	s.decide(facts.Checkpoint{})
	news := *s.cores[1].said
	news.Incarnations[2]++
	s.deliver(1, 0, &news)
	s.cores[0].hangs = false
	s.talk(0, 1)
	if got := s.cores[0].checkpoints; got != nil {
		t.Fatalf("it alone has the blocks, and stores the checkpoints %v", got)
	}
	s.loses = nil
	if s.talk(0, 1); s.cores[0].checkpoints == nil {
		t.Error("two cores have the blocks, and it stores no checkpoint")
	}
}
