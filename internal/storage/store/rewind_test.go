package store_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// extent is some bytes of a file in the data folder.
type extent struct {
	name     string
	from, to int
}

func (e extent) sameIn(before, after faultfs.Snapshot) bool {
	return len(after[e.name]) >= e.to && bytes.Equal(before[e.name][e.from:e.to], after[e.name][e.from:e.to])
}

// frameIn returns the frame that e begins in.
func (e extent) frameIn(files faultfs.Snapshot) extent {
	frame := extent{name: e.name}
	for frame.to <= e.from {
		frame.from, frame.to = frame.to, frame.to+24+int(binary.LittleEndian.Uint32(files[e.name][frame.to+12:]))
	}
	return frame
}

// tracedFS notes what is read.
type tracedFS struct {
	vfs.FS
	reads *[]extent
}

type tracedFile struct {
	vfs.File
	name  string
	reads *[]extent
}

func (f tracedFS) Open(name string) (vfs.File, error) {
	file, err := f.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return tracedFile{file, filepath.Base(name), f.reads}, nil
}

func (f tracedFile) ReadAt(b []byte, at int64) (int, error) {
	*f.reads = append(*f.reads, extent{f.name, int(at), int(at) + len(b)})
	return f.File.ReadAt(b, at)
}

// harmAnyhow stops the log, spoils its segments in a few ways, and returns the blocks that are still good: no byte of
// their entries or bodies has changed. It leaves out those that nothing tells from a torn write or a command's bytes.
func (r *rig) harmAnyhow(reads *[]extent) (good []uint64) {
	places := map[uint64][]extent{}
	for n := r.log.First().Number; n <= r.log.Last().Number; n++ {
		for range 2 { // The first may read an index too.
			*reads = nil
			_, err := r.log.ReadBlock(n)
			r.must(err)
		}
		places[n] = *reads
	}
	before, after, names := r.fs.Snapshot("/data"), r.fs.Snapshot("/data"), r.files(".log")
	for range 1 + r.rng.IntN(5) {
		name := names[max(r.rng.IntN(len(names)), len(names)-1-r.rng.IntN(4))]
		data := after[name]
		if len(data) == 0 {
			continue
		}
		switch at := r.rng.IntN(len(data)) >> (4 * r.rng.IntN(2)); r.rng.IntN(8) { // Half are near the opening.
		case 0:
			delete(after, name)
		case 1:
			after[name] = data[:at]
		case 2, 3:
			clear(data[at:min(at+r.rng.IntN(512), len(data))])
		default:
			data[at] ^= 1 << r.rng.IntN(8)
		}
	}
	marked := r.rng.IntN(2) == 0
	if r.fs.Kill(); !marked {
		r.fs.PowerCut()
	}
	r.fs.Replace("/data", after)

	known := false
	for n := r.log.Last().Number; places[n] != nil; n-- {
		entry := places[n][0]
		frame := entry.frameIn(before)
		salted := extent{entry.name, entry.from - 9, entry.to}.sameIn(before, after)
		headed := extent{entry.name, frame.from, frame.from + 24}.sameIn(before, after)
		followed := extent{entry.name, frame.to, frame.to + 24}.sameIn(before, after)
		known = known || frame.sameIn(before, after) || slices.Max(append(r.files(".log"), "")) > entry.name ||
			(salted && (followed || (headed && marked && entry.name == slices.Max(names))))
		if known && !slices.ContainsFunc(places[n], func(e extent) bool { return !e.sameIn(before, after) }) {
			good = append(good, n)
		}
	}
	return good
}

// checkReadable checks that the log serves some blocks.
func (r *rig) checkReadable(numbers []uint64) {
	r.t.Helper()
	damaged := r.checkBlocks()
	for _, n := range numbers {
		if n > r.log.Last().Number || slices.Contains(damaged, n) {
			r.t.Fatalf("the good block %d is gone: the log ends at %d, and lacks %v", n, r.log.Last().Number, damaged)
		}
	}
}

func TestAStartGivesUpNoGoodBlock(t *testing.T) {
	long.Test(t)
	eachSeed(t, 1500, func(r *rig) {
		reads := new([]extent)
		r.config.FS = tracedFS{r.fs, reads}
		r.config.SegmentBytes = 1 << (10 + r.rng.IntN(5))
		for range 1 + r.rng.IntN(3) {
			r.restart()
			r.fill(r.rng.IntN(20))
		}
		r.must(r.log.Trim(r.rng.Uint64N(r.log.Last().NextIndex()) / 2))
		r.restart()
		r.fill(r.rng.IntN(10))
		end := r.log.Last()
		good := r.harmAnyhow(reads)

		// Starts die, and peers fill some of what follows Last.
		for range 3 {
			r.dieSoon(20)
			_, _, _ = store.Open(r.config)
			r.fs.SetHook(nil)
			r.fs.Kill()
			r.open()
			r.dieSoon(40)
			for n := r.log.Last().Number + 1; n <= end.Number && r.rng.IntN(3) > 0; n++ {
				if r.log.Append([]record.Record{record.Block{Header: r.blocks[n].Header, Body: r.blocks[n].Body}}) != nil {
					break
				}
			}
			r.fs.SetHook(nil)
			r.fs.PowerCut()
		}

		// No peer has the rest, and one sends a checkpoint.
		if r.open().Last != end {
			r.must(r.log.Append([]record.Record{record.Rebase{Header: end, Oldest: r.log.First()}}))
		}
		r.checkReadable(good)
		r.repairAll()
		r.fs.PowerCut()
		r.open()
		r.checkReadable(good)
		r.checkIntact()
	})
}

func pick[T any](r *rig, from ...T) T { return from[r.rng.IntN(len(from))] }

// rewound returns a log whose start has met a hole, and the header before that hole.
func rewound(r *rig) (good stream.Header) {
	r.config.SegmentBytes = 1 << (10 + r.rng.IntN(5))
	r.restart()
	r.fill(10)
	good = r.appendBlock("good", 0).Header
	r.appendBlock("the hole", 0)
	r.appendBlock("kept", 0)
	r.fewCheckpoints = true
	r.fill(20)
	r.fewCheckpoints = false
	r.spoilBlock("the hole", 0)
	r.fs.Kill()
	if state := r.open(); state.Last != good || state.Checkpoint.Number > good.Number || state.Voter.Whole {
		r.t.Fatalf("a start found %+v, want a log that is not whole up to %+v", state, good)
	}
	_, err := r.log.ReadBlock(good.Number + 2)
	wantError(r.t, err, store.ErrNotYet)
	return good
}

func TestALogThatIsRewoundKeepsItsVotesAndStoresOnlyTheHoleAgain(t *testing.T) {
	eachSeed(t, 100, func(r *rig) {
		rewound(r)
		r.model.voter.Whole = true
		r.must(r.log.Append([]record.Record{r.model.voter, record.Recovered(true)}))
		r.possible = []model{r.model.clone()}
		for range 10 {
			r.dieSoon(60)
			for r.write() == nil {
			}
			if state := r.restart(); !state.Recovered {
				r.t.Fatalf("a start found %+v: %v", state, r.log.Damage())
			}
			r.checkIntact()
		}
		if fills := r.files(".fill"); len(fills) != 1 {
			r.t.Fatalf("one block was damaged, and the fills are %v", fills)
		}
	})
}

func TestKeptBlocksGiveWayToAnotherHistory(t *testing.T) {
	eachSeed(t, 100, func(r *rig) {
		good := rewound(r)
		for n := good.Number + 1; r.rng.IntN(3) > 0; n++ {
			r.must(r.log.Append([]record.Record{r.block()}))
		}
		last := r.log.Last()
		other := stream.Header{Number: last.Number + 1, FirstIndex: last.NextIndex(), Count: 7, LastSlot: last.LastSlot + 1}
		if r.rng.IntN(2) == 0 {
			other.Branch = last.Branch.Next(80, other)
		} else {
			other.Format, other.Restores = stream.Format5, 1
		}
		r.blocks[other.Number] = stream.Block{Header: other, Body: []byte("of another history")}
		next := pick[record.Record](r, record.Block{Header: other, Body: r.blocks[other.Number].Body}, record.Rebase{Header: other, Oldest: r.log.First()})
		r.must(r.log.Append([]record.Record{next}))
		r.repairAll()
		if r.fs.PowerCut(); len(r.files(".fill")) == 0 { // Its only copy is in the last segment.
			r.fs.Spoil("/data/"+slices.Max(r.files(".log")), 30)
			r.open()
			r.fs.Kill()
		}
		report, err := store.Verify(r.fs, "/data")
		if err := errors.Join(err, report.Err()); err != nil || report.Last != other || r.open().Last != other {
			r.t.Fatalf("the log ends at %+v, want %+v: %v", report.Last, other, err)
		}
		r.checkIntact()
	})
}

func TestAPeersBaseLeavesTheKeptBlocksToATrim(t *testing.T) {
	eachSeed(t, 20, func(r *rig) {
		good := rewound(r)
		base := r.blocks[good.Number+2].Header
		r.must(r.log.Append([]record.Record{record.Rebase{Header: base}}))
		if damaged := r.checkBlocks(); r.log.Oldest().Number != 1 || !slices.Equal(damaged, []uint64{good.Number + 1}) {
			r.t.Fatalf("the log begins at %+v, and lacks %v", r.log.Oldest(), damaged)
		}
		if end := r.log.End(); end.Number != uint64(len(r.blocks)) {
			r.t.Fatalf("it ends at %+v, and had %d blocks", end, len(r.blocks))
		}
		r.must(r.log.Trim(base.NextIndex()))
		r.checkIntact()
	})
}

func TestAPeersBasePastTheKeptBlocksSetsThemAside(t *testing.T) {
	eachSeed(t, 20, func(r *rig) {
		good := rewound(r)
		end, next := r.log.End(), good.Number+2
		base := stream.Header{Number: end.Number + 5, FirstIndex: end.NextIndex() + 5, LastSlot: end.LastSlot + 5}
		r.must(r.log.Append([]record.Record{record.Rebase{Header: base}}))
		r.must(r.log.Close())
		err := store.Export(r.fs, "/data", r.blocks[next].FirstIndex, func(_ stream.Epoch, b stream.Block) error {
			if b.Header == r.blocks[next].Header {
				next++
			}
			return nil
		})
		if next != end.Number+1 {
			r.t.Fatalf("an export gives the kept blocks before %d, of %d: %v", next, end.Number, err)
		}
	})
}

func TestADamagedOpeningHidesNoBlock(t *testing.T) {
	r := newRig(t, 1)
	r.useOneSegment()
	r.appendBlock("victim", 0)
	r.appendBlock("behind it", 0)
	r.fill(1)
	r.restart()
	indexed := slices.Max(r.files(".log"))
	r.fill(5)
	r.restart()
	r.checkIntact()
	r.spoilBlock("victim", 0)
	r.fs.Spoil("/data/"+indexed, 40)
	if names, err := r.log.CheckOpenings(func() error { return nil }); err != nil || !slices.Equal(names, []string{indexed}) {
		t.Fatalf("the damaged openings are %v, want %s: %v", names, indexed, err)
	}
	if r.log.Uncache(1); r.repairAll() != 1 {
		t.Fatal("other than the one block was repaired")
	}
	if !r.restart().Recovered {
		t.Fatalf("a start found %v", r.log.Damage())
	}
	r.checkIntact()
}

// Readers keep files open and indexes in memory, and a start has neither.
func TestAScrubMeetsTheDamageThatAStartWould(t *testing.T) {
	eachSeed(t, 200, func(r *rig) {
		r.fill(20)
		r.restart()
		r.checkIntact()
		names := r.files(".log")
		for range 10 {
			name := pick(r, names[:len(names)-1]...)
			data := r.fs.Snapshot("/data")[name]
			data[r.rng.IntN(len(data))]++
			r.must(r.fs.Remove("/data/" + name))
			file, err := r.fs.Create("/data/" + name)
			r.must(err)
			r.must(errors.Join(file.WriteAt(0, data), file.Close()))
		}
		for n := range r.log.Last().Number {
			r.log.Uncache(n + 1)
		}
		r.repairAll()
		if !r.restart().Recovered {
			r.t.Fatalf("a start found %v", r.log.Damage())
		}
		r.checkIntact()
	})
}

func TestACommandsBytesAreNotTakenForABlock(t *testing.T) {
	twin, reads := newRig(t, 1), new([]extent)
	twin.config.FS = tracedFS{twin.fs, reads}
	twin.restart()
	twin.appendBlock("real", 0)
	_, err := twin.log.ReadBlock(twin.appendBlock("", 0).Number)
	twin.must(err)
	at := (*reads)[len(*reads)-1]
	entry := twin.fs.Snapshot("/data")[at.name][at.from:at.to]

	r := newRig(t, 1)
	r.useOneSegment()
	last := r.appendBlock("real", 0).Header
	name := slices.Max(r.files(".log"))
	from := len(r.fs.Snapshot("/data")[name])
	item := append([]byte{7, 8, 0, 0, 0, 0, 0, 0, 0, 0, byte(len(entry))}, entry...)
	r.must(r.log.Append([]record.Record{record.Batch{ID: record.BatchID{Run: 1, Seq: 1}, Entries: item}}))
	end := len(r.fs.Snapshot("/data")[name])
	r.must(r.log.Append([]record.Record{r.model.voter}))
	files := r.fs.Snapshot("/data")
	for at := from; at < end-len(item); at++ {
		r.fs.Kill()
		files[name][at] = 0
		r.fs.Replace("/data", files)
		if state := r.open(); state.Last != last {
			t.Fatalf("with %d bytes of its frame zeroed, a command has become the block %+v", at-from+1, state.Last)
		}
	}
}

func TestATrimOfARewoundLogBringsNothingBack(t *testing.T) {
	r := newRig(t, 1)
	r.appendBlock("the hole", 0)
	r.appendBlock("trimmed", 0)
	last := r.appendBlock("kept", 0)
	r.must(r.log.Trim(last.FirstIndex))
	r.spoilBlock("the hole", 0)
	r.fs.Kill()
	r.open()
	r.must(r.log.Trim(last.NextIndex()))
	if oldest := r.log.Oldest(); oldest.Number != last.Number {
		t.Fatalf("the oldest block was %d, and is %+v", last.Number, oldest)
	}
}
