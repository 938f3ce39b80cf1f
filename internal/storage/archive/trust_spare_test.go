package archive_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// An interrupted removal leaves a dated revocation, and no ending.
func TestASpareUndoesNoRemovalThatWasInterrupted(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		b := newFullBed(t)
		reader := b.revokeCore(0)
		b.log.Append(time.Second)
		b.log.Grow(1, "invented")
		b.write()
		if b.history().Trust(t.Context(), reader) == nil {
			t.Fatal("it passes without a spare")
		}
		undated := identity.EffectiveAt(b.log.Last().Time.UTC()).Add(time.Nanosecond)
		must(reader.AddRevocations(must(b.cluster.Revoke("core-1", undated))(b)))(b)
		if b.history().Trust(t.Context(), reader) == nil {
			failure = errors.New("it passes once the reader has the spare's revocation")
		}
	})
	knownbug.Always(t, "After an interrupted `cores remove`, `cores replace` lets that core's key forge an archive",
		"it passes once the reader has the spare's revocation", failure)
}
