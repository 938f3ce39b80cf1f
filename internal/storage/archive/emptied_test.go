package archive_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater.example/tidewater/internal/rigs/long"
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
	long.Test(t)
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

func TestAWriterEmptiesAMarkThatAnotherFirstWriterHasPutLate(t *testing.T) {
	b := newTrimmedBed(t, false, 9)
	b.write()
	b.set(".new", []byte("This archive has no blocks yet.\n"))
	b.write()
	b.store.SetObjects(cutCopies(b.store.Objects(), `^(0|archive$)`)[" ^(0|archive$)"])
	if err := b.writeUnregistered(); err == nil || !strings.Contains(err.Error(), "lacks the commands 1 to 16") {
		t.Fatalf("the writer of a copy without the epoch says %v", err)
	}
}

// ghostly is a store that goes on listing the folders of objects that it once had.
type ghostly struct {
	*archivetest.Store
	former *archivetest.Store
}

func (g ghostly) List(ctx context.Context, folder string) iter.Seq2[string, error] {
	objects := map[string][]byte{}
	maps.Copy(objects, g.Objects())
	for name := range g.former.Objects() {
		if parent := path.Dir(name); parent != folder && parent != "." {
			objects[name] = []byte{}
		}
	}
	both := new(archivetest.Store)
	both.SetObjects(objects)
	return both.List(ctx, folder)
}

func (g ghostly) HasObjects(_ context.Context, name string) (bool, error) {
	return hasAny(g.Objects(), "^"+name+"(/|$)"), nil
}

func TestANewArchiveBeginsInABucketThatListsEmptiedFolders(t *testing.T) {
	b := newTrimmedBed(t, false, 9)
	bucket := ghostly{new(archivetest.Store), b.store}
	b.store = bucket.Store
	inBucket := func(w *archive.Writer) { w.Store = bucket }
	b.store.SetObjects(map[string][]byte{"places/copied": {}})
	if err := b.writeUnregistered(inBucket); err == nil || !strings.Contains(err.Error(), "lacks the commands 1 to 16") {
		t.Fatal(err)
	}
	b.store.SetObjects(nil)
	if err := b.writeUnregistered(inBucket); err != nil {
		t.Fatal(err)
	}
	b.hasAllFrom(17)
}

func TestANewArchiveBeginsInAFolderThatWasEmptiedButForItsDotFiles(t *testing.T) {
	b, folder := newTrimmedBed(t, false, 9), t.TempDir()
	inFolder := func(w *archive.Writer) { w.Store = archive.Folder(folder) }
	for range 2 {
		if err := b.writeUnregistered(inFolder); err != nil {
			t.Fatal(err)
		}
		for _, name := range must(filepath.Glob(filepath.Join(folder, "[^.]*")))(t) {
			must(0, os.RemoveAll(name))(t)
		}
		if mark := must(os.ReadFile(filepath.Join(folder, ".new")))(t); len(mark) > 0 {
			t.Fatalf("an archive with blocks says %q", mark)
		}
	}
	must(0, os.Mkdir(filepath.Join(folder, "places"), 0o700))(t) // A copy may begin so.
	if err := b.writeUnregistered(inFolder); err == nil || !strings.Contains(err.Error(), "lacks the commands 1 to 16") {
		t.Fatal(err)
	}
}

// unregistered is the Registry of cores that take no notice of an archive.
type unregistered struct{ *bed }

func (unregistered) Admit(context.Context, string, archive.Marking) (uint64, error) { return 0, nil }

func (unregistered) Standing(context.Context, string) (archive.Standing, error) {
	return archive.Standing{}, nil
}

func (unregistered) Report(context.Context, string, uint64, stream.Header, string) error { return nil }
