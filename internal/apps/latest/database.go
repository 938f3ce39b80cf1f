package latest

// The database is Pebble, and this file has what it takes to keep its failures from ending the receiver.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// The cache's bytes include those of the memory tables.
	memoryTableBytes = 8 << 20
	memoryTables     = 3
	cacheBytes       = 40 << 20
	// roomBytes is what a disk that was full must have free before writing goes on.
	roomBytes = 8 * memoryTableBytes
)

var (
	errDamaged  = errors.New("the view's files are damaged")
	errDiskFull = fmt.Errorf("the disk of the receiver's data folder is full: free %d MiB, and the view goes on", roomBytes>>20)
)

// database reports each failure to fail. After one, a call may never return.
type database struct {
	*pebble.DB
	disk   vfs.FS
	dir    string
	logger *slog.Logger
	fail   func(error)
	// full is set while writes wait for room.
	full atomic.Bool
}

// openDatabase creates one if there is no such folder.
func openDatabase(disk vfs.FS, dir string, logger *slog.Logger, fail func(error)) (d *database, err error) {
	d = &database{disk: disk, dir: dir, logger: logger, fail: fail}
	defer d.survive()
	_, err = disk.Stat(dir)
	options := &pebble.Options{
		FS: vfs.OnDiskFull(disk, d.awaitRoom), ErrorIfNotExists: err == nil, FormatMajorVersion: pebble.FormatTableFormatV6,
		MemTableSize: memoryTableBytes, MemTableStopWritesThreshold: memoryTables, CacheSize: cacheBytes,
		// A deep first level absorbs a burst, and a wide second one saves a level of rewriting.
		L0StopWritesThreshold: 40, LBaseMaxBytes: 256 << 20, CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		// The receiver shares out the other open files among its connections.
		MaxOpenFiles: 128,
		Merger:       &pebble.Merger{Name: "tidewater.sum", Merge: newSum},
		Logger:       d,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { fail(classify(err)) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { fail(fmt.Errorf("%w: %w", errDamaged, info.Details)) },
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	d.DB, err = pebble.Open(dir, options)
	if number, fromSystem := errors.AsType[syscall.Errno](err); err != nil && (!fromSystem || number == syscall.EIO || errors.Is(err, fs.ErrNotExist)) {
		err = fmt.Errorf("%w: %w", errDamaged, err)
	}
	return d, err
}

// classify tells the errors after which the view must be built anew from those that may pass.
func classify(err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return err
}

func (d *database) awaitRoom() {
	d.logger.Warn("the view of the latest commands waits", "error", errDiskFull)
	d.full.Store(true)
	defer d.full.Store(false)
	for {
		time.Sleep(time.Second)
		if usage, err := d.disk.GetDiskUsage(d.dir); err != nil || usage.AvailBytes >= roomBytes {
			return
		}
	}
}

// commit writes a batch, and releases it.
func (d *database) commit(batch *pebble.Batch, options *pebble.WriteOptions) error {
	defer d.survive()
	return errors.Join(batch.Commit(options), batch.Close())
}

// survive is deferred by writers, since Pebble panics when its log cannot be written.
func (d *database) survive() {
	if cause := recover(); cause != nil {
		d.Fatalf("%v", cause)
	}
}

// Fatalf implements pebble.Logger, and so must not return. The database can then not even be closed.
func (d *database) Fatalf(format string, args ...any) {
	d.fail(fmt.Errorf("the database has failed, so check the disk and restart the receiver: "+format, args...))
	select {}
}

func (d *database) Errorf(format string, args ...any) {
	d.logger.Warn("the view's database reports an error", "error", fmt.Sprintf(format, args...))
}

func (d *database) Infof(string, ...any) {}

// sum adds up the numbers that are merged under a key.
type sum uint64

func newSum(_, value []byte) (pebble.ValueMerger, error) {
	s := new(sum)
	return s, s.MergeNewer(value)
}

func (s *sum) MergeNewer(value []byte) error {
	number, _ := binary.Uvarint(value) // a wrong sum shows the damage
	*s += sum(number)
	return nil
}

func (s *sum) MergeOlder(value []byte) error { return s.MergeNewer(value) }

func (s *sum) Finish(bool) ([]byte, io.Closer, error) {
	return binary.AppendUvarint(nil, uint64(*s)), nil, nil
}
