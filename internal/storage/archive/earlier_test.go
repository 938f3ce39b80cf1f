package archive_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

const firstEpoch = `^0+1-\d+`

// newRestoredBed has an archive of two epochs, the later of which has reached a format.
func newRestoredBed(t *testing.T, format stream.Format) *bed {
	b := newTrimmedBed(t, true, 9)
	b.log.Finalize(format)
	b.log.Grow(1, "a")
	b.write()
	return b
}

func TestVerifyNoticesThatACopyLacksAllOfAnEpoch(t *testing.T) {
	b := newRestoredBed(t, stream.Format7)
	whole := b.store.Objects()
	b.store.SetObjects(cutCopies(whole, firstEpoch)[" "+firstEpoch])
	must(0, b.writeUnregistered())(t)
	if err := b.verify().Err(); err == nil || !strings.Contains(err.Error(), "all of this epoch is missing") {
		t.Errorf("verify says %v of an archive that begins at %d", err, b.history().Oldest.NextIndex)
	}
	b.finishCopy(whole)
	b.hasAllFrom(1)
}

func TestVerifyNoticesBeforeFinalizeThatACopyLacksAllOfAnEpoch(t *testing.T) {
	b := newRestoredBed(t, stream.Format6)
	b.store.SetObjects(cutCopies(b.store.Objects(), firstEpoch)[" "+firstEpoch])
	if b.writeUnregistered() == nil && b.verify().Err() == nil && b.history().Oldest.NextIndex > 1 {
		t.Errorf("the writer and verify pass an archive that now begins at %d", b.history().Oldest.NextIndex)
	}
}

// cutToTrace leaves of the first epoch what v0.5.0's retention does. Unless span is 0, a writer has recorded that retention.
func (b *bed) cutToTrace(span time.Duration) {
	rest := firstEpoch + `(.receipt|/(manifest|starts|end|blocks|checkpoints|snapshots|gaps))`
	objects := cutCopies(b.store.Objects(), rest)[" "+rest]
	if span != 0 {
		objects[fmt.Sprintf("retentions/%020d", span)] = []byte{}
	}
	b.store.SetObjects(objects)
}

func TestVerifyNoticesACopyThatHasOnlyTheTraceOfAnEpoch(t *testing.T) {
	for _, span := range []time.Duration{0, math.MaxInt64} { // The last is that of a follower that keeps all.
		b := newRestoredBed(t, stream.Format6)
		b.cutToTrace(span)
		if err := b.verify().Err(); err == nil || !strings.Contains(err.Error(), "all of this epoch is missing") {
			t.Errorf("with the span %v, verify says %v", span, err)
		}
	}
}

// It has the same objects as the sound archive in TestVerifyMissesNoEpochThatTheLastReleaseHasRemoved.
func TestVerifyDoubtsACopyThatHasOnlyTheTraceOfAnEpochBesideARetention(t *testing.T) {
	b := newRestoredBed(t, stream.Format6)
	if doubts := b.verify().Doubts; len(doubts) != 0 {
		t.Errorf("verify doubts a whole archive: %q", doubts)
	}
	b.cutToTrace(time.Microsecond)
	if doubts := b.verify().Doubts; len(doubts) != 1 {
		t.Errorf("verify has the doubts %q", doubts)
	}
}

func TestVerifyNoticesACopyThatWasCutAfterFinalizeBesideARetention(t *testing.T) {
	b := newRestoredBed(t, stream.Format6)
	b.log.Finalize(stream.Format7)
	b.log.Grow(1, "a")
	b.write()
	b.cutToTrace(time.Microsecond)
	if err := b.verify().Err(); err == nil || !strings.Contains(err.Error(), "all of this epoch is missing") {
		t.Errorf("verify says %v", err)
	}
}

func TestVerifyMissesNoEpochThatTheRetentionHasRemoved(t *testing.T) {
	for _, format := range []stream.Format{stream.Format6, stream.Format7} {
		b := newRestoredBed(t, format)
		b.log.Grow(20, "a")
		b.write(retaining(5 * time.Second))
		if report := b.verify(); len(report.Epochs) != 1 || report.Err() != nil || hasAny(b.store.Objects(), firstEpoch) {
			t.Errorf("in format %d, %d epochs are left, and verify says %v", format, len(report.Epochs), report.Err())
		}
	}
}

func TestVerifyMissesNoEpochThatTheLastReleaseHasRemoved(t *testing.T) {
	b := newRestoredBed(t, stream.Format6)
	b.cutToTrace(time.Microsecond)
	b.log.Finalize(stream.Format7)
	b.log.Grow(1, "a")
	b.write()
	if report := b.verify(); len(report.Epochs) != 1 || report.Err() != nil {
		t.Errorf("%d epochs are left, and verify says %v", len(report.Epochs), report.Err())
	}
}
