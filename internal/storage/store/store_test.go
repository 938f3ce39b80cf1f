package store_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func wantError(t testing.TB, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got error %v, want %v", got, want)
	}
}

func openError(c store.Config) error {
	log, _, err := store.Open(c)
	if err != nil {
		return err
	}
	return log.Close()
}

// newDiskRig returns a rig on the real file system.
func newDiskRig(t testing.TB) *rig {
	t.Helper()
	r := newRig(t, 1)
	r.config.Dir, r.config.MarkDir = filepath.Join(t.TempDir(), "a", "b"), t.TempDir()
	r.config.FS = vfs.OS{}
	r.must(store.Format(r.config.FS, r.config.Dir, identity))
	r.open()
	t.Cleanup(func() { r.must(r.log.Close()) })
	return r
}

func TestEmptyFolderFoundsNothing(t *testing.T) {
	r := newRig(t, 1)
	r.config.Dir = "/empty"
	for range 2 {
		if state := r.open(); state.Recovered || state.Voter.Whole || r.log.Epoch() != (stream.Epoch{}) {
			t.Fatalf("got %+v in epoch %+v", state, r.log.Epoch())
		}
		r.must(r.log.Close())
	}
	r.open()
	epoch := stream.Epoch{Number: 3, FirstIndex: 9}
	r.must(r.log.SetBootstrap(record.Bootstrap{Stage: record.Founded, Epoch: epoch}))
	r.fs.PowerCut()
	if r.open(); r.log.Epoch() != epoch {
		t.Fatalf("the epoch is %+v", r.log.Epoch())
	}
}

func TestWrongFoldersAreRefused(t *testing.T) {
	disk := newDiskRig(t)
	wantError(t, openError(disk.config), store.ErrInUse)

	r := newRig(t, 1)
	r.must(r.log.Close())
	wantError(t, store.Format(r.fs, "/data", identity), store.ErrNotEmpty)
	for _, other := range []store.Identity{{Cluster: "other", Core: 1, Cores: 3}, {Cluster: "test", Core: 2, Cores: 3}} {
		c := r.config
		c.Identity = other
		wantError(t, openError(c), store.ErrIdentity)
	}
	files := r.fs.Snapshot("/data")
	half := files["meta"][:len(files["meta"])/2]
	half[len("tidewater log")] = byte(stream.Latest + 1)
	r.fs.Replace("/data", files)
	r.must(openError(r.config)) // The second copy is good.

	binary.LittleEndian.PutUint32(half[len(half)-4:], crc32.Checksum(half[:len(half)-4], crc32.MakeTable(crc32.Castagnoli)))
	r.fs.Replace("/data", files)
	wantError(t, openError(r.config), store.ErrVersion)

	delete(files, "meta")
	r.fs.Replace("/data", files)
	wantError(t, openError(r.config), store.ErrNotEmpty)
}

func TestRetention(t *testing.T) {
	r := newRig(t, 1)
	start := time.Unix(1e9, 0)
	var lastOfHour []uint64
	for hour := range 4 {
		r.fs.SetTime(start.Add(time.Duration(hour) * time.Hour))
		r.fill(200)
		lastOfHour = append(lastOfHour, r.log.Last().Number)
	}
	all, _, _ := r.log.Space()
	now := start.Add(3 * time.Hour)
	r.retain(store.Retention{}, now)
	r.retain(store.Retention{Bytes: all, Age: 4 * time.Hour}, now)
	if oldest := r.log.Oldest(); oldest.Number != 1 {
		t.Fatalf("trimmed up to %+v within the limits", oldest)
	}
	r.retain(store.Retention{Age: 90 * time.Minute}, now)
	if oldest := r.log.Oldest(); oldest.Number <= lastOfHour[0] || oldest.FirstIndex > r.blocks[lastOfHour[1]].NextIndex() {
		t.Fatalf("the oldest block is %+v, and the hours end at %v", oldest, lastOfHour)
	}
	r.retain(store.Retention{Bytes: all / 8}, now)
	if used, _, _ := r.log.Space(); used < all/8 || used > all/4 {
		t.Fatalf("%d of %d bytes are left, want an eighth", used, all)
	}
	r.checkIntact()
	_, err := r.log.ReadBlock(r.log.First().Number - 1)
	wantError(t, err, store.ErrTrimmed)
	_, err = r.log.FindBlock(r.log.Last().NextIndex())
	wantError(t, err, store.ErrNotYet)
}

// listCounter counts how often a folder is listed.
type listCounter struct {
	vfs.FS
	lists int
}

func (c *listCounter) List(dir string) ([]vfs.Entry, error) {
	c.lists++
	return c.FS.List(dir)
}

func TestRetentionByAgeListsTheFolderOncePerSegment(t *testing.T) {
	r := newRig(t, 1)
	counter := &listCounter{FS: r.fs}
	r.must(r.log.Close())
	r.config.FS = counter
	r.open()
	start, day := time.Unix(1e9, 0), store.Retention{Age: 24 * time.Hour}
	for range 2 {
		r.fs.SetTime(start)
		before := r.log.Last().Number
		r.fill(200)
		counter.lists = 0
		for hour := range 24 {
			r.retain(day, start.Add(time.Duration(hour)*time.Hour))
		}
		if oldest := r.log.Oldest().Number; counter.lists > 2 || oldest > before+1 {
			t.Fatalf("within a day: %d listings, and blocks are left from %d, where they began after %d", counter.lists, oldest, before)
		}
		start = start.Add(25 * time.Hour)
		r.retain(day, start)
		if oldest := r.log.Oldest().Number; oldest <= before+1 {
			t.Fatalf("after a day, blocks are left from %d, where they began after %d", oldest, before)
		}
	}
}

func TestReadersAndBackupsBesideTheWriter(t *testing.T) {
	r := newDiskRig(t)
	r.must(r.log.SetBootstrap(epoch70))
	r.fill(30)
	done := make(chan struct{})
	var wg sync.WaitGroup
	repeat := func(step func() error) {
		wg.Go(func() {
			for {
				if err := step(); err != nil && !errors.Is(err, store.ErrTrimmed) {
					t.Error(err)
				}
				select {
				case <-done:
					return
				case <-time.After(time.Millisecond):
				}
			}
		})
	}
	repeat(func() error { _, err := r.log.ReadBlock(r.log.Last().Number); return err })
	repeat(func() error { _, err := r.log.ReadBlock(r.log.First().Number); return err })
	repeat(func() error { return r.log.Trim(r.log.Last().FirstIndex / 2) })
	repeat(func() error {
		before := r.log.Last()
		report, err := restoretest.Backup(vfs.OS{}, r.config.Dir, t.TempDir())
		if err == nil && report.Last.Number < before.Number {
			t.Errorf("a backup ends at %+v, before %+v", report.Last, before)
		}
		return err
	})
	r.fill(200)
	close(done)
	wg.Wait()
	r.checkIntact()
}

func TestScatteredBlock(t *testing.T) {
	r := newDiskRig(t)
	batch := record.Batch{Entries: bytes.Repeat([]byte("ab"), 3000)}
	block := record.Block{Header: stream.Header{Number: 1, FirstIndex: 1}}
	for i := range 3000 {
		block.Extents = append(block.Extents, record.Extent{Offset: 2 * i, Length: 1})
	}
	r.blocks[1] = stream.Block{Header: block.Header, Body: bytes.Repeat([]byte("a"), 3000)}
	r.must(r.log.Append([]record.Record{batch, block}))
	r.checkIntact()
}

// retain deletes all that a retention has passed.
func (r *rig) retain(limits store.Retention, now time.Time) {
	r.t.Helper()
	r.must(r.log.EndStaleSegment(limits.Age, now))
	before, err := r.log.Passed(limits, now)
	r.must(err)
	r.must(r.log.Expire(before))
}
