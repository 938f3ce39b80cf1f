package spool_test

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/server/relay/spool"
	"tidewater.example/tidewater/internal/stream"
)

const (
	pieceBytes = 32 << 10
	mib        = 1 << 20
)

// disk is the operating system's, with the size and the faults that a test gives it.
type disk struct {
	vfs.OS
	// used counts the bytes in open files.
	used, size      atomic.Int64
	broken, garbled atomic.Bool
	// sticky has files outlast their removal.
	sticky atomic.Bool
	syncs  atomic.Int64
	// hung, unless nil, holds up writes until it is closed.
	hung chan struct{}
}

type file struct {
	vfs.File
	disk  *disk
	bytes int64
}

func (d *disk) Free(string) (int64, error) { return d.size.Load() - d.used.Load(), nil }

func (d *disk) Create(name string) (vfs.File, error) {
	f, err := d.OS.Create(name)
	return &file{File: f, disk: d}, err
}

func (d *disk) Remove(name string) error {
	if d.sticky.Load() {
		return errors.New("read-only file system")
	}
	return d.OS.Remove(name)
}

func (f *file) WriteAt(offset int64, parts ...[]byte) error {
	if f.disk.hung != nil {
		<-f.disk.hung
	}
	if f.disk.broken.Load() {
		return errors.New("input/output error")
	}
	for _, part := range parts {
		f.bytes += int64(len(part))
		f.disk.used.Add(int64(len(part)))
	}
	return f.File.WriteAt(offset, parts...)
}

func (f *file) Sync() error {
	f.disk.syncs.Add(1)
	return nil
}

func (*disk) SyncDir(string) error { return nil }

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if f.disk.garbled.Load() {
		p[len(p)/2] ^= 1
	}
	return n, err
}

func (f *file) Close() error {
	f.disk.used.Add(-f.bytes)
	return f.File.Close()
}

// rig is a spool of a lane in which block n is one piece with the index n.
type rig struct {
	*spool.Spool
	disk
	t    *testing.T
	dir  string
	last uint64
	// pinned counts the pieces that the spool has not released.
	pinned atomic.Int64
	// slowest and unknown are what it is told of the workers.
	slowest atomic.Uint64
	unknown atomic.Bool
	// stranger has it take no warrant.
	stranger bool

	mu  sync.Mutex // guards log
	log strings.Builder
}

func (r *rig) Write(line []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.log.Write(line)
}

func withSpool(t *testing.T, bytes int64, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, dir: t.TempDir()}
		r.size.Store(1 << 40)
		r.slowest.Store(math.MaxUint64)
		r.start(bytes)
		test(t, r)
		r.Close()
		synctest.Wait()
		spool.Remove(&r.disk, r.dir)
		if files, _ := os.ReadDir(r.dir); r.pinned.Load() != 0 || r.used.Load() != 0 || len(files) > 0 {
			t.Errorf("it left %d pieces, %d bytes and the files %v", r.pinned.Load(), r.used.Load(), files)
		}
	})
}

func (r *rig) start(bytes int64) {
	r.Spool = spool.Start(spool.Config{
		FS: &r.disk, Dir: r.dir, Bytes: bytes, Logger: slog.New(slog.NewTextHandler(r, nil)), Changed: func() {}, Loaded: func() {},
		Workers: func() (uint64, bool) { return r.slowest.Load(), r.unknown.Load() }, Warrants: r,
	})
	synctest.Wait()
}

func (r *rig) Warrant(stream.SignerID) ([]byte, error) { return []byte("warrant"), nil }

func (r *rig) AddWarrant(warrant []byte) error {
	if r.stranger || string(warrant) != "warrant" {
		return errors.New("forged")
	}
	return nil
}

func pieceOf(number uint64) *stream.Piece {
	p := &stream.Piece{}
	p.Header, p.Epoch, p.Parts = stream.Header{Number: number, FirstIndex: number, Count: 1}, stream.Epoch{Number: 1, FirstIndex: 1}, 1
	p.Body = bytes.Repeat([]byte{byte(number)}, pieceBytes)
	return p
}

// add appends so many pieces, and leaves time to write them.
func (r *rig) add(count int) {
	for range count {
		r.append()
	}
	time.Sleep(time.Second)
	synctest.Wait()
}

func (r *rig) append() {
	r.last++
	r.pinned.Add(1)
	r.Append(spool.Entry{Piece: pieceOf(r.last), Span: spanOf(r.last, r.last), Release: func() { r.pinned.Add(-1) }})
	synctest.Wait()
}

func spanOf(first, last uint64) gossip.Span {
	return gossip.Span{From: gossip.Position(first), Next: gossip.Position(last + 1)}
}

func (r *rig) read(from gossip.Position) ([]*stream.Piece, error) {
	return r.Read(from, func(bytes int) []byte { return make([]byte, bytes) })
}

// holds checks that the spool ends with the last piece and begins within bounds, and reads it all.
func (r *rig) holds(leastFirst, mostFirst uint64) {
	r.t.Helper()
	span := r.Span()
	if first := uint64(span.From); first < leastFirst || first > mostFirst || span != spanOf(first, r.last) {
		r.t.Fatalf("it holds %v; want from %d to %d on, up to %d", span, leastFirst, mostFirst, r.last)
	}
	for next := span.From; next < span.Next; {
		pieces, err := r.read(next)
		if err != nil || len(pieces) == 0 {
			r.t.Fatalf("read %d: %v", next, err)
		}
		for _, p := range pieces {
			if want := pieceOf(uint64(next)); !bytes.Equal(p.Body, want.Body) || !bytes.Equal(p.AppendHead(nil), want.AppendHead(nil)) {
				r.t.Fatalf("read block %d in place of %d, or other bytes", p.Number, next)
			}
			next++
		}
	}
}

func (r *rig) isEmpty() {
	r.t.Helper()
	synctest.Wait()
	if span := r.Span(); span != (gossip.Span{}) || r.used.Load() != 0 {
		r.t.Fatalf("it holds %v in %d bytes", span, r.used.Load())
	}
}

func (r *rig) warnedOnce(cause string) {
	r.t.Helper()
	r.mu.Lock()
	defer r.mu.Unlock()
	if log := r.log.String(); strings.Count(log, "\n") != 1 || !strings.Contains(log, cause) {
		r.t.Errorf("the log says %q", log)
	}
}

func TestItKeepsTheNewestPiecesThatFit(t *testing.T) {
	withSpool(t, 8*mib, func(t *testing.T, r *rig) {
		r.add(3)
		r.holds(1, 1)
		for range 20 {
			if r.add(50); r.used.Load() > 8*mib {
				t.Fatalf("it takes %d bytes", r.used.Load())
			}
		}
		r.holds(r.last-8*mib/pieceBytes, r.last-7*mib/pieceBytes)
		if _, err := r.read(1); err == nil {
			t.Error("it read a piece that is gone")
		}
	})
}

func TestOldPiecesGo(t *testing.T) {
	withSpool(t, 8*mib, func(_ *testing.T, r *rig) {
		r.add(20)
		time.Sleep(spool.MaxAge / 2)
		r.add(20)
		r.holds(1, 1)
		time.Sleep(spool.MaxAge / 2)
		r.add(20)
		r.holds(21, 21)
	})
}

func TestItStartsAnewAfterAGap(t *testing.T) {
	withSpool(t, 8*mib, func(_ *testing.T, r *rig) {
		r.add(20)
		r.last++
		r.add(20)
		r.holds(22, 22)
	})
}

func TestATrimAlsoHoldsForPiecesThatComeLater(t *testing.T) {
	withSpool(t, 8*mib, func(_ *testing.T, r *rig) {
		r.add(40)
		r.Trim(20)
		r.holds(20, 28)
		r.Trim(50)
		r.isEmpty()
		r.add(40)
		r.holds(50, 58)
	})
}

func TestClearVoidsAWriteUnderWay(t *testing.T) {
	withSpool(t, 8*mib, func(_ *testing.T, r *rig) {
		r.add(20)
		r.hung = make(chan struct{})
		r.add(20)
		r.Clear()
		close(r.hung)
		r.isEmpty()
		r.last = 0
		r.add(5)
		r.holds(1, 1)
	})
}

func TestChangedBytesAreNeverReturned(t *testing.T) {
	withSpool(t, 8*mib, func(t *testing.T, r *rig) {
		r.add(40)
		r.garbled.Store(true)
		if pieces, err := r.read(20); err == nil || len(pieces) > 0 {
			t.Fatalf("it returned %d pieces and %v", len(pieces), err)
		}
		r.garbled.Store(false)
		r.holds(21, 28)
		r.warnedOnce("other bytes")
	})
}

func TestItGoesOnAfterItsDiskFailed(t *testing.T) {
	withSpool(t, 8*mib, func(_ *testing.T, r *rig) {
		r.add(20)
		r.broken.Store(true)
		r.add(20)
		r.isEmpty()
		r.broken.Store(false)
		r.add(20)
		r.holds(41, 41)
		r.warnedOnce("input/output error")
	})
}

func TestItLeavesTheLastOfTheDiskToOthers(t *testing.T) {
	withSpool(t, 16*mib, func(t *testing.T, r *rig) {
		r.size.Store(1024*mib + 4*mib)
		if r.add(400); r.used.Load() > 4*mib {
			t.Errorf("it takes %d bytes", r.used.Load())
		}
		r.holds(r.last-4*mib/pieceBytes, r.last-2*mib/pieceBytes)
		r.size.Store(1000 * mib)
		r.add(100)
		r.isEmpty()
		r.warnedOnce("free")
	})
}

func TestADiskThatHangsPinsLittleAndHoldsUpNobody(t *testing.T) {
	withSpool(t, 64*mib, func(t *testing.T, r *rig) {
		r.hung = make(chan struct{})
		if r.add(1000); r.pinned.Load()*pieceBytes > 9*mib {
			t.Errorf("it pins %d pieces", r.pinned.Load())
		}
		r.Close()
		close(r.hung)
	})
}

func TestPiecesAreWrittenByTheMegabyteOrTwiceASecond(t *testing.T) {
	withSpool(t, 64*mib, func(t *testing.T, r *rig) {
		r.add(1)
		// Lanes of 1 and 10 MiB/s. A write releases all that waited.
		for _, lane := range []struct{ piecesPerSecond, leastWrites, mostWrites int }{{32, 18, 20}, {320, 95, 105}} {
			writes := 0
			for range 10 * lane.piecesPerSecond {
				waiting := r.pinned.Load()
				r.append()
				time.Sleep(time.Second / time.Duration(lane.piecesPerSecond))
				if synctest.Wait(); r.pinned.Load() <= waiting {
					writes++
				}
			}
			if writes < lane.leastWrites || writes > lane.mostWrites {
				t.Errorf("%d writes in 10 s of %+v", writes, lane)
			}
		}
		r.add(1)
		r.holds(1, r.last-mib/pieceBytes)
	})
}
