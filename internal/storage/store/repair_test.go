package store_test

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// files returns the names in the data folder that have a suffix, in order.
func (r *rig) files(suffix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.fs.Snapshot("/data"))), func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

// useOneSegment has the log go on in a segment that never fills.
func (r *rig) useOneSegment() {
	r.config.SegmentBytes = 1 << 20
	r.restart()
}

func (r *rig) spoilLastSegment() {
	name := slices.Max(r.files(".log"))
	r.fs.Spoil("/data/"+name, r.rng.IntN(len(r.fs.Snapshot("/data")[name])))
}

func (r *rig) repairAll() (repaired int) {
	r.t.Helper()
	damaged := r.checkBlocks()
	for _, n := range damaged {
		r.must(r.log.Fill(r.blocks[n]))
	}
	return len(damaged)
}

// checkSound makes a backup, and restarts. Neither may lack anything.
func (r *rig) checkSound() {
	r.t.Helper()
	before := r.model
	r.must(r.log.SetBootstrap(epoch70))
	report, err := restoretest.Backup(r.fs, "/data", "/backup")
	if err != nil || report.Last != before.last {
		r.t.Fatalf("the backup ends at %+v, and the log at %+v: %v", report.Last, before.last, err)
	}
	r.fs.Kill()
	if state := r.open(); !before.matches(state) || !state.Recovered {
		r.t.Fatalf("a start found %+v, want %+v: %v", state, before, r.log.Damage())
	}
	r.checkIntact()
}

func TestRepairInTheLastSegmentLasts(t *testing.T) {
	eachSeed(t, 100, func(r *rig) {
		r.useOneSegment()
		r.fill(10)
		for r.spoilLastSegment(); r.repairAll() == 0; {
			r.spoilLastSegment()
		}
		r.fill(3)
		r.checkSound()
	})
}

func TestDamageBetweenTheBlocksOfTheLastSegmentIsMended(t *testing.T) {
	eachSeed(t, 100, func(r *rig) {
		r.useOneSegment()
		r.fill(10)
		for _, want := range []bool{false, true} {
			if want {
				r.spoilLastSegment()
			}
			if damaged, err := r.log.MendTail(func() error { return nil }); damaged != want || err != nil {
				r.t.Fatalf("damaged is %v, want %v: %v", damaged, want, err)
			}
		}
		r.repairAll()
		r.checkSound()
	})
}

// appendBlock appends a block that has a text as its body.
func (r *rig) appendBlock(text string, at stream.Time) stream.Block {
	last := r.log.Last()
	b := stream.Block{Header: stream.Header{Number: last.Number + 1, FirstIndex: last.NextIndex(), Count: 1, LastSlot: last.LastSlot + 1, Time: at}, Body: []byte(text)}
	r.must(r.log.Append([]record.Record{record.Block{Header: b.Header, Body: b.Body}}))
	r.blocks[b.Number] = b
	r.advance(b.Header)
	return b
}

// spoilBlock changes the byte that lies so far after the start of a text.
func (r *rig) spoilBlock(text string, after int) {
	for name, data := range r.fs.Snapshot(r.config.Dir) {
		if at := bytes.Index(data, []byte(text)); at >= 0 && strings.HasSuffix(name, ".log") {
			r.fs.Spoil(r.config.Dir+"/"+name, at+after)
		}
	}
}

func TestPatchOfAnUndoneBlockIsNeverServed(t *testing.T) {
	const inBody, inHeader = 0, len("new command") + 13
	for _, way := range []string{"start", "restore", "left by an earlier version"} {
		t.Run(way, func(t *testing.T) {
			r := newFoundedRig(t)
			r.useOneSegment()
			r.appendBlock("kept", 1)
			old := r.fs.Snapshot("/data")
			undone := r.appendBlock("undone command", 2)
			r.spoilBlock("undone command", inBody)
			r.repairAll()
			name := r.files(".fill")[0]
			old[name] = r.fs.Snapshot("/data")[name]
			r.fs.PowerCut()
			if r.fs.Replace("/data", old); way == "restore" {
				r.config.Dir = "/restored"
				_, err := restoretest.RestoreIf(r.fs, "/data", r.config.Dir, identity, doubting(store.ErrUnproven))
				r.must(err)
			}
			r.open()
			r.appendBlock("new command", 3)
			if way == "left by an earlier version" {
				files := r.fs.Snapshot("/data")
				files[name] = old[name]
				r.fs.Replace("/data", files)
				r.spoilBlock("new command", inBody)
			} else {
				r.spoilBlock("new command", inHeader)
			}
			_, err := r.log.ReadBlock(undone.Number)
			wantError(t, err, store.ErrDamaged)
			r.repairAll()
			r.checkIntact()
		})
	}
}
