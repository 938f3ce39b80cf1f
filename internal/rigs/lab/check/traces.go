package check

import (
	"sort"
	"time"

	"tidewater.example/tidewater/internal/node/trace"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// traces is what all nodes traced.
type traces struct {
	nodes []nodeTrace // by ID
	cores int
	// madeAt is when a batch was first seen, which is at its own core.
	madeAt    map[batchKey]time.Duration
	proposals map[batchKey][]proposal
	placed    map[uint64]event // by index
	delay     func(a, b scenario.ID) time.Duration
}

type proposal struct {
	at     time.Duration
	leader scenario.ID
	slot   uint64
}

// nodeTrace has the first time of each event at one node, and for slots every time.
type nodeTrace struct {
	batches            map[batchKey]time.Duration
	proposals, accepts slotTimes
	applied            slotTimes
	votes              map[scenario.ID]slotTimes
	ended, signed      map[uint64]time.Duration // by block
	pieces             map[uint64][]piece       // by block, as they came
}

type piece struct {
	at, held, check time.Duration
	part            int
	from            scenario.ID
}

// slotTimes is in the order of time. A new leader may repeat a slot.
type slotTimes []slotTime

type slotTime struct {
	at   time.Duration
	slot uint64
}

// reached returns when a slot was first reached from some time on, or endless.
func (s slotTimes) reached(slot uint64, from time.Duration) time.Duration {
	for _, t := range s[sort.Search(len(s), func(i int) bool { return s[i].at >= from }):] {
		if t.slot >= slot {
			return t.at
		}
	}
	return endless
}

func (n *nodeTrace) piece(block uint64, part int) (piece, bool) {
	for _, p := range n.pieces[block] {
		if p.part == part {
			return p, true
		}
	}
	return piece{}, false
}

func (c *checker) readTraces() (*traces, error) {
	t := &traces{
		cores: c.scenario.Regions.Cores(), delay: c.startingDelays(),
		madeAt: map[batchKey]time.Duration{}, proposals: map[batchKey][]proposal{}, placed: map[uint64]event{},
	}
	ids := map[string]scenario.ID{}
	for _, m := range c.members {
		ids[m.Name] = m.ID
	}
	for id, sources := range c.records.files[traceFile] {
		t.nodes = append(t.nodes, nodeTrace{
			batches: map[batchKey]time.Duration{}, votes: map[scenario.ID]slotTimes{},
			ended: map[uint64]time.Duration{}, signed: map[uint64]time.Duration{}, pieces: map[uint64][]piece{},
		})
		for _, src := range sources {
			s, err := src.open()
			if err != nil {
				return nil, err
			}
			for e := range s.events {
				t.add(scenario.ID(id), ids[e.From], e)
			}
		}
	}
	return t, nil
}

func (t *traces) add(id, from scenario.ID, e event) {
	n := &t.nodes[id]
	switch e.Kind {
	case trace.HasBatch:
		keepEarliest(n.batches, e.batch, e.at)
		keepEarliest(t.madeAt, e.batch, e.at)
	case trace.Proposed:
		t.proposals[e.batch] = append(t.proposals[e.batch], proposal{e.at, id, e.Slot})
	case trace.HasProposal:
		n.proposals = append(n.proposals, slotTime{e.at, e.Slot})
	case trace.Accepted:
		n.accepts = append(n.accepts, slotTime{e.at, e.Slot})
	case trace.HasVote:
		n.votes[from] = append(n.votes[from], slotTime{e.at, e.Slot})
	case trace.Applied:
		n.applied = append(n.applied, slotTime{e.at, e.Slot})
	case trace.Placed:
		if e.Count > 0 {
			t.placed[e.Index] = e
		}
	case trace.Ended:
		keepEarliest(n.ended, e.Block, e.at)
	case trace.Signed:
		keepEarliest(n.signed, e.Block, e.at)
	case trace.HasPiece:
		if _, again := n.piece(e.Block, e.Part); !again {
			n.pieces[e.Block] = append(n.pieces[e.Block], piece{e.at, e.Held, e.Check, e.Part, from})
		}
	}
}

func keepEarliest[K comparable](times map[K]time.Duration, key K, at time.Duration) {
	if first, known := times[key]; !known || at < first {
		times[key] = at
	}
}
