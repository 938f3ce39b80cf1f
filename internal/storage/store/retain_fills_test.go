package store_test

// The leader measures a retention for all cores, and its log may lie in fills.

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func (r *rig) fillEachBlock() {
	for n := r.log.First().Number; n <= r.log.Last().Number; n++ {
		r.must(r.log.Fill(r.blocks[n]))
	}
}

func TestRetentionBySizeCountsFills(t *testing.T) {
	for name, lose := range map[string]func(r *rig){
		"a refill": func(r *rig) {
			r.fewCheckpoints = true
			r.fill(800)
			r.checkpoint()
			r.must(r.log.Trim(r.log.Last().FirstIndex / 3))
			base, err := r.log.CheckpointFrom(1)
			r.must(err)
			r.config.Dir, r.config.MarkDir = "/refilled", "/other-mark"
			r.open()
			r.must(r.log.Append([]record.Record{base}))
		},
		"deleted segments": func(r *rig) {
			r.fill(800)
			r.checkpoint()
			r.restart()
			segments := r.files(".log")
			for _, segment := range segments[2 : len(segments)-1] {
				r.must(r.fs.Remove("/data/" + segment))
			}
			r.restart()
		},
	} {
		r := newRig(t, 1)
		lose(r)
		r.fillEachBlock()
		all, _, _ := r.log.Space()
		r.retain(store.Retention{Bytes: all / 4}, time.Time{})
		if used, _, _ := r.log.Space(); used < all/4 || used > all/2 {
			t.Errorf("after %s, %d of %d bytes are left, want a quarter", name, used, all)
		}
		r.checkIntact()
	}
}

func TestRetentionBySizeCountsNoBlockTwice(t *testing.T) {
	r := newRig(t, 1)
	for range 400 {
		r.appendBlock(string(make([]byte, 500)), 0)
	}
	all, _, _ := r.log.Space()
	r.fillEachBlock()
	for n := uint64(1); n < r.log.Last().Number; n++ {
		r.must(r.log.Fill(r.blocks[n], r.blocks[n+1]))
	}
	before, err := r.log.Passed(store.Retention{Bytes: all / 2}, time.Time{})
	if next := r.log.Last().NextIndex(); err != nil || before < next*4/10 || before > next*6/10 {
		t.Errorf("a retention of half the log has passed %d of %d commands: %v", before, next, err)
	}
}

func TestATrimFreesFillsThatLieFarAfterTheBase(t *testing.T) {
	r := newFoundedRig(t)
	var blocks []stream.Block
	for n := uint64(1); n <= 10; n++ {
		blocks = append(blocks, stream.Block{Header: stream.Header{Number: n, FirstIndex: n, Count: 1, LastSlot: n}, Body: make([]byte, 1000)})
	}
	r.must(r.log.Append([]record.Record{record.Rebase{Header: blocks[9].Header, Table: []byte{1}, Oldest: r.log.First()}}))
	for _, block := range blocks {
		r.must(r.log.Fill(block))
	}
	r.must(r.log.Trim(9))
	if fills := r.files(".fill"); len(fills) != 2 {
		t.Errorf("two blocks are left, and the fills %v", fills)
	}
}
