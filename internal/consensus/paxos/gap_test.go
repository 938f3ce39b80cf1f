package paxos_test

import (
	"errors"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/stream"
)

// inFormat returns three cores that have a block of a format. The first leads, and the last passes what it lacks.
func inFormat(t *testing.T, format stream.Format) *script {
	s := withBlocks(t, 1)
	s.decide(metadata.Finalize{Format: format})
	s.decide(metadata.Barrier{})
	for _, m := range s.cores {
		m.decided = nil
	}
	s.cores[2].policy.pass = true
	return s
}

// open is submit for format 6 and later.
func (s *script) open(c record.Core, number uint64) {
	s.cores[c].Submit(s.now, sequencer.EncodeBatch([]sequencer.Submitted{{Opening: &sequencer.Opening{Request: number}}}, 0))
}

// holdBacklog lets nothing reach the last core that would close its gap.
func (s *script) holdBacklog() {
	s.loses = func(to record.Core, m paxos.Message) bool {
		slots, ok := m.(paxos.Slots)
		me := s.cores[2].View().Me()
		return ok && to == 2 && (!me.Gapped() || slots.Values[0].Slot <= me.Passed)
	}
}

// withGap has 7 on the disks of cores 0 and 1 only, and 8 on those of 0 and 2, where it is parked. Only core 0 knows that 7 is decided.
func withGap(t *testing.T) *script {
	s := inFormat(t, stream.Format7)
	s.loses = func(to record.Core, m paxos.Message) bool {
		status, ok := m.(*paxos.Status)
		return ok && to == 1 && status.Vote.To > s.cores[1].View().Me().Applied
	}
	s.open(0, 7)
	s.talk(0, 1)
	s.holdBacklog()
	s.open(0, 8)
	s.talk(0, 2)
	s.expect(0, 7, 8)
	s.expect(1)
	s.expect(2)
	if !slices.ContainsFunc(s.cores[2].stored, is[record.Park]) {
		t.Fatal("nothing is parked")
	}
	return s
}

func is[T record.Record](r record.Record) bool {
	_, ok := r.(T)
	return ok
}

func TestACoreThatReturnsVotesBeforeItsBacklogHasCome(t *testing.T) {
	s := withGap(t)
	if me := s.cores[2].View().Me(); me.LastBlock >= s.cores[0].View().Me().LastBlock {
		t.Errorf("it claims block %d", me.LastBlock)
	}
	s.loses = nil
	s.talk(0, 2)
	s.expect(2, 7, 8)
}

func TestNoCorePassesAGapWhileTheLastReleaseMayRun(t *testing.T) {
	s := inFormat(t, stream.Format6)
	s.open(0, 7)
	s.talk(0, 1)
	s.holdBacklog()
	s.open(0, 8)
	s.talk(0, 2)
	s.expect(0, 7)
	s.loses = nil
	s.talk(0, 2)
	s.expect(0, 7, 8)
	if slices.ContainsFunc(s.cores[2].stored, is[record.Gap]) {
		t.Error("it has stored a record that the last release cannot read")
	}
}

func TestTheGapClosesWithoutTheOnlyCoreThatKnewItDecided(t *testing.T) {
	for _, successor := range []record.Core{1, 2} {
		s := withGap(t)
		s.loses = nil
		s.elect(successor, 1, 2)
		s.open(successor, 9)
		s.talk(1, 2)
		s.talk(1, 2)
		s.expect(1, 7, 8, 9)
		s.expect(2, 7, 8, 9)
	}
}

func TestNoCoreLeadsBeforeItHasWhatAnotherHasParked(t *testing.T) {
	s := withGap(t)
	for range 15 {
		s.elect(1, 2)
	}
	if s.cores[1].View().Me().Leading {
		t.Error("it leads without 8")
	}
}

func TestALostDiskWaitsForTheGapsHolderHoweverLongItIsSilent(t *testing.T) {
	for _, disk := range []record.State{oldDisk, emptyDisk} {
		s := withGap(t)
		s.loses = nil
		s.boot(0, disk)
		s.cores[0].policy.gone, s.cores[2].policy.gone = paxos.Only(1), paxos.Only(1)
		for range 30 {
			s.elect(2, 0)
		}
		s.expectRecovered(0, false)
		s.expect(2)
		s.cores[0].policy.gone, s.cores[2].policy.gone = 0, 0
		s.elect(2, 0, 1)
		s.talk(s.all()...)
		s.expectRecovered(0, true)
		s.expect(2, 7, 8)
		if got := s.cores[0].decided; !slices.Contains(got, 7) || !slices.Contains(got, 8) {
			t.Errorf("it is sure with %v", got)
		}
	}
}

func TestAReadWaitsForWhatAnotherCoreHasParked(t *testing.T) {
	s := withGap(t)
	round := s.cores[1].Read()
	s.talk(1, 2)
	if s.cores[1].read >= round {
		t.Error("a read has ended without 7 and 8")
	}
}

func TestAGapIsOnDiskBeforeTheVoteThatCoversIt(t *testing.T) {
	s := inFormat(t, stream.Format7)
	s.open(0, 7)
	s.talk(0, 1)
	s.holdBacklog()
	late := s.cores[2]
	before := late.said.Vote
	late.hangs = true
	s.talk(0, 2)
	if !late.said.Gapped() || late.said.Vote != before {
		t.Errorf("with its disk hung it has passed %d, and votes %+v", late.said.Passed, late.said.Vote)
	}
}

func TestACoreWithAGapVotesAcrossChangesOfTheListButNotOfItsMembers(t *testing.T) {
	s := withGap(t)
	change := func(edit func(*metadata.Cores)) (granted bool) {
		list := *s.cores[0].Cores()
		list.Generation++
		edit(&list)
		var proposer metadata.Proposer
		if err := proposer.Propose(list.Generation, metadata.Reseat{Cores: list}, nil); err != nil {
			t.Fatal(err)
		}
		s.cores[0].Submit(s.now, proposer.Take(metadata.Table{}))
		s.talk(0, 2)
		s.talk(0, 2)
		return s.cores[0].Cores().Generation == list.Generation
	}
	for _, address := range []string{"first:1", "second:1", "third:1"} {
		if !change(func(list *metadata.Cores) { list.Seats[1].Address = address }) {
			t.Fatalf("no core moves to %s", address)
		}
	}
	if change(func(list *metadata.Cores) { list.Seats[1].Role, list.Seats[1].Leaving = metadata.Learner, true }) {
		t.Error("the only other disk with 7 has left")
	}
}

func TestAcceptsThatWereOverruledCloseNoGap(t *testing.T) {
	s := inFormat(t, stream.Format7)
	s.elect(2, 0, 1)
	for number := range uint64(8) {
		s.open(2, 100+number)
		s.talk(2)
	}
	s.cores[0].policy.gone = paxos.Only(2)
	s.elect(0, 1)
	s.open(0, 7)
	s.talk(0, 1)
	s.holdBacklog()
	s.talk(0, 2)
	if !s.cores[2].said.Gapped() {
		t.Fatal("it has no gap")
	}
	s.expect(2)
}

func TestALaterBranchWithinAGapEndsIt(t *testing.T) {
	s := withGap(t)
	late := s.cores[2]
	header := late.blocks[len(late.blocks)-1]
	header.Number, header.FirstIndex, header.LastSlot, header.Count = header.Number+1, header.NextIndex(), header.LastSlot+1, 0
	header.Branch = header.Branch.Next(1<<40, header)
	s.deliver(0, 2, paxos.Block{Block: stream.Block{Header: header}, Epoch: 1, FlightBytes: 1})
	s.talk(2)
	s.expect(2)
	s.expectRecovered(2, false)
	if late.said.Gapped() || !slices.ContainsFunc(late.stored, is[record.Forsake]) {
		t.Error("it keeps slots of the history that the branch has left")
	}
}

// Those batches were not pushed to it. Each wait for a proposal, and each further portion, would cost commits a round trip.
func TestACoreThatVotesPastAGapAsksForAllOpenBatchesAtOnce(t *testing.T) {
	const batches = 40
	s := withGap(t)
	late := s.cores[2]
	late.policy.parent, late.policy.ahead, late.policy.wantBytes = paxos.Only(0), true, 1
	asked := map[record.BatchID]bool{}
	s.loses = func(_ record.Core, m paxos.Message) bool {
		fetch, _ := m.(paxos.FetchBatches)
		for _, id := range fetch.IDs {
			asked[id] = true
		}
		_, status := m.(*paxos.Status)
		return !status
	}
	for number := range uint64(batches) {
		s.open(1, 100+number)
	}
	s.talk(1, 2)
	if len(asked) < batches {
		t.Errorf("it has asked for %d of %d", len(asked), batches)
	}
}

// Core 1 has the only good copy of 7, as a vote of an earlier ballot. Core 2 has the mark that proves it. No election comes.
func TestVotesBringBackADamagedBlockOfAGapWhileCommitsGoOn(t *testing.T) {
	s := withGap(t)
	s.elect(0, 2)
	level := s.cores[0]
	block := s.cores[2].said.LastBlock + 1
	level.holes = record.Holes{{First: block, Next: level.said.LastBlock + 1}}
	s.talk(0, 2)
	s.cores[1].policy.parent, s.cores[2].policy.parent = paxos.Only(0), paxos.Only(0)
	s.loses = func(_ record.Core, m paxos.Message) bool {
		if status, ok := m.(*paxos.Status); ok && status.From == 0 {
			status.Dropped = status.Applied
		}
		return false
	}
	s.talk(s.all()...)
	s.expect(2, 7, 8)
}

func TestATrimPastADamagedBlockGivesLateCoresACheckpoint(t *testing.T) {
	s := withGap(t)
	level := s.cores[0]
	decide := func(id uint64, change metadata.Change) {
		var proposer metadata.Proposer
		if err := proposer.Propose(id, change, nil); err != nil {
			t.Fatal(err)
		}
		level.Submit(s.now, proposer.Take(metadata.Table{}))
		s.talk(0, 2)
	}
	block := level.said.LastBlock
	level.holes, level.checkpoints = record.Holes{{First: block, Next: block + 1, Indexes: stream.Indexes{First: 1, Next: 1}}}, nil
	if decide(1001, metadata.Checkpoint{}); level.checkpoints != nil {
		t.Fatal("the late cores could leap over what they may have parked")
	}
	if decide(1003, metadata.Trim{Before: 1}); len(level.checkpoints) != 1 || level.checkpoints[0] < block {
		t.Errorf("after the trim past block %d it stores the checkpoints %v", block, level.checkpoints)
	}
}

func TestALateCoreThatMissedFinalizeVotesAtOnce(t *testing.T) {
	s := inFormat(t, stream.Format6)
	var proposer metadata.Proposer
	if err := proposer.Propose(1001, metadata.Finalize{Format: stream.Format7}, nil); err != nil {
		t.Fatal(err)
	}
	s.cores[0].Submit(s.now, proposer.Take(metadata.Table{}))
	s.talk(0, 1)
	s.open(0, 7)
	s.talk(0, 1)
	if blocks := s.cores[0].blocks; blocks[len(blocks)-1].Format != stream.Format7 {
		t.Fatal("format 7 is not in force")
	}
	s.holdBacklog()
	s.open(0, 8)
	s.talk(0, 2)
	var failure error
	if !slices.Contains(s.cores[0].decided, 8) {
		failure = errors.New("nothing is decided before its backlog has come")
	}
	knownbug.Always(t, "A late core that missed a blackout or `finalize` does not vote until it is level", "nothing is decided before its backlog has come", failure)
	s.loses = nil
	s.talk(0, 2)
	if !slices.Contains(s.cores[0].decided, 8) {
		t.Error("nor is anything decided after that")
	}
}
