package archive_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/knownbug"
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
	var failure error
	if b.writeUnregistered() == nil && b.verify().Err() == nil && b.history().Oldest.NextIndex > 1 {
		failure = fmt.Errorf("the writer and verify pass an archive that now begins at %d", b.history().Oldest.NextIndex)
	}
	knownbug.Always(t, "Until `finalize`, `verify` passes a copy of an archive that lacks all of its first epochs", failure)
}

func TestVerifyMissesNoEpochThatTheRetentionHasRemoved(t *testing.T) {
	b := newRestoredBed(t, stream.Format7)
	b.log.Grow(20, "a")
	b.write(retaining(5 * time.Second))
	if report := b.verify(); len(report.Epochs) != 1 || report.Err() != nil {
		t.Errorf("%d epochs are left, and verify says %v", len(report.Epochs), report.Err())
	}
}

func TestNoEpochIsWitnessedWhileAWriterOfTheLastReleaseMayRemoveIt(t *testing.T) {
	if witnesses := newRestoredBed(t, stream.Format6).names("/earlier/"); len(witnesses) > 0 {
		t.Errorf("the archive has %v", witnesses)
	}
}
