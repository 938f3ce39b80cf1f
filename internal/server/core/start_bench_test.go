package core_test

import (
	"fmt"
	"runtime"
	"testing"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// unsyncedFS builds a long log quickly.
type unsyncedFS struct{ vfs.OS }

type unsyncedFile struct{ vfs.File }

func (f unsyncedFS) Create(name string) (vfs.File, error) {
	file, err := f.OS.Create(name)
	return unsyncedFile{file}, err
}

func (unsyncedFS) SyncDir(string) error { return nil }
func (unsyncedFile) Sync() error        { return nil }

// growLog appends blocks, and a checkpoint after each.
func (c *cluster) growLog(config store.Config, blocks, blockBytes int) {
	log, _, err := store.Open(config)
	c.must(err)
	for range blocks {
		n := log.Last().Number + 1
		header := stream.Header{Number: n, FirstIndex: n, Count: 1, LastSlot: n}
		c.must(log.Append([]record.Record{record.Block{Header: header, Body: make([]byte, blockBytes)}}))
		c.must(log.AddCheckpoint(record.Checkpoint{Header: header, Table: func() []byte { return nil }}))
	}
	c.must(log.Close())
}

// BenchmarkStart starts a core whose log has as many files as one of some terabytes.
// Only the last segment has its full size, since a start reads no other.
func BenchmarkStart(b *testing.B) {
	for _, terabytes := range []int{0, 2, 20} {
		b.Run(fmt.Sprint(terabytes, "TB"), func(b *testing.B) {
			c, credentials := &cluster{t: b}, identitytest.New(b, 1).Core(0)
			config := store.Config{FS: unsyncedFS{}, Dir: b.TempDir(), MarkDir: b.TempDir(), SegmentBytes: 1}
			config.Identity = store.Identity{Cluster: credentials.Cluster(), Cores: 1}
			c.must(store.Format(config.FS, config.Dir, config.Identity))
			c.growLog(config, terabytes*(1_000_000_000_000/store.DefaultSegmentBytes), 500)
			config.SegmentBytes = 0
			c.growLog(config, 127, 1<<20)
			listener, err := virtual.Network(b).Listen("127.0.0.1:0")
			c.must(err)
			c.must(listener.Close())
			address := listener.Addr().String()
			var memory runtime.MemStats
			for b.Loop() {
				started, err := core.Start(b.Context(), core.Config{
					Node:  node.Config{Credentials: credentials, Listen: address},
					Cores: []string{address}, DataDir: config.Dir, MarkDir: config.MarkDir,
				})
				c.must(err)
				b.StopTimer()
				c.must(started.Close())
				runtime.GC()
				runtime.ReadMemStats(&memory)
				runtime.KeepAlive(started)
				b.StartTimer()
			}
			b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
		})
	}
}
