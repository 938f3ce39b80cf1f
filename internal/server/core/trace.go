package core

import (
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/node/trace"
	"tidewater.example/tidewater/internal/stream"
)

// tracer reads the steps of agreement from what goes into the machine and what comes out.
// It belongs to the machine's goroutine.
type tracer struct {
	tell trace.Func // nil outside the lab
	name func(record.Core) string
	// These are as of the last turn.
	made, applied uint64
	votes         [record.MaxCores]paxos.Prefix
}

func (t *tracer) beforeTurn(arrived []received) {
	if t.tell == nil {
		return
	}
	for _, r := range arrived {
		switch m := r.message.(type) {
		case paxos.Batch:
			t.tell(trace.Event{Kind: trace.HasBatch, Batch: m.ID})
		case *paxos.Status:
			for _, proposal := range m.Proposals {
				t.tell(trace.Event{Kind: trace.HasProposal, Slot: proposal.Slot})
			}
			t.vote(m)
		}
	}
}

func (t *tracer) vote(of *paxos.Status) {
	if of.Vote != t.votes[of.From] {
		t.votes[of.From] = of.Vote
		t.tell(trace.Event{Kind: trace.HasVote, Slot: of.Vote.To, From: t.name(of.From)})
	}
}

func (t *tracer) afterTurn(me *paxos.Status, effects *paxos.Effects) {
	if t.tell == nil {
		return
	}
	for t.made < me.Have[me.From] {
		t.made++
		t.tell(trace.Event{Kind: trace.HasBatch, Batch: record.BatchID{Run: me.Run, Seq: t.made}})
	}
	t.vote(me)
	if me.Applied != t.applied {
		t.applied = me.Applied
		t.tell(trace.Event{Kind: trace.Applied, Slot: me.Applied})
	}
	for _, r := range effects.Records {
		switch r := r.(type) {
		case record.Accept:
			t.accept(r, me.Leading && r.Ballot == me.Ballot)
		case record.Block:
			i := slices.IndexFunc(effects.Blocks, func(cut sequencer.Cut) bool { return cut.Header == r.Header })
			if i >= 0 {
				t.block(effects.Blocks[i], r.Extents)
			}
		}
	}
}

func (t *tracer) accept(a record.Accept, own bool) {
	if own {
		for _, id := range a.Value.Batches {
			t.tell(trace.Event{Kind: trace.Proposed, Batch: id, Slot: a.Slot})
		}
		t.tell(trace.Event{Kind: trace.HasProposal, Slot: a.Slot})
	}
	t.tell(trace.Event{Kind: trace.Accepted, Slot: a.Slot})
}

// block has no extents if another core made it.
func (t *tracer) block(cut sequencer.Cut, extents []record.Extent) {
	t.tell(trace.Event{Kind: trace.Ended, Block: cut.Header.Number})
	index := cut.Header.FirstIndex
	for i, extent := range extents {
		count := countCommands(cut.Parts[i])
		t.tell(trace.Event{Kind: trace.Placed, Batch: extent.Batch, Block: cut.Header.Number, Index: index, Count: count})
		index += count
	}
}

func countCommands(entries []byte) (count uint64) {
	for r := codec.NewReader(entries); r.Len() > 0; {
		kind, _ := stream.ReadKind(r)
		if kind == stream.KindCommand {
			count++
		}
	}
	return count
}
