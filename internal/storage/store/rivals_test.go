package store

import (
	"bytes"
	"testing"

	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/base/codec"
)

func TestALogThatFormat4HadStoppedStaysEnded(t *testing.T) {
	m := newMeta(Identity{Cluster: "test", Cores: 1})
	m.charter = record.Charter{Stage: record.Founded, Manifest: record.Manifest{Rank: 2, Signature: "marks the place"}}
	before, _, found := bytes.Cut(m.encode(), m.charter.AppendSigned([]byte{0}))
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
		if want := (record.Charter{Stage: record.Founded, Ended: places > 0}); err != nil || got.charter != want {
			t.Errorf("with %d rivals the charter is %+v: %v", places, got.charter, err)
		}
	}
}
