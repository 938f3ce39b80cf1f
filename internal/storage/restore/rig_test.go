package restore_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

var (
	id    = store.Identity{Cluster: "test", Cores: 3}
	owner = sequencer.HolderOf("billing")
)

// rig is a core's log in /data, with one session.
type rig struct {
	t      *testing.T
	fs     *faultfs.Memory
	log    *store.Log
	seq    *sequencer.Sequencer
	origin sequencer.Origin
	// blocks are by number, from 1.
	blocks []stream.Block
	// branch and word go into the next blocks.
	branch uint64
	word   string
	// round is that of the next accepts' ballot, less one.
	round uint64
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, fs: faultfs.NewMemory(rand.New(rand.NewPCG(1, 2))), blocks: make([]stream.Block, 1), word: "command"}
	r.must(store.Format(r.fs, "/data", id))
	r.start()
	r.must(r.log.SetBootstrap(record.Bootstrap{Stage: record.Founded, Epoch: stream.Epoch{Number: 70, FirstIndex: 1}}))
	opened := r.decide(sequencer.EncodeBatch([]sequencer.Submitted{opening("outbox")}, 0), true)[0]
	r.origin = sequencer.Origin{Client: opened.Client, Name: "billing", From: owner, Turn: opened.Turn}
	return r
}

func opening(name string) sequencer.Submitted {
	return sequencer.Submitted{Opening: &sequencer.Opening{Request: 1, Owner: owner, Name: name}}
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) open(dir string) (*store.Log, record.State) {
	r.t.Helper()
	log, state, err := store.Open(store.Config{FS: r.fs, Dir: dir, MarkDir: "/marks", Identity: id, SegmentBytes: 1024})
	r.must(err)
	return log, state
}

func (r *rig) start() {
	log, state := r.open("/data")
	r.must(log.NoteReach())
	seq, err := sequencer.Replay(sequencer.DefaultLimits, state, log.ReadBlock)
	r.must(err)
	r.log, r.seq, r.blocks = log, seq, r.blocks[:log.Last().Number+1]
}

// putBack goes on from an old copy of the disk, with other commands.
func (r *rig) putBack(old faultfs.Snapshot, branch uint64) {
	r.must(r.log.Close())
	r.fs.Replace("/data", old)
	r.start()
	r.branch, r.word = branch, "another"
}

// decide makes a block of one batch, a minute after the last. Unless it is to be stored, the disk has only its accept.
func (r *rig) decide(entries []byte, stored bool) []sequencer.Outcome {
	slot := r.seq.Last().LastSlot + 1
	batch := record.Batch{ID: record.BatchID{Run: record.Run(r.word[0]), Seq: slot}, Entries: entries}
	value := record.Value{
		Batches: []record.BatchID{batch.ID}, Seal: true, Branch: r.branch,
		Time: stream.Time(0).Add(time.Duration(slot) * time.Minute),
		Step: record.Step{After: max(r.seq.LeaseClock().Trail, 1), Micros: 1},
	}
	outcomes := r.seq.Apply(batch, nil)
	r.seq.Advance(value)
	cut, block := r.seq.Seal(slot)
	r.blocks = append(r.blocks, cut.Block())
	records := []record.Record{batch, record.Accept{Slot: slot, Ballot: record.Ballot{Round: 1 + r.round}, Value: value}}
	if stored {
		records = append(records, block, record.Release{IDs: value.Batches})
	}
	r.must(r.log.Append(records))
	return outcomes
}

// batch has three commands. Another session opens after the first.
func (r *rig) batch() []byte {
	var entries []sequencer.Submitted
	for i := range uint64(3) {
		n := r.seq.LastIndex() + 1 + i
		entries = append(entries, sequencer.Submitted{
			Origin: &r.origin, Seq: n, Key: fmt.Append(nil, "key ", n), Data: fmt.Appendf(nil, "<%s %d>", r.word, n),
		})
	}
	return sequencer.EncodeBatch(slices.Insert(entries, 1, opening(fmt.Sprint("after ", entries[0].Seq))), 0)
}

func (r *rig) grow(blocks int) {
	for range blocks {
		r.decide(r.batch(), true)
	}
}

func (r *rig) checkpoint() {
	r.must(r.log.AddCheckpoint(record.Checkpoint{Header: r.seq.Last(), Table: r.seq.Table}))
}

func (r *rig) move(metaChange metadata.Change) {
	var proposer metadata.Proposer
	r.must(proposer.Propose(r.seq.Last().Number, metaChange, r.must))
	r.decide(proposer.Take(r.seq.MetaTable()), true)
	proposer.Settle(r.seq.MetaTable(), false)
}

// publish makes a snapshot of the last command count.
func (r *rig) publish() stream.Snapshot {
	s, err := r.log.WriteSnapshot(r.seq.LastIndex(), strings.NewReader("state"),
		func(int64) int64 { return 0 }, func(stream.Snapshot) error { return nil })
	r.must(err)
	r.move(metadata.Publish{Snapshot: metadata.Snapshot{Snapshot: s}, Kept: true})
	return s
}

func (r *rig) trim(before uint64) {
	r.move(metadata.Trim{Before: before, PastSnapshot: true})
	r.checkpoint()
	r.must(r.log.Trim(before))
}

func (r *rig) backUp(to string) {
	r.t.Helper()
	_, err := restoretest.Backup(r.fs, "/data", to)
	r.must(err)
}

// files returns the paths in a folder that have some text, in order.
func (r *rig) files(dir, text string) (paths []string) {
	for _, name := range slices.Sorted(maps.Keys(r.fs.Snapshot(dir))) {
		if strings.Contains(name, text) {
			paths = append(paths, dir+"/"+name)
		}
	}
	return paths
}

func (r *rig) restore(until restore.Until, consent restore.Consent, from ...string) (store.Report, error) {
	r.fs.Replace("/restored", nil)
	job := restore.Restore{Cluster: id.Cluster, Until: until, FS: r.fs, Dir: "/restored", ID: id, Consent: consent}
	return restoretest.Run(job, from...)
}

// restores requires a log with the rig's commands from first to last, and the sessions as they were then.
func (r *rig) restores(first, last uint64, until restore.Until, from ...string) store.Report {
	r.t.Helper()
	report, err := r.restore(until, restore.Refuse, from...)
	r.must(err)
	log, state := r.open("/restored")
	defer func() { r.must(log.Close()) }()
	if report.Oldest.FirstIndex != first || state.Last.NextIndex() != last+1 || !state.Voter.Whole {
		r.t.Fatalf("want the commands %d to %d, and got %+v", first, last, report)
	}
	for n := log.First().Number; n <= state.Last.Number; n++ {
		got, err := log.ReadBlock(n)
		r.must(err)
		want := r.blocks[n]
		if want.NextIndex() > last+1 {
			want.Count, want.LastClient, want.Body = got.Count, got.LastClient, want.Body[:len(got.Body)]
		}
		if got.Header != want.Header || !bytes.Equal(got.Body, want.Body) || !got.WellFormed() {
			r.t.Fatalf("got the block %+v, want %+v", got.Header, want.Header)
		}
	}
	seq, err := sequencer.Replay(sequencer.DefaultLimits, state, log.ReadBlock)
	r.must(err)
	sessions := seq.Sessions(owner)
	own := slices.IndexFunc(sessions, func(s sequencer.Session) bool { return s.Name == "outbox" })
	if sessions[own].LastSeq != last || len(sessions) != 1+int(last+1)/3 {
		r.t.Fatalf("after the command %d, the sessions are %+v", last, sessions)
	}
	return report
}
