package retention_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/server/retention"
)

func TestARemovalMustLeaveARetentionThatKeepsAsMuch(t *testing.T) {
	short, long := metadata.Retention{Age: time.Minute}, metadata.Retention{Age: time.Hour}
	for name, c := range map[string]struct {
		removed, other   metadata.Retention
		leaving, refused bool
	}{
		"alike":                 {removed: short, other: short},
		"another keeps all":     {removed: long},
		"another keeps as long": {removed: long, other: long},
		"that one leaves too":   {removed: long, other: long, leaving: true, refused: true},
		"it keeps longest":      {removed: long, other: short, refused: true},
		"it keeps all":          {other: long, refused: true},
		"it goes by size":       {removed: metadata.Retention{Bytes: 1}, other: long, refused: true},
		"it spares snapshots":   {removed: long, other: metadata.Retention{Age: time.Hour, PastSnapshot: true}, refused: true},
	} {
		s := retention.Survey{Cores: metadata.Founders("c", "a", "b", "c"), Askers: 0b111}
		s.Keeps = metadata.Keeps{{Retention: c.removed}, {Retention: c.other}, {Retention: short}}
		s.Cores.Seats[1].Leaving = c.leaving
		if err := s.CheckRemoval(0); (err != nil) != c.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestACoreThatHasJustShortenedItsRetentionIsNoSuccessor(t *testing.T) {
	s := retention.Survey{Cores: metadata.Founders("c", "a", "b"), Askers: 0b11}
	s.Keeps[0].Retention, s.Told[1] = metadata.Retention{Age: time.Hour}, metadata.Retention{Age: time.Minute}
	if s.CheckRemoval(0) == nil {
		t.Error("the record still says that it keeps all, and that was believed")
	}
}
