package steward

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/base/task"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// slowReads takes a time for each read, and adds those up.
type slowReads struct {
	vfs.FS
	each, total time.Duration
}

type slowFile struct {
	vfs.File
	disk *slowReads
}

func (d *slowReads) Open(name string) (vfs.File, error) {
	file, err := d.FS.Open(name)
	return slowFile{file, d}, err
}

func (f slowFile) ReadAt(p []byte, offset int64) (int, error) {
	time.Sleep(f.disk.each)
	f.disk.total += f.disk.each
	return f.File.ReadAt(p, offset)
}

func TestScrubReadsALongLogWithinADay(t *testing.T) {
	for _, c := range []struct {
		each     time.Duration
		maxShare float64
	}{{time.Millisecond, 0.011}, {200 * time.Millisecond, 0.2}} {
		synctest.Test(t, func(t *testing.T) {
			disk := &slowReads{FS: faultfs.NewMemory(rand.New(rand.NewPCG(1, 1)))}
			log, _, err := store.Open(store.Config{FS: disk, Dir: "/data", MarkDir: "/mark", Identity: store.Identity{Cores: 1}})
			if err != nil {
				t.Fatal(err)
			}
			var blocks []record.Record
			for n := range uint64(10000) {
				blocks = append(blocks, record.Block{Header: stream.Header{Number: n + 1, FirstIndex: 1}, Body: []byte("body")})
			}
			if err := log.Append(blocks); err != nil {
				t.Fatal(err)
			}
			disk.each = c.each
			began := time.Now()
			s := &Steward{Config: Config{Tasks: task.System, Log: log, Logger: slog.New(slog.DiscardHandler)}}
			s.scrubOnce(t.Context())
			if took := time.Since(began); took > scrubEvery*101/100 || float64(disk.total) > c.maxShare*float64(took) {
				t.Errorf("a pass that read for %v took %v", disk.total, took)
			}
		})
	}
}
