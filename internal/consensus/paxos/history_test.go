package paxos_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

var (
	threeFounders = metadata.Founders("scripted", "a", "b", "c")
	provenDisk    = record.State{Recovered: true, Voter: record.Voter{Whole: true}}
)

// draftOf returns the bootstrap record of a formatted log.
func draftOf(c record.Core, logID uint64) record.Bootstrap {
	bootstrap := record.Bootstrap{Stage: record.Drafted, Epoch: stream.Epoch{FirstIndex: 1}}
	bootstrap.Founders[c] = logID
	return bootstrap
}

func foundedAs(rank, epoch uint64) record.Bootstrap {
	return record.Bootstrap{Stage: record.Founded, Epoch: stream.Epoch{Number: epoch}, Manifest: record.Manifest{Rank: rank}}
}

func historyOf(rank, epoch uint64) record.History {
	return record.History{Manifest: record.Manifest{Rank: rank}, Epoch: stream.Epoch{Number: epoch}}
}

// grownTo returns a list of some founders, and of added cores in the places after them.
func grownTo(size int, founders ...string) metadata.Cores {
	list := metadata.Founders("scripted", founders...)
	list.Generation = uint64(2 * (size - len(founders)))
	for place := len(founders); place < size; place++ {
		list.Seats[place] = metadata.Seat{Name: "added", Ticket: uint64(place), Role: metadata.Voter}
	}
	return list
}

// wordOf returns the Seating of a core in a list.
func wordOf(bootstrap record.Bootstrap, list metadata.Cores, from record.Core) paxos.Seating {
	return paxos.Seating{Bootstrap: bootstrap, Cores: list, Ticket: list.Seats[from].Ticket}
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

func TestOnlyALaterHistoryThatCountsEndsACore(t *testing.T) {
	s := &script{t: t, cores: make([]*member, 3)}
	for _, c := range s.all() {
		s.bootListening(c, paxos.Config{Cores: threeFounders, Bootstrap: foundedAs(2, 50), State: provenDisk})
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
		s.bootListening(c, paxos.Config{Ticket: uint64(c), Cores: grownTo(3, "a"), Bootstrap: foundedAs(1, 1), State: provenDisk})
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
		word := wordOf(foundedAs(1, 1), metadata.Founders("scripted", "a"), 0)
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
			s.bootListening(c, paxos.Config{Cores: threeFounders, Bootstrap: foundedAs(2, 2), State: provenDisk})
		} else {
			s.bootListening(c, paxos.Config{Ticket: uint64(c), Cores: list, Bootstrap: foundedAs(1, 1), State: provenDisk})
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
				s.bootListening(c, paxos.Config{Cores: threeFounders, Bootstrap: foundedAs(2, 2), State: disk})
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
