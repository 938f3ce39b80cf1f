package paxos_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

// The core has copied the first of its peers' blocks, and their retention has then deleted the next.
func TestARefillThatARetentionOvertakesGoesOn(t *testing.T) {
	v := &paxos.View{Now: time.Minute, Self: 2, All: 0b111, Reachable: 0b011, Refilling: true, Lenders: 0b011}
	for c := range 2 {
		v.Peers[c] = paxos.Peer{HeardAt: v.Now, Status: paxos.Status{
			Run: 1, Sure: true, LastBlock: 300, Retention: paxos.Retention{Bytes: 1 << 20}, Disk: paxos.Disk{Base: 200, Oldest: 201, Bytes: 1 << 20},
		}}
	}
	if v.Stranded() != 0 {
		t.Fatal("an empty core cannot begin")
	}
	v.Me().LastBlock, v.Me().Disk, v.LastIndex = 110, paxos.Disk{Base: 100, Oldest: 101}, 110
	if v.Stranded() != 0 {
		t.Error("it waits for blocks that no core has")
	}
}

// The core copies two blocks from core 1, and is then told that no core has the next.
func TestARefillDropsOnlyCopiesWhoseOriginalsARetentionDeleted(t *testing.T) {
	small := paxos.Retention{Bytes: 1 << 20}
	for name, c := range map[string]struct {
		voter record.Voter
		// own says that the log had a command at the start.
		own           bool
		lender, third paxos.Retention
		// thirdBase is where the third core's log begins.
		thirdBase uint64
		takes     bool
	}{
		"overtaken":                             {lender: small, thirdBase: 500, takes: true},
		"another core has the next block":       {lender: small},
		"the lender lost its disk":              {third: small, thirdBase: 500},
		"the lender's log is not full":          {lender: paxos.Retention{Bytes: 1 << 30}, third: small, thirdBase: 500},
		"restarted":                             {voter: record.Voter{Refilling: true}, own: true, lender: small, third: small, thirdBase: 500, takes: true},
		"restarted, and any may have lent":      {voter: record.Voter{Refilling: true}, own: true, lender: small, thirdBase: 500},
		"restarted, and the third has not lent": {voter: record.Voter{Refilling: true, Lenders: 0b010}, own: true, lender: small, thirdBase: 500, takes: true},
		"restarted, and the third has lent":     {voter: record.Voter{Refilling: true, Lenders: 0b100}, own: true, lender: small, thirdBase: 500},
		"a log of its own, which is damaged":    {own: true, lender: small, third: small, thirdBase: 500},
	} {
		s := newScript(t, 3)
		s.retentions[1], s.retentions[2] = c.lender, c.third
		for _, core := range s.all() {
			s.boot(core, record.State{Sure: true, Voter: record.Voter{Whole: true}})
		}
		s.elect(1, 2)
		s.submit(1, 11)
		s.cores[1].Submit(s.now, stream.AppendEntry(nil, stream.Entry{Client: 1, Seq: 1}))
		s.talk(1, 2)
		state, cuts := record.State{Voter: c.voter}, s.cores[1].cuts
		if c.own {
			state.Last = cuts[len(cuts)-1].Header
			state.Checkpoint = state.Last
		}
		s.boot(0, state)
		s.cores[0].policy.parent = paxos.Only(1)
		for range 200 {
			s.now += 5 * time.Millisecond
			for from, base := range map[record.Core]uint64{1: 500, 2: c.thirdBase} {
				status := *s.cores[from].said
				status.Seq, status.LastBlock, status.Disk = uint64(s.now), 600, paxos.Disk{Base: base, Bytes: small.Bytes, Oldest: 900}
				s.deliver(from, 0, &status)
			}
			for _, block := range cuts {
				s.deliver(1, 0, paxos.Block{Block: block, Epoch: 1})
			}
			s.step(0)
		}
		if last := s.cores[0].LastIndex(); last != 1 {
			t.Fatalf("%s: it has copied up to %d", name, last)
		}
		s.deliver(1, 0, paxos.Base{Header: stream.Header{Number: 500, FirstIndex: 900, LastSlot: 500, LastClient: 1}})
		s.step(0)
		if took := s.cores[0].LastIndex() == 899; took != c.takes {
			t.Errorf("%s: taking the checkpoint is %v", name, took)
		}
	}
}

func TestARefillStoresWhoLentABlockBeforeThatBlock(t *testing.T) {
	s := newScript(t, 3)
	s.elect(1, 2)
	s.submit(1, 11)
	s.talk(1, 2)
	s.boot(0, record.State{})
	s.deliver(1, 0, s.cores[1].said)
	s.deliver(1, 0, paxos.Block{Block: s.cores[1].cuts[0], Epoch: 1})
	var voter record.Voter
	for _, r := range s.cores[0].Poll(s.now).Records {
		switch r := r.(type) {
		case record.Voter:
			voter = r
		case record.Block:
			if !voter.Refilling || voter.Lenders != 0b010 {
				t.Errorf("the block follows %+v", voter)
			}
			return
		}
	}
	t.Error("the block was not stored")
}

func TestAStrandedCoreStaysSoWhileItHearsNobody(t *testing.T) {
	v := &paxos.View{Self: 1, All: 0b11, LastIndex: 110}
	v.Peers[0].Status = paxos.Status{Run: 1, LastBlock: 300, Disk: paxos.Disk{Base: 200, Oldest: 201}}
	for last, want := range map[uint64]paxos.Set{110: 0b01, 200: 0} {
		if v.Me().LastBlock = last; v.Stranded() != want {
			t.Errorf("at block %d it is stranded by %02b", last, v.Stranded())
		}
	}
}
