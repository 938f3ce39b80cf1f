package paxos_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

func TestACoreFetchesBlocksNoFasterThanItsDiskTakesThem(t *testing.T) {
	const blocks, mostUnsynced = 80, 64
	s := newScript(t, 3)
	s.elect(0, 1, 2)
	s.submit(0, 1)
	s.talk(s.all()...)
	late, command := s.cores[2], make([]byte, stream.MaxCommandBytes)
	late.hangs, late.policy.parent = true, paxos.Only(0)
	s.talk(2)
	had := len(late.blocks)
	header := late.blocks[had-1]
	for seq := uint64(1); seq <= blocks; seq++ {
		header.Number, header.FirstIndex, header.LastSlot = header.Number+1, header.NextIndex(), header.LastSlot+1
		header.Count = 1
		body := stream.AppendEntry(nil, stream.Entry{Client: header.LastClient, Seq: seq, Data: command})
		s.deliver(0, 2, paxos.Block{Block: stream.Block{Header: header, Body: body}, Epoch: 1, FlightBytes: 1})
		s.step(2)
	}
	if taken := len(late.blocks) - had; taken > mostUnsynced {
		t.Errorf("it has taken %d blocks of 1 MiB while its disk hangs", taken)
	}
	late.hangs = false
	s.talk(2)
	if taken := len(late.blocks) - had; taken != blocks {
		t.Errorf("it has taken %d of %d blocks in the end", taken, blocks)
	}
}

// A log writes its records in order, and keeps room for a start to repeat the batches in force.
func TestACoreOnALowDiskHoldsTheBatchesOfOneMissedBlockAtATime(t *testing.T) {
	s := withBlocks(t, 1)
	late := s.cores[2]
	late.SetDisk(paxos.Disk{Low: true})
	for number := range uint64(20) {
		s.submit(0, 100+number)
		s.talk(0, 1)
	}
	var first record.BatchID
	s.loses = func(to record.Core, m paxos.Message) bool { // The first batch comes last.
		batch, ok := m.(paxos.Batch)
		if ok && to == 2 && first.Seq == 0 {
			first = batch.ID
		}
		return ok && batch.ID == first
	}
	late.stored = nil
	had := len(late.decided)
	s.talk(s.all()...)
	s.expect(2, s.cores[0].decided[:had]...)
	s.loses = nil
	s.talk(s.all()...)
	s.expect(2, s.cores[0].decided...)
	inForce, most := 0, 0
	for _, r := range late.stored {
		switch r := r.(type) {
		case record.Batch:
			inForce++
		case record.Release:
			inForce -= len(r.IDs)
		}
		most = max(most, inForce)
	}
	if most != 1 {
		t.Errorf("its log had %d batches in force, and each block has one", most)
	}
	s.submit(0, 200)
	if s.talk(0, 2); !slices.Contains(s.cores[0].decided, 200) {
		t.Error("its vote does not count")
	}
}
