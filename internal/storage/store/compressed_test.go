package store_test

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/rigs/dispatch"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

// compressedBatch returns a batch in runs of some size, at any levels.
func (r *rig) compressedBatch(entries []byte, runBytes int) record.Batch {
	r.serial++
	b := record.Batch{ID: record.BatchID{Run: 7, Seq: r.serial}, Entries: entries}
	var p compress.Compressor
	for run := range slices.Chunk(entries, runBytes) {
		b.Compressed = p.Append(b.Compressed, run, pick(r, compress.Light, compress.Tight))
	}
	return b
}

// appendExtents stores a batch, and a block of the stretches between each two of some places in it.
func (r *rig) appendExtents(b record.Batch, places ...int) {
	last := r.log.Last()
	block := record.Block{Header: stream.Header{Number: last.Number + 1, FirstIndex: last.NextIndex(), Count: 1}}
	var body []byte
	for pair := range slices.Chunk(places, 2) {
		block.Extents = append(block.Extents, record.Extent{Batch: b.ID, Offset: pair[0], Length: pair[1] - pair[0]})
		body = append(body, b.Entries[pair[0]:pair[1]]...)
	}
	r.blocks[block.Header.Number] = stream.Block{Header: block.Header, Body: body}
	r.must(r.log.Append([]record.Record{b, block, record.Release{IDs: []record.BatchID{b.ID}}}))
}

func TestAnyExtentsOfACompressedBatchAreReadBack(t *testing.T) {
	r, text := newRig(t, 1), dispatch.Text(4000)
	for range 100 {
		step := pick(r, 1, 500) // which meets the ends of runs
		places := r.rng.Perm(len(text)/step + 1)[:2+2*r.rng.IntN(4)]
		for i := range places {
			places[i] *= step
		}
		slices.Sort(places)
		r.appendExtents(r.compressedBatch(text, pick(r, 500, 1000, 1700, 4000)), places...)
	}
	r.fs.PowerCut()
	r.open()
	r.checkIntact()
	for number, want := range r.blocks {
		block, err := r.log.ReadBlock(number)
		r.must(err)
		for _, run := range block.Runs {
			if got, _ := compress.Decompress(nil, run.Row, len(text)); !bytes.Equal(got, want.Body[run.From:run.To]) {
				t.Fatalf("block %d has a run that is not its bytes %d to %d", number, run.From, run.To)
			}
		}
	}
}

func TestAVoteKeepsItsBatchCompressedThroughRestarts(t *testing.T) {
	r := newRig(t, 1)
	b := r.compressedBatch(dispatch.Text(4000), 1500)
	r.must(r.log.Append([]record.Record{b, record.Accept{Slot: 1, Value: record.Value{Batches: []record.BatchID{b.ID}}}}))
	for range 2 {
		r.fs.PowerCut()
		got := r.open().Batches
		if len(got) != 1 || !bytes.Equal(got[0].Entries, b.Entries) || !bytes.Equal(got[0].Compressed, b.Compressed) {
			t.Fatalf("a start finds %d batches, or other bytes", len(got))
		}
	}
}

func TestABlockIsAsSmallInTheLogThatItIsCopiedTo(t *testing.T) {
	from, to, text := newRig(t, 1), newRig(t, 2), dispatch.Text(400_000)
	from.config.SegmentBytes = 1 << 20
	from.fs.PowerCut()
	from.open()
	from.appendExtents(from.compressedBatch(text, 20_000), 0, len(text))
	block, err := from.log.ReadBlock(1)
	from.must(err)
	to.blocks = from.blocks
	to.must(to.log.Append([]record.Record{record.Block{Header: block.Header, Body: block.Body, Runs: block.Runs}}))
	for _, r := range []*rig{from, to} {
		r.checkIntact()
		if used, _, _ := r.log.Space(); used > int64(len(text)/2) {
			t.Errorf("%d bytes take %d", len(text), used)
		}
	}
}

func TestDamageToCompressedBytesNeverYieldsOtherCommands(t *testing.T) {
	r, text := newRig(t, 1), dispatch.Text(3000)
	b := r.compressedBatch(text, 1000)
	r.appendExtents(b, 0, len(text))
	noticed := 0
	for name, content := range r.fs.Snapshot("/data") {
		start := bytes.Index(content, b.Compressed)
		if start < 0 || !strings.HasSuffix(name, ".log") {
			continue
		}
		file, err := r.fs.Open("/data/" + name)
		r.must(err)
		for at := start; at < start+len(b.Compressed); at++ {
			r.must(file.WriteAt(int64(at), []byte{content[at] ^ 4}))
			block, err := r.log.ReadBlock(1)
			if errors.Is(err, store.ErrDamaged) {
				noticed++
			} else if err != nil || !bytes.Equal(block.Body, text) {
				t.Fatalf("damage at byte %d gives other commands, or %v", at-start, err)
			}
			r.must(file.WriteAt(int64(at), content[at:at+1]))
		}
	}
	if noticed < len(b.Compressed)*9/10 {
		t.Errorf("damage was noticed at only %d of %d bytes", noticed, len(b.Compressed))
	}
}

// spoilCompressed damages a batch where it lies in the last segment.
func (r *rig) spoilCompressed(b record.Batch) {
	name := slices.Max(r.files(".log"))
	r.fs.Spoil("/data/"+name, bytes.Index(r.fs.Snapshot("/data")[name], b.Compressed))
}

func TestDamageToAFrameSparesItsOtherCompressedBlocks(t *testing.T) {
	r := newRig(t, 1)
	r.useOneSegment()
	var records []record.Record
	for number := uint64(1); number <= 3; number++ {
		b := r.compressedBatch(dispatch.Text(1000*int(number)), 4000)
		header := stream.Header{Number: number, FirstIndex: number, Count: 1}
		extents := []record.Extent{{Batch: b.ID, Length: len(b.Entries)}}
		records = append(records, b, record.Block{Header: header, Extents: extents})
		r.blocks[number] = stream.Block{Header: header, Body: b.Entries}
	}
	r.must(r.log.Append(records))
	r.appendExtents(r.compressedBatch(dispatch.Text(500), 500), 0, 500)
	r.must(r.checkpointAt(r.log.Last())) // A start would else go back to before the damage.
	r.fs.PowerCut()
	r.spoilCompressed(records[2].(record.Batch))
	r.open()
	r.checkReadable([]uint64{1, 3, 4})
}

func TestAStartOnADamagedSegmentDecompressesOnlyTheBatchesOfItsVotes(t *testing.T) {
	const batches = 200
	r, zeros := newRig(t, 1), make([]byte, 1<<20)
	r.useOneSegment()
	first := r.compressedBatch(dispatch.Text(1000), 1000)
	r.appendExtents(first, 0, 1000)
	for range batches {
		r.appendExtents(r.compressedBatch(zeros, len(zeros)), 0, 1)
	}
	b := r.compressedBatch(zeros, len(zeros))
	r.must(r.log.Append([]record.Record{b, record.Accept{Slot: 1, Value: record.Value{Batches: []record.BatchID{b.ID}}}}))
	r.fs.PowerCut()
	r.spoilCompressed(first)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	got := r.open().Batches
	runtime.ReadMemStats(&after)
	if len(got) != 1 || !bytes.Equal(got[0].Entries, b.Entries) || !bytes.Equal(got[0].Compressed, b.Compressed) {
		t.Errorf("the start finds %d batches, or other bytes", len(got))
	}
	if mib := (after.TotalAlloc - before.TotalAlloc) >> 20; mib > batches/4 {
		t.Errorf("the start took %d MiB", mib)
	}
}
