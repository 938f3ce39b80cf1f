package paxos_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/server/retention"
	"tidewater.example/tidewater/internal/stream"
)

func TestARefillWaitsForALongLogWhoseCoreRestarts(t *testing.T) {
	const short, long = 0, 1
	v := paxos.View{Self: 2, All: 0b111, Now: time.Minute}
	for c, disk := range []paxos.Disk{short: {Base: 50, Oldest: 51}, long: {Oldest: 1}, {Oldest: 1}} {
		v.Peers[c].Status = paxos.Status{Run: 1, Epoch: stream.Epoch{Number: 1}, LackedBefore: 1, LastBlock: 100, NextIndex: 101, Disk: disk}
		v.Peers[c].HeardAt, v.Peers[c].DirectAt = v.Now, v.Now
	}
	v.Me().LastBlock, v.Me().NextIndex = 10, 11
	if got := v.Holders(v.Others()); got != paxos.Only(long) {
		t.Errorf("with both in reach, it asks %03b", got)
	}
	for silence, want := range map[time.Duration]paxos.Set{2 * time.Second: 0, 11 * time.Second: paxos.Only(short)} {
		v.Peers[long].HeardAt, v.Peers[long].DirectAt = v.Now-silence, v.Now-silence
		if got := v.Holders(paxos.Only(short)); got != want {
			t.Errorf("after %v without the long log, it asks %03b", silence, got)
		}
	}
}

func TestAnOldStatusShortensNoRetention(t *testing.T) {
	short, long := metadata.Retention{Age: time.Minute}, metadata.Retention{Age: time.Hour}
	s := newScript(t, 3)
	restart := func(r metadata.Retention) {
		s.retentions[2] = r
		s.boot(2, record.State{})
	}
	s.elect(0, 1, 2)
	restart(short)
	s.decide(metadata.Barrier{})
	restart(long)
	s.talk(0, 2)
	s.loses = func(_ record.Core, m paxos.Message) bool {
		status, ok := m.(*paxos.Status)
		return ok && status.From == 2
	}
	s.decide(metadata.Retain{Keeps: s.cores[0].Keeps()})
	if got := s.cores[1].Keeps()[2].Retention; got != long {
		t.Errorf("a follower that missed the restart has the silent core keep %+v", got)
	}
	s.elect(1, 0)
	s.decide(metadata.Barrier{})
	if got := s.cores[1].Keeps()[2].Retention; got != long {
		t.Errorf("a leader that missed the restart has the silent core keep %+v", got)
	}
	s.loses = nil
	restart(short)
	s.talk(s.all()...)
	if got := s.cores[1].Keeps()[2].Retention; got != short {
		t.Errorf("the core asks for less, and keeps %+v", got)
	}
}

func TestALearnerThatKeepsAllDoesSoWhileItIsAway(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, 1, 2)
	leader, list := s.cores[0], *s.cores[0].Cores()
	list.Generation, list.Seats[3] = 1, metadata.Seat{Name: "d", Ticket: 7, Role: metadata.Learner}
	s.decide(metadata.Reseat{Cores: list})
	if retention.Take(leader.Node).Askers.Has(3) {
		t.Error("a learner that has never run holds the log")
	}
	leader.View().Peers[3].Run = 9
	s.decide(metadata.Retain{Keeps: leader.Keeps()})
	leader.View().Peers[3] = paxos.Peer{} // as after a restart
	if !retention.Take(leader.Node).Askers.Has(3) {
		t.Error("its wish is forgotten")
	}
}

func TestARefillingCoreWithALowDiskCountsAsNoRoom(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, 1, 2)
	s.boot(1, record.State{})
	s.cores[1].hangs = true // so it stays unsure
	s.cores[2].SetDisk(paxos.Disk{Low: true})
	for _, low := range []bool{false, true} {
		s.cores[1].SetDisk(paxos.Disk{Low: low})
		s.talk(s.all()...)
		if got := retention.Take(s.cores[0].Node).Low; got != low {
			t.Errorf("its disk is low: %v, and the cluster's are: %v", low, got)
		}
	}
}
