package paxos_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

func TestTheFirstStatusAfterACheckpointTellsOfTheBlocksBeforeIt(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, 1, 2)
	m := s.cores[2]
	m.policy.parent = paxos.Only(1)
	status := *s.cores[1].said
	status.Seq, status.LastBlock, status.Disk = status.Seq+1, 600, paxos.Disk{Base: 399, Oldest: 700}
	s.deliver(1, 2, &status)
	s.talk(2)
	s.deliver(1, 2, paxos.Base{Header: stream.Header{Number: 500, FirstIndex: 900, LastSlot: 500}, Oldest: stream.Header{Number: 400, FirstIndex: 700}})
	for m.said.LastBlock != 500 && s.now < time.Minute {
		s.now += time.Millisecond
		s.step(2)
	}
	if m.said.LastBlock != 500 || !m.said.Disk.Fetching || !m.said.Disk.Stocked {
		t.Errorf("at block %d it says %+v", m.said.LastBlock, m.said.Disk)
	}
	m.holes = record.Holes{{First: 400, Next: 501}}
	if s.talk(2); !m.said.Disk.Fetching {
		t.Error("its log tells of the hole, and it does not")
	}
	m.holes = nil
	if s.talk(2); m.said.Disk.Fetching {
		t.Error("it has the blocks, and says that it fetches")
	}
}

func TestNoStatusTellsOfAPublishAndNotThatTheSnapshotIsOwed(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, 1, 2)
	s.submit(0, 11)
	s.cores[0].Submit(s.now, stream.AppendEntry(nil, stream.Entry{Client: 1, Seq: 1}))
	s.talk(s.all()...)
	m := s.cores[2]
	m.CountSnapshots(func(metadata.Snapshot) bool { return true })
	var proposer metadata.Proposer
	if err := proposer.Propose(1, metadata.Inherit{Snapshot: metadata.Snapshot{Snapshot: stream.Snapshot{Index: 1, Size: 1}}}, nil); err != nil {
		t.Fatal(err)
	}
	s.cores[0].Submit(s.now, proposer.Take(metadata.Table{}))
	for before := m.said.LastBlock; m.said.LastBlock == before && s.now < time.Minute; s.now += time.Millisecond {
		for _, c := range s.all() {
			s.step(c, s.all()...)
		}
	}
	if disk := s.cores[0].View().Peers[2].Disk; !disk.Fetching || disk.Stocked {
		t.Errorf("it says %+v", disk)
	}
}
