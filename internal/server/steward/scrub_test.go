package steward

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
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

func TestDamageThatNobodyReadsIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		dir := t.TempDir()
		disk := &faultfs.Worn{FS: vfs.OS{}}
		log, _, err := store.Open(store.Config{FS: disk, Dir: dir, MarkDir: t.TempDir(), Identity: store.Identity{Cores: 1}})
		must(err)
		defer func() { must(log.Close()) }()
		block := func(n uint64) stream.Block {
			return stream.Block{Header: stream.Header{Number: n, FirstIndex: 1}, Body: fmt.Appendf(nil, "body %d", n)}
		}
		for n := uint64(1); n <= 9; n++ {
			must(log.Append([]record.Record{record.Block{Header: block(n).Header, Body: block(n).Body}}))
		}
		s := &Steward{Config: Config{Tasks: task.System, Log: log, Logger: slog.New(slog.DiscardHandler)}}
		go s.scrubLog(t.Context())
		synctest.Wait()

		spoiled := []uint64{1, 5, 9}
		segments, err := filepath.Glob(filepath.Join(dir, "*.log"))
		must(err)
		content, err := os.ReadFile(segments[0])
		must(err)
		disk.Rot(segments[0], int64(bytes.Index(content, block(9).Body))) // the page cache hides this one
		for _, n := range spoiled[:2] {
			content = bytes.Replace(content, block(n).Body, []byte("rotten"), 1)
		}
		must(os.WriteFile(segments[0], content, 0o600))

		time.Sleep(scrubEvery + time.Minute)
		if found := len(log.Holes()); found != len(spoiled) {
			t.Fatalf("found %d damaged blocks, want %d", found, len(spoiled))
		}
		for _, n := range spoiled {
			must(log.Fill(block(n)))
			if got, err := log.ReadBlock(n); err != nil || !bytes.Equal(got.Body, block(n).Body) {
				t.Errorf("block %d is %q, %v", n, got.Body, err)
			}
		}
	})
}
