package check

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/node/trace"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// traceWay has each command go by core-1, the leader core-2, the voter core-4, the feeding core-5 and both receivers.
func traceWay(id scenario.ID, c sent, tell func(at time.Duration, e trace.Event)) {
	const tenth = ms / 10
	type step struct {
		node scenario.ID
		at   int
		kind trace.Kind
		from string
	}
	for _, s := range []step{
		{0, 1, trace.HasBatch, ""}, {1, 3, trace.HasBatch, ""}, {1, 6, trace.Proposed, ""},
		{2, 4, trace.Proposed, ""}, // by a leader that failed
		{3, 10, trace.HasProposal, ""}, {3, 15, trace.Accepted, ""}, {3, 21, trace.HasVote, "core-4"},
		{4, 22, trace.HasVote, "core-5"}, {4, 23, trace.HasVote, "core-7"}, {4, 24, trace.HasVote, "core-1"},
		{4, 28, trace.HasVote, "core-4"}, {4, 29, trace.HasVote, "core-3"},
		{4, 36, trace.Applied, ""}, {4, 45, trace.Ended, ""}, {4, 45, trace.Placed, ""}, {4, 55, trace.Signed, ""},
		{eastReceiver, 100, trace.HasPiece, "core-5"}, {westReceiver, 200, trace.HasPiece, "receiver-1"},
		{westReceiver, 250, trace.HasPiece, "core-1"}, // a second copy
	} {
		if s.node == id {
			tell(c.due+time.Duration(s.at)*tenth, trace.Event{
				Kind: s.kind, From: s.from, Batch: record.BatchID{Run: 1, Seq: c.index},
				Slot: c.index, Block: c.index, Index: c.index, Count: 1, Held: ms, Check: 2 * tenth,
			})
		}
	}
}

func TestStagesSplitTheWaitsNearEachQuantile(t *testing.T) {
	p := newPlay(t, "links: [{between: [east, west], rtt: 10ms}]")
	p.trace = traceWay
	for i := range p.deliveries[westReceiver][0] {
		p.deliveries[westReceiver][0][i].at += 5 * ms
	}
	for i := p.at(25 * time.Second); i < len(p.commands); i++ {
		p.deliveries[westReceiver][0][i].at += 65 * ms
	}
	agreement := []float64{0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 1}
	stages := p.judge().Stages
	for stage, want := range append(agreement, 2, 2.1, 10, 0.4, 80, 100) {
		p.expect(stages.Means[stage].Stage, stages.Means[stage].P99Ms, want)
	}
	// Near the median are 30 s of the east's pairs, with one hop, and 25 s of the west's.
	p.expect("the median's links", stages.Means[linkDelay].P50Ms, (5*30+10*25)/55.0)
}

func TestARunWithoutTracesHasNoStages(t *testing.T) {
	if stages := newPlay(t, "").judge().Stages; len(stages.Means) > 0 {
		t.Errorf("%+v", stages)
	}
}
