package archive_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/stream"
)

// newTrimmedBed has an archive of all commands, and a log that has trimmed the blocks before one. If the log was
// restored, that was after block 6.
func newTrimmedBed(t *testing.T, restored bool, first uint64) *bed {
	b := newBed(t)
	grow := func(blocks int) {
		for range blocks {
			b.log.Grow(1, "a")
			b.log.MakeCheckpoint()
		}
	}
	grow(3)
	b.write()
	grow(3)
	if restored { // Only the later epoch gets the last of the restored blocks.
		b.log = b.log.Restore(6)
		b.log.Trim(3)
	}
	grow(4)
	b.write()
	b.log.Trim(first)
	grow(1)
	return b
}

// cutCopies returns each copy of some objects that lacks any of some parts, by the names of those.
func cutCopies(whole map[string][]byte, parts ...string) map[string]map[string][]byte {
	copies := map[string]map[string][]byte{"": whole}
	for _, part := range parts {
		pattern := regexp.MustCompile(part)
		for lacks, objects := range maps.Clone(copies) {
			rest := maps.Clone(objects)
			maps.DeleteFunc(rest, func(name string, _ []byte) bool { return pattern.MatchString(name) })
			if len(rest) < len(objects) {
				copies[lacks+" "+part] = rest
			}
		}
	}
	return copies
}

// writeUnregistered runs a writer of whose archive the cores know nothing.
func (b *bed) writeUnregistered(options ...func(*archive.Writer)) error {
	return b.once(append(options, func(w *archive.Writer) { w.Registry = unregistered{b} })...)
}

func (b *bed) finishCopy(whole map[string][]byte) {
	objects := b.store.Objects()
	maps.Copy(objects, whole)
	b.store.SetObjects(objects)
}

func TestAWriterAtAHalfCopiedArchiveHidesNothing(t *testing.T) {
	const earlier, later = `^0+1-\d+`, `^0+2-\d+`
	for _, c := range []struct {
		restored bool
		first    uint64
	}{{false, 9}, {true, 6}, {true, 9}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			b := newTrimmedBed(t, c.restored, c.first)
			whole := b.store.Objects()
			for lacks, half := range cutCopies(whole, earlier+"/manifest", earlier+"/blocks", earlier+".receipt",
				earlier+"/(end|checkpoints|starts)", later+"/starts", later+"(.receipt|/[^s])", `^\D`) {
				b.store = new(archivetest.Store)
				b.store.SetObjects(half)
				err := b.writeUnregistered()
				// An empty store is a new archive, and a retention may have taken a whole epoch.
				canTell := len(half) > 0 && (hasAny(half, earlier+"(/blocks|.receipt)") || !hasAny(half, later+"/blocks"))
				if canTell && err == nil && b.verify().Err() == nil && b.history().Oldest.NextIndex > 1 {
					t.Errorf("without%s, the writer and verify pass an archive that begins at %d", lacks, b.history().Oldest.NextIndex)
				}
				b.finishCopy(whole)
				err = b.writeUnregistered()
				if got, readErr := b.read(b.log, 0, archive.Query{}); err != nil || readErr != nil || got.First != 1 {
					t.Errorf("once the copy has%s too, it gives %v and %v, and the writer says %v", lacks, got, readErr, err)
				} else {
					b.hasAllFrom(1)
				}
			}
		})
	}
}

func hasAny(objects map[string][]byte, part string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(objects)), regexp.MustCompile(part).MatchString)
}

func TestAWriterGoesOnAtAHalfCopiedArchiveOnlyWithConsent(t *testing.T) {
	b := newTrimmedBed(t, true, 6)
	for _, name := range slices.Concat(b.names("/manifest"), b.names("00000000000000000002-00000000000000000200")) {
		b.set(name, nil)
	}
	for range 2 {
		if err := b.writeUnregistered(); err == nil || !strings.Contains(err.Error(), "lacks the commands 1 to 10") {
			t.Fatal(err)
		}
	}
	if err := b.writeUnregistered(acceptingGaps); err != nil || b.history().Oldest.NextIndex != 11 {
		t.Fatal(err)
	}
}

func TestAFirstWriterThatIsKilledLeavesANewArchive(t *testing.T) {
	for calls, killed := 0, true; killed; calls++ {
		b := newBed(t)
		b.log.Grow(3, "a")
		b.log.MakeCheckpoint()
		b.log.Grow(3, "a")
		b.log.Trim(4)
		var made atomic.Int64
		b.store.Before(func(string, string) error {
			if made.Add(1) > int64(calls) {
				return errors.New("killed")
			}
			return nil
		})
		killed = b.writeUnregistered() != nil
		b.store.Before(nil)
		if err := b.writeUnregistered(); err != nil {
			t.Fatalf("after %d calls: %v", calls, err)
		}
		b.hasAllFrom(7)
		if mark := b.store.Objects()[".new"]; len(mark) > 0 {
			t.Fatalf("after %d calls, an archive with blocks says %q", calls, mark)
		}
	}
}

// unregistered is the Registry of cores that take no notice of an archive.
type unregistered struct{ *bed }

func (unregistered) Admit(context.Context, string, archive.Marking) (uint64, error) { return 0, nil }

func (unregistered) Standing(context.Context, string) (archive.Standing, error) {
	return archive.Standing{}, nil
}

func (unregistered) Report(context.Context, string, uint64, stream.Header, string) error { return nil }
