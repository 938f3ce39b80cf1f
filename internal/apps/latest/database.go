package latest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

const (
	// The cache's bytes include those of the memory tables.
	memoryTableBytes = 8 << 20
	memoryTables     = 3
	cacheBytes       = 32 << 20
)

var errDamaged = errors.New("the view's files are damaged")

// openDatabase creates one if there is no such folder. It tells fail of what goes wrong in the background.
func openDatabase(disk *patientDisk, dir string, logger *slog.Logger, fail func(error)) (*pebble.DB, error) {
	_, err := disk.Stat(dir)
	options := &pebble.Options{
		FS: disk, ErrorIfNotExists: err == nil, FormatMajorVersion: pebble.FormatTableFormatV6,
		MemTableSize: memoryTableBytes, MemTableStopWritesThreshold: memoryTables, CacheSize: cacheBytes,
		// A deep first level and a wide second one save rewriting. Each flush is one file, and so one sync.
		L0CompactionThreshold: 16, L0StopWritesThreshold: 100, LBaseMaxBytes: 256 << 20, FlushSplitBytes: 8 * memoryTableBytes,
		// The receiver shares out the other open files among its connections.
		MaxOpenFiles: 128,
		Merger:       &pebble.Merger{Name: "tidewater.sum", Merge: newSum},
		Logger:       databaseLog{logger, disk},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { fail(classify(err)) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { fail(fmt.Errorf("%w: %w", errDamaged, info.Details)) },
		},
	}
	options.Levels[0].FilterPolicy, options.Levels[0].BlockSize, options.TargetFileSizes[0] = bloom.FilterPolicy(10), 16<<10, 2*memoryTableBytes
	db, err := pebble.Open(dir, options)
	if _, fromSystem := errors.AsType[syscall.Errno](err); err != nil && !fromSystem { // Pebble marks only some as corruption.
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	return db, classify(err)
}

// classify tells the errors after which the view must be built anew from those that may pass.
func classify(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, syscall.EIO) || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return err
}

// databaseLog is a pebble.Logger.
type databaseLog struct {
	logger *slog.Logger
	disk   *patientDisk
}

func (databaseLog) Infof(string, ...any) {}

func (l databaseLog) Errorf(format string, args ...any) {
	l.logger.Warn("the view's database reports an error", "error", fmt.Sprintf(format, args...))
}

// Fatalf must not return.
func (l databaseLog) Fatalf(format string, args ...any) {
	l.Errorf(format, args...)
	_ = l.disk.halt(fmt.Errorf(format, args...))
}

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
