package store

import (
	"bytes"
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

func TestALogThatFormat4HadStoppedStaysEnded(t *testing.T) {
	m := newMeta(Identity{Cluster: "test", Cores: 1})
	m.bootstrap = record.Bootstrap{Stage: record.Founded, Manifest: record.Manifest{Rank: 2, Signature: "marks the place"}}
	before, _, found := bytes.Cut(m.encode(), m.bootstrap.AppendSigned([]byte{0}))
	if !found {
		t.Fatal("the file has no place for rivals")
	}
	for _, places := range []int{0, record.MaxCores} {
		half := codec.AppendUint(bytes.Clone(before), places)
		for place := range places {
			half = codec.AppendUint(codec.AppendBytes(half, "core"), place)
		}
		half = sealed(append(half, make([]byte, 100)...))
		got, err := decodeMeta(append(half, half...))
		if want := (record.Bootstrap{Stage: record.Founded, Ended: places > 0}); err != nil || got.bootstrap != want {
			t.Errorf("with %d rivals the bootstrap record is %+v: %v", places, got.bootstrap, err)
		}
	}
}

func TestOnlyTheReleaseThatHasMadeADraftStartsFromIt(t *testing.T) {
	for _, by := range []stream.Format{0, stream.Latest, stream.Latest + 1} {
		for _, stage := range []record.Stage{record.Drafted, record.Founded} {
			config := Config{FS: vfs.OS{}, Dir: t.TempDir(), MarkDir: t.TempDir(), Identity: Identity{Cluster: "test", Cores: 1}}
			f := folder{fs: config.FS, dir: config.Dir}
			formatErr := Format(config.FS, config.Dir, config.Identity)
			m, err := f.readMeta()
			m.draftedBy, m.bootstrap.Stage = by, stage
			if err := errors.Join(formatErr, err, f.writeMeta(m)); err != nil {
				t.Fatal(err)
			}
			log, _, err := Open(config)
			if err == nil {
				err = errors.Join(log.CheckDraft(), log.Close())
			}
			var want error
			if stage == record.Drafted && by != stream.Latest {
				want = ErrOtherRelease
			}
			if !errors.Is(err, want) {
				t.Errorf("a log at stage %d, drafted in format %d, gives the error %v", stage, by, err)
			}
		}
	}
}
