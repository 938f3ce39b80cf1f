package trim_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/storage/trim"
)

func TestARemovalMustLeaveARetentionThatKeepsAsMuch(t *testing.T) {
	short, long := facts.Retention{Age: time.Minute}, facts.Retention{Age: time.Hour}
	for name, c := range map[string]struct {
		removed, other   facts.Retention
		leaving, refused bool
	}{
		"alike":                 {removed: short, other: short},
		"another keeps all":     {removed: long},
		"another keeps as long": {removed: long, other: long},
		"that one leaves too":   {removed: long, other: long, leaving: true, refused: true},
		"it keeps longest":      {removed: long, other: short, refused: true},
		"it keeps all":          {other: long, refused: true},
		"it goes by size":       {removed: facts.Retention{Bytes: 1}, other: long, refused: true},
		"it spares snapshots":   {removed: long, other: facts.Retention{Age: time.Hour, PastSnapshot: true}, refused: true},
	} {
		s := trim.Survey{Cores: facts.Founders("c", "a", "b", "c"), Askers: 0b111}
		s.Keeps = facts.Keeps{{Retention: c.removed}, {Retention: c.other}, {Retention: short}}
		s.Cores.Seats[1].Leaving = c.leaving
		if err := s.CheckRemoval(0); (err != nil) != c.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestACoreThatHasJustShortenedItsRetentionIsNoHeir(t *testing.T) {
	s := trim.Survey{Cores: facts.Founders("c", "a", "b"), Askers: 0b11}
	s.Keeps[0].Retention, s.Told[1] = facts.Retention{Age: time.Hour}, facts.Retention{Age: time.Minute}
	if s.CheckRemoval(0) == nil {
		t.Error("the record still says that it keeps all, and that was believed")
	}
}
