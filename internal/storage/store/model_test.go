package store_test

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

var identity = store.Identity{Cluster: "test", Core: 1, Cores: 3}

// model is what a log should hold after some records.
type model struct {
	voter      record.Voter
	checkpoint record.Rebase
	last       stream.Header
	accepts    map[uint64]record.Accept
	batches    map[record.BatchID][]byte
}

func (m model) clone() model {
	m.accepts, m.batches = maps.Clone(m.accepts), maps.Clone(m.batches)
	return m
}

func modelOf(s record.State) model {
	m := model{
		voter: s.Voter, checkpoint: record.Rebase{Header: s.Checkpoint, Table: s.Table}, last: s.Last,
		accepts: map[uint64]record.Accept{}, batches: map[record.BatchID][]byte{},
	}
	for _, a := range s.Accepts {
		m.accepts[a.Slot] = a
	}
	for _, b := range s.Batches {
		m.batches[b.ID] = b.Entries
	}
	return m
}

func (m model) needs(id record.BatchID) bool {
	for _, a := range m.accepts {
		if slices.Contains(a.Value.Batches, id) {
			return true
		}
	}
	return false
}

func (m model) matches(s record.State) bool {
	m = m.clone()
	maps.DeleteFunc(m.batches, func(id record.BatchID, _ []byte) bool { return !m.needs(id) })
	return reflect.DeepEqual(m, modelOf(s))
}

// rig drives a log with random records and keeps its model.
type rig struct {
	t      testing.TB
	rng    *rand.Rand
	fs     *faultfs.Memory
	config store.Config
	log    *store.Log
	model  model
	blocks map[uint64]stream.Block
	// possible are the states that a restart may find: the last one that was
	// reported as stored, and those after each later record.
	possible []model
	rebases  bool
	// fewCheckpoints leaves them to the test.
	fewCheckpoints bool
	serial         uint64
}

func newRig(t testing.TB, seed uint64) *rig {
	t.Helper()
	rng := rand.New(rand.NewPCG(seed, 0))
	r := &rig{t: t, rng: rng, fs: faultfs.NewMemory(rng), blocks: map[uint64]stream.Block{}}
	r.config = store.Config{FS: r.fs, Dir: "/data", MarkDir: "/mark", Identity: identity, SegmentBytes: 1000}
	r.must(store.Format(r.fs, "/data", identity))
	r.open()
	r.must(r.log.Append([]record.Record{record.Recovered(true)}))
	return r
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// open starts as a core does whose peers can make up for what it cannot read.
func (r *rig) open() record.State {
	r.t.Helper()
	log, state, err := store.Load(r.config)
	r.must(err)
	r.must(log.Begin())
	r.must(log.NoteReach())
	r.log, r.model, r.possible = log, modelOf(state), []model{modelOf(state)}
	return state
}

func (r *rig) bytes() []byte {
	b := make([]byte, 1+r.rng.IntN(80))
	for i := range b {
		b[i] = byte(r.rng.Uint32())
	}
	b[0] |= 1 // As a client table, it so claims no metadata.
	return b
}

func (r *rig) someBatches() (ids []record.BatchID) {
	for _, id := range slices.SortedFunc(maps.Keys(r.model.batches), func(a, b record.BatchID) int { return int(a.Seq) - int(b.Seq) }) {
		if r.rng.IntN(2) == 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

func (r *rig) advance(h stream.Header) {
	r.model.last = h
	maps.DeleteFunc(r.model.accepts, func(slot uint64, _ record.Accept) bool { return slot <= h.LastSlot })
}

func (r *rig) block() record.Block {
	m := &r.model
	if again, ok := r.blocks[m.last.Number+1]; ok && !r.rebases { // It was lost, and comes from a peer.
		r.advance(again.Header)
		return record.Block{Header: again.Header, Body: again.Body}
	}
	b := record.Block{Header: stream.Header{
		Number: m.last.Number + 1, FirstIndex: m.last.NextIndex(), Count: r.rng.Uint64N(4), LastSlot: m.last.LastSlot + 1 + r.rng.Uint64N(2),
		Lease: stream.LeaseClock{Time: m.last.Lease.Time + 1, Trail: m.last.Number},
	}}
	var body []byte
	for _, id := range r.someBatches() {
		from := r.rng.IntN(len(m.batches[id]))
		b.Extents = append(b.Extents, record.Extent{Batch: id, Offset: from, Length: len(m.batches[id]) - from})
		body = append(body, m.batches[id][from:]...)
	}
	if body == nil && r.rng.IntN(2) == 0 {
		body = r.bytes()
		b.Body = body
	}
	r.blocks[b.Header.Number] = stream.Block{Header: b.Header, Body: body}
	r.advance(b.Header)
	return b
}

// record returns a random record, and applies it to the model.
func (r *rig) record() record.Record {
	m := &r.model
	r.serial++
	switch n := r.rng.IntN(100); {
	case n < 25:
		b := record.Batch{ID: record.BatchID{Run: 7, Seq: r.serial}, Entries: r.bytes()}
		m.batches[b.ID] = b.Entries
		return b
	case n < 45:
		// It follows no trail, so a restore orders none of its batches, which are only random bytes.
		value := record.Value{Batches: r.someBatches(), Step: record.Step{After: math.MaxUint64}}
		a := record.Accept{Slot: m.last.LastSlot + 1 + r.rng.Uint64N(4), Ballot: m.voter.Promised, Value: value}
		m.accepts[a.Slot] = a
		return a
	case n < 60:
		ids := slices.DeleteFunc(r.someBatches(), m.needs)
		for _, id := range ids {
			delete(m.batches, id)
		}
		return record.Release{IDs: ids}
	case n < 66:
		m.voter.Promised.Round = r.serial
		return m.voter
	case n == 99 && r.rebases:
		h := stream.Header{Number: m.last.Number + 5, FirstIndex: m.last.NextIndex() + 9, LastSlot: m.last.LastSlot + 2}
		m.checkpoint = record.Rebase{Header: h, Table: r.bytes()}
		r.advance(h)
		return m.checkpoint
	}
	return r.block()
}

// write appends a few random records, and at times adds a checkpoint among them.
func (r *rig) write() error {
	var records []record.Record
	for range 1 + r.rng.IntN(8) {
		records = append(records, r.record())
		r.possible = append(r.possible, r.model.clone())
	}
	if err := r.log.Append(records); err != nil {
		return err
	}
	among := pick(r, r.possible...).last
	r.possible = []model{r.model.clone()}
	if r.rng.IntN(5) > 0 || r.fewCheckpoints {
		return nil
	}
	return r.checkpointAt(among)
}

func (r *rig) checkpointAt(h stream.Header) error {
	if h.Number <= r.model.checkpoint.Header.Number {
		return nil
	}
	table := r.bytes()
	r.model.checkpoint = record.Rebase{Header: h, Table: table}
	r.possible = append(r.possible, r.model.clone())
	err := r.log.AddCheckpoint(record.Checkpoint{Header: h, Table: func() []byte { return table }})
	if err == nil {
		r.possible = []model{r.model.clone()}
	}
	return err
}

func (r *rig) fill(appends int) {
	r.t.Helper()
	for range appends {
		r.must(r.write())
	}
}

// checkBlocks reads all blocks and indexes, and returns the damaged blocks.
func (r *rig) checkBlocks() (damaged []uint64) {
	r.t.Helper()
	first, oldest := r.log.First(), r.log.Oldest()
	if first.Number > oldest.Number {
		r.t.Fatalf("the first block %+v is after the oldest %+v", first, oldest)
	}
	for n := first.Number; n <= r.log.Last().Number; n++ {
		got, err := r.log.ReadBlock(n)
		if damage, ok := errors.AsType[*store.DamageError](err); ok && damage.Block == n {
			damaged = append(damaged, n)
			continue
		}
		if want := r.blocks[n]; err != nil || got.Header != want.Header || !bytes.Equal(got.Body, want.Body) {
			r.t.Fatalf("block %d is %+v, %v; want %+v", n, got, err, want)
		}
		for index := got.FirstIndex; index < got.NextIndex(); index++ {
			found, err := r.log.FindBlock(index)
			if n < oldest.Number != errors.Is(err, store.ErrTrimmed) || err == nil && found != n {
				r.t.Fatalf("index %d is in block %d, %v; want %d", index, found, err, n)
			}
		}
	}
	if holes := r.log.Holes(); holes.Blocks() != uint64(len(damaged)) {
		r.t.Fatalf("the blocks %v are damaged, and the holes are %+v", damaged, holes)
	}
	return damaged
}

func (r *rig) checkIntact() {
	r.t.Helper()
	if damaged := r.checkBlocks(); damaged != nil {
		r.t.Fatalf("blocks %v are damaged", damaged)
	}
}
