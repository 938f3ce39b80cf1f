package metadata

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tidewater.example/tidewater/internal/stream"
)

// wishModel is the rule in its simplest form, for one registered archive and no snapshots.
type wishModel struct {
	reported, trim, expiry, deleted uint64
	inDoubt                         bool
}

// step returns a random change, and takes it into account.
func (m *wishModel) step(random *rand.Rand, s State, block *stream.Header) Change {
	index := func() uint64 { return m.deleted + random.Uint64N(9) }
	switch random.IntN(11) {
	case 0:
		m.reported = index()
		return ReportArchive{ID: "A", NextIndex: m.reported + 1}
	case 1:
		before := min(index(), m.reported)
		m.trim = max(m.trim, before)
		return Trim{Before: before}
	case 2:
		before := index()
		m.expiry = max(m.expiry, before)
		return Expire{Version: s.KeepsVersion, Before: before}
	case 3:
		m.trim = 0
		return CancelTrim{}
	case 4:
		m.expiry = 0
		return Retain{Version: s.KeepsVersion}
	case 5:
		m.trim, m.expiry, m.inDoubt = 0, 0, true
		block.Restores++
		return Barrier{}
	case 6: // None of these is the word of the archive's writer in this branch.
		look := Look{AskedIn: block.Number, Expiring: 999, NextIndex: 999}
		others := []Change{
			Clear{ID: "B", NextIndex: 999, TrimBefore: 999, ExpireBefore: 999},
			Clear{ID: "A", Branch: 7, NextIndex: 999, TrimBefore: 999, ExpireBefore: 999},
			RegisterArchive{Name: "second", ID: "B"}, Inquire{Before: 999}, ConfirmArchive{ID: "A", Look: look},
		}
		return others[random.IntN(len(others))]
	case 7, 8:
		pass := PassToken{ID: "A", From: s.Archives["main"].Token, To: fmt.Sprint(block.Number), Chosen: random.IntN(4) > 0}
		m.inDoubt = m.inDoubt && !pass.Chosen
		return pass
	default:
		c := Clear{ID: "A", NextIndex: index() + 1, TrimBefore: index(), ExpireBefore: index()}
		if m.inDoubt {
			return c
		}
		wished := max(min(m.trim, c.TrimBefore), min(m.expiry, c.ExpireBefore))
		m.deleted, m.expiry = max(m.deleted, min(wished, m.reported, c.NextIndex-1)), 0
		return c
	}
}

func TestOnlyTheWritersChangeDeletesBesideAnArchive(t *testing.T) {
	for seed := range uint64(50) {
		random, model := rand.New(rand.NewPCG(seed, 0)), wishModel{deleted: 1}
		s := State{Format: stream.Format7, Archives: Archives{"main": {ID: "A"}}}
		block := stream.Header{Format: stream.Format7, FirstIndex: 1, Count: 10_000}
		for range 500 {
			block.Number++
			change, next := model.step(random, s, &block), s.clone()
			if change.apply(&next, block).Refusal == "" {
				s = next
			}
			var question Question
			if due := min(max(model.trim, model.expiry), model.reported); due > model.deleted && !model.inDoubt {
				question.LastIndex = due
			}
			if max(s.DeletedBefore(), 1) != model.deleted || s.QuestionFor(s.Archives["main"], block) != question {
				t.Fatalf("seed %d: after %T%+[2]v the state is %+v, and the model %+v", seed, change, s, model)
			}
		}
		if model.deleted == 1 {
			t.Errorf("seed %d has deleted nothing", seed)
		}
	}
}

func TestAfterARestoreOnlyAnOperatorsExchangeLetsAWriterRelease(t *testing.T) {
	s := State{Format: stream.Format7, Archives: Archives{"main": {ID: "A", Token: "1"}}, Replaced: []Replaced{{}}}
	block, copies := stream.Header{Format: stream.Format7, Restores: 9}, []uint64{NumberOf(stream.Snapshot{})}
	for _, step := range []struct {
		change  Change
		refusal Refusal
		inDoubt bool
	}{
		{PassToken{ID: "A", From: "1", To: "2"}, TokenPassed, true},
		{PassToken{ID: "A", From: "1", To: "1", Chosen: true}, "", true}, // It would outdate no clone.
		{PassToken{ID: "A", From: "0", To: "2", Chosen: true}, TokenPassed, true},
		{RegisterArchive{Name: "main", ID: "A"}, "", true},
		{RegisterArchive{Name: "main", ID: "B", Replaces: "A"}, "", true},
		{NoteCopies{ID: "B", Numbers: copies}, Overtaken, true},
		{PassToken{ID: "B", To: "2", Chosen: true}, "", false},
		{RegisterArchive{Name: "main", ID: "C", Replaces: "B"}, "", false},
		{NoteCopies{ID: "C", Numbers: copies}, "", false},
	} {
		verdict := step.change.apply(&s, block)
		if verdict.Refusal != step.refusal || (s.ArchiveInDoubt(block).Refusal != "") != step.inDoubt {
			t.Fatalf("%T%+[1]v gets %v, and leaves %+v", step.change, verdict, s.Archives)
		}
	}
	if len(s.Replaced) > 0 {
		t.Error("the replaced snapshot stays")
	}
}

func TestAChangeOfTheCoresCallsOffTheRetentionsWish(t *testing.T) {
	s := State{Format: stream.Format7, Archives: Archives{"main": {ID: "A", NextIndex: 90}}}
	Expire{Before: 50}.apply(&s, end)
	if s.OpenWishes(end).Expiry.Before != 50 {
		t.Fatalf("the wishes are %+v", s.Wishes)
	}
	s.Cores.Generation++ // A new core keeps all, until it has told its retention.
	Clear{ID: "A", NextIndex: 90, ExpireBefore: 50}.apply(&s, end)
	if s.DeletedBefore() != 0 {
		t.Errorf("the log is deleted before %d", s.DeletedBefore())
	}
}

func TestNoRetentionIsProposedBesideAnArchiveInFormat5(t *testing.T) {
	s := State{Archives: Archives{"main": {ID: "A", NextIndex: 90}}}
	if (Expire{Before: 50}).Advances(s, end) {
		t.Error("it would delete on the word of a report")
	}
}
