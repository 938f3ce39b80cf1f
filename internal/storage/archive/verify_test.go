package archive_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive"
)

func TestHarmToAnyObjectIsFoundAndRepaired(t *testing.T) {
	b := newFullBed(t)
	b.write()
	whole := b.store.Objects()
	for harm, spoil := range map[string]func([]byte) []byte{
		"deleted":   func([]byte) []byte { return nil },
		"emptied":   func([]byte) []byte { return []byte{} },
		"cut short": func(object []byte) []byte { return object[:len(object)/2] },
		"swapped":   func([]byte) []byte { return whole[b.names("/blocks/")[0]] },
		"flipped": func(object []byte) []byte {
			object = bytes.Clone(object)
			object[len(object)/2] ^= 0x80
			return object
		},
	} {
		for name, object := range whole {
			b.store.SetObjects(whole)
			if len(object) == 0 || bytes.Equal(spoil(object), object) {
				continue
			}
			b.set(name, spoil(object))
			if b.verify().Err() == nil {
				t.Errorf("%s was %s, unnoticed", name, harm)
			}
			if got, err := b.read(b.log, 0, archive.Query{}); err == nil && (got.First != 1 || got.Next != 43) {
				t.Errorf("%s was %s, and a reader got only %v", name, harm, got)
			}
			if name != "archive" { // Only an operator can say that this is the same archive.
				t.Log(name, "was", harm)
				b.write(repairing)
				b.hasAllFrom(1)
			}
		}
	}
}

func TestTheLossOfTheNewestRunsIsFound(t *testing.T) {
	b := newFullBed(t)
	b.write()
	for _, name := range b.names("/blocks/")[3:] {
		b.set(name, nil)
	}
	if err := b.verify().Err(); err == nil || !strings.Contains(err.Error(), "the commands 17 to 42") {
		t.Error(err)
	}
}

func TestSignaturesOutlastTheirCores(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		b := newFullBed(t)
		b.write()
		time.Sleep(time.Second)
		b.core = b.cluster.Core(1)
		must(b.core.AddRevocations(must(b.cluster.Revoke("core-1", time.Now()))(t)))(t)
		b.log.Grow(5, "a")
		b.write()
		time.Sleep(time.Until(b.core.Self().Expiry) + 100*24*time.Hour)
		b.hasAllFrom(1)
		if signers := b.verify().Epochs[0].Signers; !slices.Equal(signers, []string{"core-1", "core-2"}) {
			t.Errorf("signed by %v", signers)
		}
	})
}

func TestARunThatNoCoreOfTheClusterSignedIsRefused(t *testing.T) {
	b, stranger, nobody := newFullBed(t), newFullBed(t), newFullBed(t)
	b.write()
	stranger.write()
	unsigned := nobody.log.Source(nobody.core)
	unsigned.Credentials = nil
	nobody.write(func(w *archive.Writer) { w.Source = unsigned })
	nobody.hasAllFrom(1)

	reader := b.cluster.Credentials(identity.Client, "reader")
	if err := b.history().Trust(t.Context(), reader); err != nil {
		t.Error(err)
	}
	name := b.names("/blocks/")[2]
	for _, other := range []*bed{stranger, nobody} {
		b.set(name, other.store.Objects()[name])
		if _, err := b.read(b.log, 0, archive.Query{}); err == nil || !strings.Contains(err.Error(), "signature") {
			t.Errorf("a reader got %v", err)
		}
		if b.verify().Err() == nil || other.history().Trust(t.Context(), reader) == nil {
			t.Error("it passes for the cluster's")
		}
	}
}

func TestOnlyTheLossOfARunCostsAReaderAnyCommand(t *testing.T) {
	b := newFullBed(t)
	b.write()
	whole := b.store.Objects()
	for name := range whole {
		b.store.SetObjects(whole)
		b.set(name, nil)
		if got, err := b.read(b.log, 0, archive.Query{}); (got.Next == 43) == strings.Contains(name, "/blocks/") {
			t.Errorf("without %s, read %v: %v", name, got, err)
		}
	}
}

func TestTheLossOfObjectsWithTheirReceiptsIsFound(t *testing.T) {
	for _, folder := range []string{"checkpoints", "snapshots"} {
		virtual.Run(t, folder, func(t *testing.T) {
			b := newFullBed(t)
			b.log.Trim(11)
			b.write()
			for _, name := range b.names(folder) {
				b.set(name, nil)
			}
			if b.verify().Err() == nil {
				t.Error("verify passes")
			}
			b.write()
			b.hasAllFrom(21)
		})
	}
}

func TestASnapshotWithoutItsCommandsIsFound(t *testing.T) {
	b := newFullBed(t)
	b.log.MakeCheckpoint()
	b.log.Grow(1, "a")
	b.log.Trim(22) // The metadata know of no trim, as after the retention of v0.4.0.
	b.write()
	if err := b.verify().Err(); err == nil || !strings.Contains(err.Error(), "needs the commands from 21 on") {
		t.Error(err)
	}
}

func TestAnUnsignedEpochDoesNotReplaceSignedOnes(t *testing.T) {
	b, nobody := newFullBed(t), newFullBed(t)
	b.write()
	unsigned := nobody.log.Restore(5).Source(b.core)
	unsigned.Credentials = nil
	nobody.write(func(w *archive.Writer) { w.Source = unsigned })
	for _, name := range nobody.names("200/") {
		b.set(name, nobody.store.Objects()[name])
	}
	if _, err := openHistory(t.Context(), b.store, 0); !isA[*archive.DamageError](err) {
		t.Error(err)
	}
}

func TestARepairReachesBackBeforeARestore(t *testing.T) {
	b := newFullBed(t)
	b.log.Publish("yard_7", []byte("state"))
	b.log.Append(time.Millisecond)
	b.write()
	old, earlier := b.log, b.names("100/")
	b.log = old.Restore(22)
	b.log.Publish("yard_7", []byte("state"))
	b.log.Grow(3, "b")
	b.log.MakeCheckpoint()
	b.write()
	whole := b.store.Objects()
	for _, name := range earlier {
		for _, content := range [][]byte{nil, []byte("rot")} {
			if len(whole[name]) == 0 {
				continue
			}
			b.store.SetObjects(whole)
			b.set(name, content)
			irreplaceable := strings.Contains(name, "/checkpoints/") || strings.HasSuffix(name, "/end")
			if err := b.once(repairing); (err != nil) != irreplaceable || (b.verify().Err() != nil) != irreplaceable {
				t.Errorf("with %q in %s, a repair gave %v, and verify %v", content, name, err, b.verify().Err())
			}
			got, err := b.read(old, 100, archive.Query{})
			if got.Next != 43 || (err != nil && !irreplaceable) || len(b.verify().Epochs[0].Accepted) > 0 {
				t.Errorf("with %q in %s, it read %v: %v", content, name, got, err)
			}
		}
	}
}

// revokeCore returns credentials by which the bed's core is revoked, so long after the log's last block.
func (b *bed) revokeCore(after time.Duration) *identity.Credentials {
	reader := b.cluster.Credentials(identity.Client, "reader")
	must(reader.AddRevocations(must(b.cluster.Revoke("core-1", identity.EffectiveAt(b.log.Last().Time.UTC()).Add(after)))(b)))(b)
	return reader
}

func TestAnArchiveThatACoreSignedAfterItsRevocationIsRefused(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		b := newFullBed(t)
		reader := b.revokeCore(0)
		for _, step := range []struct {
			name    string
			change  func()
			refused bool
		}{
			{"what it signed in its time", func() {}, false},
			{"a later block without commands", func() { b.log.Append(time.Second) }, false},
			{"later commands", func() { b.log.Grow(1, "invented") }, true},
			{"an idle run after those", func() { b.log.Append(time.Hour) }, true},
			{"an idle branch after that", func() {
				b.log = b.log.RollBack(b.log.Last().Number)
				b.log.Append(time.Second)
			}, true},
			{"another core's run after all", func() {
				b.core = b.cluster.Core(1)
				b.log.Append(time.Second)
			}, false},
		} {
			step.change()
			b.write()
			if err := b.history().Trust(t.Context(), reader); (err != nil) != step.refused || isA[*archive.RevokedError](err) != step.refused {
				t.Errorf("with %s: %v", step.name, err)
			}
		}
	})
}

func TestAnArchiveThatEndsDuringAChangeOfKeysPasses(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		b := newFullBed(t)
		b.write()
		reader := b.revokeCore(-time.Minute - time.Nanosecond) // It spares a file that was issued then.
		if err := b.history().Trust(t.Context(), reader); err != nil {
			t.Error(err)
		}
	})
}

func TestAnArchiveThatARevokedCoreHasDatedBackIsRefused(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		b := newFullBed(t)
		reader := b.revokeCore(time.Hour)
		b.log.Grow(1, "invented")
		b.write()
		if b.history().Trust(t.Context(), reader) == nil {
			failure = errors.New("it passes for the cluster's")
		}
	})
	knownbug.Always(t, "A revoked core's key can forge what an archive has from before the revocation",
		"it passes for the cluster's", failure)
}
