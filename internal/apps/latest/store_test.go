package latest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater"
)

var quiet = slog.New(slog.DiscardHandler)

func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		check(t, err)
		return v
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t testing.TB, disk vfs.FS, keys ...string) (*store, error) {
	db, err := openDatabase(&patientDisk{FS: disk}, "view", quiet, func(err error) { t.Error(err) })
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { check(t, db.Close()) })
	return newStore(db, prefixesOf(keys))
}

// put applies one block of keys and data.
func put(t testing.TB, s *store, keysAndData ...string) {
	t.Helper()
	var block []tidewater.Command
	for pair := range slices.Chunk(keysAndData, 2) {
		index := s.next.Load() + uint64(len(block))
		block = append(block, tidewater.Command{Index: index, Epoch: 9, Key: []byte(pair[0]), Data: []byte(pair[1])})
	}
	must(s.Apply(t.Context(), block))(t)
}

func contents(t testing.TB, s *store) map[string]string {
	t.Helper()
	records, all := s.freeze(), map[string]string{}
	defer records.close()
	check(t, records.scan("", "", func(key, value []byte) bool {
		command, _, err := readRecord(string(key), value)
		check(t, err)
		all[string(key)] = string(command.GetData())
		return true
	}))
	return all
}

func snapshotOf(t testing.TB, s *store) []byte {
	var text bytes.Buffer
	check(t, s.Snapshot(&text))
	return text.Bytes()
}

func TestPrefixesCoverExactlyTheKeysThatStartWithOne(t *testing.T) {
	word := func() string { return fmt.Sprintf("%b", 1+rand.N(31))[1:] }
	for range 5000 {
		given, key := []string{word(), word(), word()}, word()
		want := slices.ContainsFunc(given, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
		if prefixesOf(given).cover(key) != want {
			t.Fatalf("%q and %q: want %t", given, key, want)
		}
	}
}

func TestAPowerCutLeavesTheStateOfSomeBlockSinceTheLastSync(t *testing.T) {
	t.Parallel()
	seed := rand.Uint64()
	t.Log("seed", seed)
	random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
	states := map[uint64]map[string]string{1: {}}
	s := must(openStore(t, disk, "a/"))(t)
	for range 12 {
		synced := s.next.Load()
		check(t, s.sync())
		for range random.IntN(80) {
			model, block := maps.Clone(states[s.next.Load()]), []string{"b/0", "of another prefix", "", "without a key"}
			for range 1 + random.IntN(8) {
				key, data := fmt.Sprint("a/", random.IntN(30)), strings.Repeat(fmt.Sprint(random.Uint32()), random.IntN(3)*3000)
				if block, model[key] = append(block, key, data), data; data == "" {
					delete(model, key)
				}
			}
			put(t, s, block...)
			if states[s.next.Load()] = model; random.IntN(20) == 0 {
				synced = s.next.Load()
				check(t, s.sync())
			}
		}
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
		s = must(openStore(t, disk, "a/"))(t)
		if want, known := states[s.next.Load()]; !known || s.next.Load() < synced || !maps.Equal(contents(t, s), want) {
			t.Fatalf("the state at index %d is wrong, or before the sync at %d", s.next.Load(), synced)
		}
	}
}

func TestNoMissingOrShortFileGoesUnnoticed(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	s := must(openStore(t, disk, ""))(t)
	states := map[uint64]map[string]string{1: {}}
	var copies []*vfs.MemFS
	for i := range 40 { // Several memory tables, so that some copies have more than one log.
		put(t, s, fmt.Sprint("key ", i), strings.Repeat("x", 100<<10))
		states[s.next.Load()] = contents(t, s)
		if check(t, s.sync()); i%13 == 12 {
			copies = append(copies, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		if i == 20 {
			check(t, s.db.Flush())
		}
	}
	for _, whole := range copies {
		for _, name := range must(whole.List("view"))(t) {
			for _, keep := range []int{-1, 2} {
				t.Run(fmt.Sprint(name, keep), func(t *testing.T) {
					damaged, path := whole.CrashClone(vfs.CrashCloneCfg{}), "view/"+name
					text := must(io.ReadAll(must(damaged.Open(path))(t)))(t)
					if check(t, damaged.Remove(path)); keep > 0 {
						file := must(damaged.Create(path, vfs.WriteCategoryUnspecified))(t)
						must(file.Write(text[:len(text)/keep]))(t)
						check(t, file.Close())
					}
					db, err := openDatabase(&patientDisk{FS: damaged}, "view", quiet, func(error) {})
					var s *store
					if err == nil {
						defer func() { _ = db.Close() }()
						s, err = newStore(db, prefixes{""})
					}
					if err == nil && !maps.Equal(contents(t, s), states[s.next.Load()]) {
						t.Errorf("it opens at index %d with a wrong state", s.next.Load())
					} else if err != nil && !errors.Is(err, errDamaged) {
						t.Errorf("%v does not have it rebuilt", err)
					}
				})
			}
		}
	}
}

func TestASnapshotIsLoadedWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	wide, narrow := must(openStore(t, vfs.NewMem(), "a", "b"))(t), must(openStore(t, vfs.NewMem(), "a/1"))(t)
	want := map[string]string{}
	for i := range 5 {
		key, data := fmt.Sprint("a/", i), strings.Repeat("x", tidewater.MaxCommandBytes>>i)
		put(t, wide, key, data, "b", "not wanted")
		want[key] = data
	}
	text, at := snapshotOf(t, wide), tidewater.Snapshot{Index: 10, Epoch: 9, Proof: "proof"}
	disk := vfs.NewCrashableMem()
	s := must(openStore(t, disk, "a/"))(t)
	put(t, s, "a/old", "x")
	expectOld := func(s *store, after string) {
		t.Helper()
		if got := contents(t, s); !maps.Equal(got, map[string]string{"a/old": "x"}) || s.head.position.Index != 2 {
			t.Errorf("after %s: %d keys at %v", after, len(got), s.head.position)
		}
	}
	for name, state := range map[string][]byte{
		"fewer prefixes": snapshotOf(t, narrow), "nothing": nil, "other bytes": []byte(`{"a": 1}`), "a half": text[:len(text)*3/4],
		"no end": text[:len(text)-2], "more": append(slices.Clone(text), 0), "a huge length": append(slices.Clone(text[:25]), 1, 'a', 0xff, 0xff, 0xff, 0xff, 7),
	} {
		if err := s.Restore(t.Context(), at, bytes.NewReader(state)); !errors.Is(err, tidewater.ErrSnapshotUnusable) {
			t.Errorf("%s: %v", name, err)
		}
		expectOld(s, name)
	}

	other := must(openStore(t, vfs.NewMem(), "a/"))(t)
	put(t, other, "a/left", strings.Repeat("x", 2*partBytes), "a/over", strings.Repeat("x", partBytes))
	var crashed *vfs.MemFS
	errCut := fmt.Errorf("the line is cut: %w", io.ErrUnexpectedEOF)
	cut := io.MultiReader(bytes.NewReader(snapshotOf(t, other)[:2*partBytes+100<<10]), readFunc(func([]byte) (int, error) {
		check(t, s.sync())
		crashed = disk.CrashClone(vfs.CrashCloneCfg{})
		return 0, io.EOF
	}), iotest.ErrReader(errCut))
	if err := s.Restore(t.Context(), at, cut); !errors.Is(err, errCut) || errors.Is(err, tidewater.ErrSnapshotUnusable) {
		t.Errorf("a snapshot that does not arrive: %v", err)
	}
	for name, s := range map[string]*store{"a cut": s, "a crash": must(openStore(t, crashed, "a/"))(t)} {
		expectOld(s, name)
		check(t, s.Restore(t.Context(), at, bytes.NewReader(text)))
		if got := contents(t, s); !maps.Equal(got, want) || s.head.position != at.Next() {
			t.Errorf("after %s, it loads %q at %v", name, slices.Sorted(maps.Keys(got)), s.head.position)
		}
	}
}

type readFunc func([]byte) (int, error)

func (f readFunc) Read(p []byte) (int, error) { return f(p) }
