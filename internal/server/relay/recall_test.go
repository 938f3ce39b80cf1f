package relay_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/gossip/spread"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/receiver"
	"tidewater.example/tidewater/internal/stream"
)

// depot starts a forgetful receiver on a data folder.
func (f *fleet) depot(dir string, options ...tidewater.ReceiverOption) *tidewater.Receiver {
	f.t.Helper()
	return f.receiverWith(tidewater.ReceiverConfig{Seeds: f.Addresses, DataDir: dir}, forgetful{spread.New()}, options...)
}

// stocked returns the data folder of a receiver that has had the stream so far, and has ended.
func (f *fleet) stocked() (dir string) {
	f.t.Helper()
	dir = f.t.TempDir()
	r := f.depot(dir)
	f.app(r, tidewater.From(1)).readTo(f.last, f.epoch)
	_ = r.Close()
	return dir
}

// yields returns how many commands a subscription gets within a while. They must be those of an epoch.
func (f *fleet) yields(s subscribable, from tidewater.Position, epoch uint64) (count uint64) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.ctx, 5*stream.DeliveryDeadline)
	defer cancel()
	for c, err := range s.Subscribe(ctx, from) {
		if errors.Is(err, context.DeadlineExceeded) {
			break
		}
		if err != nil || c.Index != from.Index+count || !slices.Equal(c.Data, f.data(c.Index, epoch)) {
			f.t.Fatalf("wanted index %d of epoch %d, got index %d, data %.8x, error %v", from.Index+count, epoch, c.Index, c.Data, err)
		}
		count++
	}
	return count
}

func spoolFiles(t *testing.T, dir string) []string {
	t.Helper()
	files, err := filepath.Glob(filepath.Join(dir, "spool", "*"))
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestADepotThatRestartsWhileCutOffServesWhatHadArrived(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 3, 16<<10)
		f.Proves, f.Dates, f.Key = true, true, "route/7"
		f.compressAt(1, 0, 1)
		dir := t.TempDir()
		r := f.depot(dir)
		a := f.app(r, tidewater.From(1))
		for blocks := range 24 { // of no command up to a dozen parts
			f.commit(1, blocks%12)
		}
		a.readTo(40, 1)
		stored := a.at
		a.readTo(f.last, 1)
		f.Stop()
		_ = r.Close()

		r = f.depot(dir)
		remote := f.subscriber(r.Addr())
		var apps []*app
		for _, s := range []subscribable{r, remote, r.Keys("route/"), remote.Keys("route/")} {
			apps = append(apps, f.app(s, stored), f.app(s, tidewater.From(1)))
		}
		for _, a := range apps {
			a.readTo(f.last, 1)
		}
		api := f.api(r.Addr(), connect.WithProtoJSON())
		page, err := api.Read(f.ctx, connect.NewRequest(&v1.ReadRequest{FromIndex: f.last}))
		if err != nil || len(page.Msg.GetCommands()) != 1 {
			t.Fatalf("the last page is %v, %v", page, err)
		}
		page, err = api.Read(f.ctx, connect.NewRequest(&v1.ReadRequest{FromIndex: f.last + 1}))
		if err != nil || !page.Msg.GetStale() || r.Status().GetWaitingFor() == "" {
			t.Fatalf("it does not say that it is stale: %v, %v, %v", page, err, r.Status())
		}

		f.Resume()
		f.commit(3, 2)
		for _, a := range apps {
			a.readTo(f.last, 1)
		}
	})
}

func TestAFastStreamIsKeptForAWorkerThatIsAway(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 64<<10)
		f.Proves = true
		dir := t.TempDir()
		r := f.depot(dir)
		flow := func(each func()) {
			for range 100 {
				f.commit(1, 2)
				each()
				time.Sleep(20 * time.Millisecond)
			}
		}
		worker, other := f.app(r.Named("routes"), tidewater.From(1)), f.app(r, tidewater.From(1))
		for range 2 {
			flow(func() { worker.readTo(f.last, 1); other.readTo(f.last, 1) })
		}
		flow(func() { other.readTo(f.last, 1) })
		f.Stop()
		time.Sleep(10 * forgottenAfter)
		f.app(r, worker.at).readTo(f.last, 1)
		_ = r.Close()

		r = f.depot(dir)
		f.app(f.subscriber(r.Addr()).Named("routes"), worker.at).readTo(f.last, 1)
		if count := f.yields(r, tidewater.From(1), 1); count > 200 {
			t.Errorf("it has written %d commands that its worker had applied", count)
		}
	})
}

func TestAWorkerOfSomeKeysGoesOnAfterItsLastCommandWhileCutOff(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 64<<10)
		f.Proves = true
		r := f.depot(t.TempDir())
		routes := r.Keys("route/").Named("routes")
		flow := func() {
			f.Key = "route/7"
			f.commit(1, 1)
			f.Key = "other"
			for range 200 {
				f.commit(1, 2)
				time.Sleep(20 * time.Millisecond)
			}
		}
		ctx, leave := context.WithCancel(f.ctx)
		left := make(chan tidewater.Position)
		go func() {
			var stored tidewater.Position
			for c, err := range routes.Subscribe(ctx, tidewater.From(1)) {
				if err == nil {
					stored = c.Next()
				}
			}
			left <- stored
		}()
		flow()
		leave()
		stored, missed := <-left, f.last+1
		flow()
		f.Stop()
		time.Sleep(10 * forgottenAfter)
		if stored.Index != 2 || f.yields(r, tidewater.From(missed), 1) != f.last+1-missed {
			t.Fatalf("the worker is at %v, or the depot lacks what came after it had left", stored)
		}

		ctx, cancel := context.WithTimeout(f.ctx, 5*stream.DeliveryDeadline)
		defer cancel()
		for c, err := range routes.Subscribe(ctx, stored) {
			if !errors.Is(err, context.DeadlineExceeded) && (err != nil || c.Index != missed) {
				t.Fatalf("wanted index %d, got %d, %v", missed, c.Index, err)
			}
			knownbug.Always(t, "A worker that comes back before the place that it reported waits for the line", err)
			break
		}
	})
}

func TestADepotServesNothingUndoneOnceItHearsOfThat(t *testing.T) {
	t.Parallel()
	for name, undo := range map[string]func(*fleet){
		"a restore":  func(f *fleet) { f.Restore(20); f.last, f.epoch = 20, 2 },
		"a rollback": func(f *fleet) { f.Blackout(20, 5); f.last, f.epoch = 20, 5 },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			f := newFleet(t, 1, 8)
			f.commit(40, 1)
			dir := f.stocked()
			undo(f)
			f.commit(5, 1)
			r := f.depot(dir)
			a := f.app(r, tidewater.From(1))
			a.readTo(20, 1)
			if count := f.yields(r, a.at, f.epoch); count != 5 {
				t.Fatalf("it gave %d commands after the fork", count)
			}
			f.Stop()
			_ = r.Close()
			if count := f.yields(f.depot(dir), a.at, f.epoch); count != 5 {
				t.Errorf("after a restart it gave %d commands after the fork", count)
			}
		})
	}
}

func TestADepotThatHearsOfAnUndoingOnlyByTicksKeepsNothingUndone(t *testing.T) {
	t.Parallel()
	for name, undo := range map[string]func(*fleet){
		"a restore":  func(f *fleet) { f.Restore(20) },
		"a rollback": func(f *fleet) { f.Blackout(20, 5) },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			f := newFleet(t, 1, 8)
			f.commit(40, 1)
			dir := f.stocked()
			undo(f)
			f.Stop()
			r := f.depot(dir)
			a := f.app(r, tidewater.From(1))
			a.readTo(20, 1)
			fork := a.at
			a.readTo(40, 1)
			f.Resume()
			if err := a.failure(); !strings.Contains(err.Error(), "from index 21 on") {
				t.Fatalf("the reader is told: %v", err)
			}
			time.Sleep(10 * time.Second)
			f.Stop()
			_ = r.Close()
			if count := f.yields(f.depot(dir), fork, 1); count != 0 {
				t.Errorf("it gave %d undone commands again", count)
			}
		})
	}
}

func TestABlackoutThatUndoesNothingCostsADepotNoBlock(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.commit(40, 1)
		dir := f.stocked()
		f.Blackout(40, 5)
		f.commit(5, 1)
		for range 2 { // the second inherits blocks of both branches
			r := f.depot(dir)
			f.app(r, tidewater.From(41)).readTo(f.last, 1)
			time.Sleep(10 * time.Second)
			_ = r.Close()
		}
		f.Stop()
		if count := f.yields(f.depot(dir), tidewater.From(1), 1); count != f.last {
			t.Errorf("it gave %d commands of %d", count, f.last)
		}
	})
}

func TestAnOldFolderGivesNothingToAReaderOfALaterHistory(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.commit(40, 1)
		dir := f.stocked()
		f.Restore(20)
		f.last, f.epoch = 20, 2
		f.commit(5, 1)
		a := f.app(f.receiver(), tidewater.From(21))
		a.readTo(25, 2)
		f.Stop()
		if count := f.yields(f.depot(dir), a.at, 2); count != 0 {
			t.Errorf("it gave %d commands", count)
		}
	})
}

func TestADepotServesNothingThatARevokedCoreSigned(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 3, 8)
		f.Stop()
		f.commit(40, 1)
		f.Resume()
		f.LeaveHistoryToFirst()
		dir, kept := f.stocked(), t.TempDir()
		if err := os.CopyFS(kept, os.DirFS(filepath.Join(dir, "spool"))); err != nil {
			t.Fatal(err)
		}
		r := f.depot(dir)
		f.revoke("core-1", r)
		f.Stop()
		_ = r.Close()
		spool := filepath.Join(dir, "spool") // as if it had crashed before it deleted anything
		if err := errors.Join(os.RemoveAll(spool), os.CopyFS(spool, os.DirFS(kept))); err != nil {
			t.Fatal(err)
		}
		if count := f.yields(f.depot(dir), tidewater.From(1), 1); count != 0 {
			t.Errorf("it gave %d commands", count)
		}
	})
}

func TestAnotherClustersFolderGivesNothingAndMakesWay(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		other, f := newFleet(t, 1, 16), newFleet(t, 1, 8)
		other.commit(40, 1)
		dir := other.stocked()
		f.commit(10, 1)
		f.Stop()
		r := f.depot(dir)
		if count := f.yields(r, tidewater.From(1), 1); count != 0 || len(spoolFiles(t, dir)) > 0 {
			t.Fatalf("it gave %d commands, and has the files %v", count, spoolFiles(t, dir))
		}
		f.Resume()
		f.app(r, tidewater.From(1)).readTo(f.last, 1)
	})
}

func TestABlockThatNoCoreSignedIsFetchedAgain(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.commit(40, 1)
		dir := f.stocked()
		for _, file := range spoolFiles(t, dir) {
			replaceInRecords(t, file, f.data(17, 1), f.data(17, 9))
		}
		f.Stop()
		r := f.depot(dir)
		if count := f.yields(r, tidewater.From(1), 1); count != 16 {
			t.Fatalf("it gave %d commands", count)
		}
		f.Resume()
		f.app(r, tidewater.From(1)).readTo(f.last, 1)
	})
}

// replaceInRecords changes some bytes of a spool's file, and mends the checksums.
func replaceInRecords(t *testing.T, file string, old, forged []byte) {
	t.Helper()
	const headBytes = 37
	data, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	data, castagnoli := bytes.ReplaceAll(data, old, forged), crc32.MakeTable(crc32.Castagnoli)
	for rest := data; len(rest) > 0; {
		end := headBytes + binary.BigEndian.Uint32(rest[1:])
		binary.BigEndian.PutUint32(rest[headBytes-8:], crc32.Checksum(rest[headBytes:end], castagnoli))
		binary.BigEndian.PutUint32(rest[headBytes-4:], crc32.Checksum(rest[:headBytes-4], castagnoli))
		rest = rest[end:]
	}
	if err := os.WriteFile(file, data, 0o600); err != nil {
		t.Fatal(err)
	}
}

// gatedDisk holds up reads while its gate is shut.
type gatedDisk struct {
	vfs.OS
	gate *virtual.Gate
}

type gatedFile struct {
	vfs.File
	gate *virtual.Gate
}

func (d gatedDisk) Open(name string) (vfs.File, error) {
	f, err := d.OS.Open(name)
	return gatedFile{f, d.gate}, err
}

func (f gatedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.gate.Pass()
	return f.File.ReadAt(p, offset)
}

func TestReadersGoToTheNeighborsWhileTheDiskHangs(t *testing.T) {
	t.Parallel()
	for name, loadsFor := range map[string]time.Duration{"from the start": 0, "later": time.Second} {
		virtual.Run(t, name, func(t *testing.T) {
			f := newFleet(t, 1, 8)
			f.commit(40, 1)
			dir, disk := f.stocked(), gatedDisk{gate: new(virtual.Gate)}
			if loadsFor == 0 {
				disk.gate.Shut()
			}
			defer disk.gate.Open()
			r := f.depot(dir, func(c *receiver.Config) { c.Spool.FS = disk })
			if time.Sleep(loadsFor); loadsFor > 0 {
				disk.gate.Shut()
			}
			f.commit(5, 1)
			for range 12 {
				began := time.Now()
				if f.app(r, tidewater.From(1)).readTo(f.last, 1); time.Since(began) > stream.DeliveryDeadline {
					t.Fatalf("it took %v", time.Since(began))
				}
			}
			_ = r.Close()
		})
	}
}

func TestAReaderOfKeptBlocksCostsTheCoresNothing(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.commit(40, 1)
		r := f.depot(f.stocked())
		time.Sleep(time.Second)
		before := f.BlocksRead()
		if f.app(r, tidewater.From(1)).readTo(f.last, 1); f.BlocksRead() > before {
			t.Errorf("the cores have read %d blocks", f.BlocksRead()-before)
		}
	})
}

func TestKeptBlocksDoNotOutliveATrim(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.commit(40, 1)
		dir := f.stocked()
		f.Trim(20)
		f.TellOfTrim(21)
		r := f.depot(dir)
		if _, is := errors.AsType[*tidewater.TrimmedError](f.app(r, tidewater.From(1)).failure()); !is {
			t.Error("a reader of a trimmed index was not told so")
		}
		f.app(r, tidewater.From(21)).readTo(f.last, 1)
	})
}

func TestWithoutRoomTheSpoolIsDeleted(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.commit(40, 1)
		dir := f.stocked()
		if len(spoolFiles(t, dir)) == 0 {
			t.Fatal("nothing was kept")
		}
		f.depot(dir, func(c *receiver.Config) { c.Spool.Bytes = 0 })
		f.await("the files to go", func() bool { return len(spoolFiles(t, dir)) == 0 })
	})
}
