package paxos_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/agreement/paxos"
	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/agreement/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

var (
	threeFounders = facts.Founders("scripted", "a", "b", "c")
	provenDisk    = record.State{Sure: true, Voter: record.Voter{Whole: true}}
)

// draftOf returns the charter of a formatted log, with a manifest unless the rank is 0.
func draftOf(c record.Core, rank uint64) record.Charter {
	charter := record.Charter{Stage: record.Drafted, Epoch: stream.Epoch{FirstIndex: 1}}
	charter.Founders[c] = 1 + uint64(c)
	if rank > 0 {
		charter.Manifest = record.Manifest{Rank: rank, Origin: charter.Origin()}
	}
	return charter
}

func foundedAs(rank, epoch uint64) record.Charter {
	return record.Charter{Stage: record.Founded, Epoch: stream.Epoch{Number: epoch}, Manifest: record.Manifest{Rank: rank}}
}

func historyOf(rank, epoch uint64) record.History {
	return record.History{Manifest: record.Manifest{Rank: rank}, Epoch: stream.Epoch{Number: epoch}}
}

// grownTo returns a list of some founders, and of added cores in the places after them.
func grownTo(size int, founders ...string) facts.Cores {
	list := facts.Founders("scripted", founders...)
	list.Generation = uint64(2 * (size - len(founders)))
	for place := len(founders); place < size; place++ {
		list.Seats[place] = facts.Seat{Name: "added", Ticket: uint64(place), Role: facts.Voter}
	}
	return list
}

// wordOf returns the Seating of a core in a list.
func wordOf(charter record.Charter, list facts.Cores, from record.Core) paxos.Seating {
	return paxos.Seating{Charter: charter, Cores: list, Ticket: list.Seats[from].Ticket}
}

// bootListening starts a core, which listens through one talk, and not through two.
func (s *script) bootListening(c record.Core, cfg paxos.Config) {
	seq, err := sequencer.Replay(sequencer.DefaultLimits, cfg.State, nil)
	if err != nil {
		s.t.Fatal(err)
	}
	s.runs++
	m := &member{}
	cfg.Self, cfg.Run, cfg.Draw, cfg.Sequencer, cfg.Policy, cfg.ListenFor = c, s.runs, 1000*uint64(s.runs), seq, &m.policy, 600*time.Millisecond
	m.Node = paxos.New(s.now, cfg)
	s.cores[c] = m
}

func drafts(t *testing.T, rank uint64) *script {
	s := &script{t: t, cores: make([]*member, 3)}
	for _, c := range s.all() {
		s.bootListening(c, paxos.Config{Cores: threeFounders, Charter: draftOf(c, rank), State: oldDisk})
	}
	return s
}

// expectFounded lets all cores talk for long enough to found an epoch.
func (s *script) expectFounded(when string, want bool) {
	s.t.Helper()
	for range 4 {
		s.talk(s.all()...)
	}
	for c, m := range s.cores {
		if stage := m.Founding().Stage; (stage == record.Founded) != want || stage == record.Pledged {
			s.t.Fatalf("%s, core %d is at %+v", when, c, m.Founding())
		}
	}
}

func (s *script) authorizeAll(m record.Manifest) {
	for _, core := range s.cores {
		core.Authorize(m)
	}
}

func TestADraftIsFoundedOnlyUnderAManifestForItsOrigin(t *testing.T) {
	s := drafts(t, 0)
	s.expectFounded("with no manifest", false)
	manifest := draftOf(0, 2).Manifest
	foreign := manifest
	foreign.Origin.Hash[0]++
	s.authorizeAll(foreign)
	s.expectFounded("with that of another backup", false)
	s.authorizeAll(manifest)
	s.expectFounded("with its own", true)
}

func TestADraftNeedsAManifestAsHighAsAnyThatCounts(t *testing.T) {
	const latestEpoch = 1 << 50 // far ahead of the cores' clocks
	s := drafts(t, 2)
	s.cores[0].LearnHistory(historyOf(3, latestEpoch))
	s.expectFounded("below a history that counts", false)
	if wanted := s.cores[0].WantedManifest(); !s.cores[0].Founding().Unsigned || wanted.Rank != 3 {
		t.Fatalf("it is at %+v, and wants a manifest above %d", s.cores[0].Founding(), wanted.Rank)
	}
	s.authorizeAll(draftOf(0, 3).Manifest)
	s.expectFounded("under the same manifest", true)
	if m := s.cores[0]; m.Ended() || m.View().Me().Epoch.Number <= latestEpoch {
		t.Errorf("its epoch is %d", m.View().Me().Epoch.Number)
	}
}

func TestADraftIsNotFoundedBesideCoresThatWereAdded(t *testing.T) {
	for _, heardBy := range [][]record.Core{nil, {0}, {2}} {
		s := drafts(t, record.FirstRank)
		s.talk(s.all()...)
		for _, c := range heardBy {
			s.deliver(3, c, wordOf(foundedAs(record.FirstRank, 1), grownTo(4, "a", "b", "c"), 3))
		}
		s.expectFounded("under the first manifest", heardBy == nil)
		s.authorizeAll(draftOf(0, record.FirstRank+1).Manifest)
		s.expectFounded("under a higher one", true)
	}
}

func TestOnlyALaterHistoryThatCountsEndsACore(t *testing.T) {
	s := &script{t: t, cores: make([]*member, 3)}
	for _, c := range s.all() {
		s.bootListening(c, paxos.Config{Cores: threeFounders, Charter: foundedAs(2, 50), State: provenDisk})
	}
	s.talk(s.all()...)
	s.elect(0, 1, 2)
	for number, step := range []struct {
		tell func(c record.Core)
		want []uint64
	}{
		{func(c record.Core) { s.cores[c].LearnHistory(historyOf(1, 60)) }, []uint64{1}},
		{func(c record.Core) { s.cores[c].LearnHistory(historyOf(2, 50)) }, []uint64{1, 2}},
		{func(c record.Core) { s.deliver(3, c, wordOf(draftOf(3, 9), grownTo(4, "a", "b", "c"), 3)) }, []uint64{1, 2, 3}},
		{func(c record.Core) { s.cores[c].LearnHistory(historyOf(3, 40)) }, []uint64{1, 2, 3}},
	} {
		step.tell(1)
		step.tell(2)
		s.submit(0, uint64(number+1))
		s.talk(s.all()...)
		s.expect(0, step.want...)
	}
	s.cores[1].said = nil
	if s.talk(s.all()...); !s.cores[1].Ended() || s.cores[1].said != nil {
		t.Errorf("a core of the replaced history says %+v", s.cores[1].said)
	}
}

// leftovers runs two added cores. Their founder is down.
func leftovers(t *testing.T) *script {
	s := &script{t: t, cores: make([]*member, 3)}
	for _, c := range []record.Core{1, 2} {
		s.bootListening(c, paxos.Config{Ticket: uint64(c), Cores: grownTo(3, "a"), Charter: foundedAs(1, 1), State: provenDisk})
	}
	return s
}

func TestAddedCoresListenBeforeTheyConfirmEachOther(t *testing.T) {
	s := leftovers(t)
	for _, want := range []bool{false, true} {
		if s.talk(1, 2); s.cores[1].Confirmed() != want {
			t.Errorf("at %v, confirmed is %v", s.now, !want)
		}
	}
}

func TestAnOldCopyOfTheOnlyFounderEndsTheCoresThatItHasReplaced(t *testing.T) {
	for _, firstBlock := range []uint64{1, 1000} {
		s := leftovers(t)
		s.talk(1, 2)
		s.talk(1, 2)
		s.elect(1, 2)
		s.submit(1, 1)
		s.talk(1, 2)
		word := wordOf(foundedAs(1, 1), facts.Founders("scripted", "a"), 0)
		word.Last = stream.Header{Number: 1000, FirstIndex: 1, Branch: stream.Branch{Number: 8, FirstIndex: 1, FirstBlock: firstBlock}}
		if s.deliver(0, 1, word); s.cores[1].Ended() != (firstBlock == 1) {
			t.Errorf("after a branch from block %d, ended is %v", firstBlock, s.cores[1].Ended())
		}
	}
}

func TestLeftoversThatAreAMajorityDrawNoEmptyCoreIn(t *testing.T) {
	s, list := &script{t: t, cores: make([]*member, 7)}, grownTo(7, "a", "b", "c")
	s.bootListening(0, paxos.Config{Cores: threeFounders})
	for c := record.Core(1); c < 7; c++ {
		if c < 3 {
			s.bootListening(c, paxos.Config{Cores: threeFounders, Charter: foundedAs(2, 2), State: provenDisk})
		} else {
			s.bootListening(c, paxos.Config{Ticket: uint64(c), Cores: list, Charter: foundedAs(1, 1), State: provenDisk})
		}
	}
	s.deliver(3, 0, wordOf(foundedAs(1, 1), list, 3))
	s.cores[0].LearnHistory(historyOf(2, 2)) // from the first connection to any node that knows
	for range 3 {
		s.talk(0, 3, 4, 5, 6)
	}
	if f := s.cores[0].Founding(); f.Stage != record.Blank {
		t.Fatalf("beside the leftovers, the empty core is at %+v", f)
	}
	if s.talk(s.all()...); s.cores[0].View().Me().Epoch.Number != 2 {
		t.Errorf("beside all, it is at %+v", s.cores[0].Founding())
	}
}

func TestAnEmptyCoreIsNotStrandedByTheListOfAnotherHistory(t *testing.T) {
	for name, word := range map[string]paxos.Seating{
		"an undone one that has the founders": wordOf(foundedAs(1, 1), grownTo(4, "a", "b", "c"), 3),
		"an undone one that lacks them":       wordOf(foundedAs(1, 1), grownTo(4, "a"), 3),
		"an undone one with a later epoch":    wordOf(foundedAs(1, 3), grownTo(4, "a"), 3),
		"a restore that nobody has founded":   wordOf(draftOf(3, 9), grownTo(4, "a"), 3),
	} {
		for _, disk := range []record.State{provenDisk, oldDisk} { // After a blackout the others wait for it.
			s := &script{t: t, cores: make([]*member, 3)}
			s.bootListening(0, paxos.Config{Cores: threeFounders})
			for _, c := range []record.Core{1, 2} {
				s.bootListening(c, paxos.Config{Cores: threeFounders, Charter: foundedAs(2, 2), State: disk})
				if !word.Cores.Holds(c, 0) {
					s.cores[c].policy.gone = paxos.Only(0)
				}
			}
			for range 4 {
				s.deliver(3, 0, word)
				s.talk(s.all()...)
			}
			if m := s.cores[0]; m.View().Me().Epoch.Number != 2 || m.Cores().Generation != 0 {
				t.Errorf("after the list of %s, the empty core is at %+v, with a list of generation %d", name, m.Founding(), m.Cores().Generation)
			}
		}
	}
}

func TestADraftTakesNoManifestFromAFoundedCore(t *testing.T) {
	spent := draftOf(2, 2)
	spent.Stage, spent.Epoch.Number = record.Founded, 5
	s := drafts(t, 0)
	s.deliver(2, 0, &paxos.Status{From: 2, Run: 99, Seq: 1, Epoch: spent.Epoch, Charter: &spent})
	s.step(0)
	s.expectFounded("with the manifest of a founded core", false)
}

func TestADraftLeftFromAnEarlierRestoreSignsForNoOther(t *testing.T) {
	const spent = 5
	for _, own := range []uint64{0, record.FirstRank} { // restored, or formatted
		s := drafts(t, own)
		s.cores[2].Authorize(draftOf(2, spent).Manifest)
		s.expectFounded("beside a draft that was signed for an earlier founding", false)
		s.cores[0].Authorize(draftOf(0, spent+1).Manifest)
		s.cores[1].Authorize(draftOf(1, spent+2).Manifest)
		s.expectFounded("once the authority has signed for each", true)
	}
}
