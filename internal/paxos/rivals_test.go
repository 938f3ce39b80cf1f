package paxos_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// wordOfAdded is the Seating of a core that was added in the fourth place.
func wordOfAdded(epoch uint64, quorate bool) paxos.Seating {
	list := facts.Founders("scripted", "a", "b", "c")
	list.Generation, list.Seats[3] = 2, facts.Seat{Name: "added", Ticket: 7, Role: facts.Voter}
	return paxos.Seating{Charter: record.Charter{Stage: record.Founded, Epoch: stream.Epoch{Number: epoch}}, Cores: list, Ticket: 7, Quorate: quorate}
}

// bootListening starts a core of three, which listens through one talk, and not through two.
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

func TestADraftIsNotFoundedBesideCoresThatWereAdded(t *testing.T) {
	for _, heardBy := range [][]record.Core{nil, {0}, {2}} {
		s := &script{t: t, cores: make([]*member, 3)}
		for _, c := range s.all() {
			charter := record.Charter{Stage: record.Drafted, Epoch: stream.Epoch{FirstIndex: 1}}
			charter.Founders[c] = 1 + uint64(c)
			s.bootListening(c, paxos.Config{Cores: facts.Founders("scripted", "a", "b", "c"), Charter: charter, State: oldDisk})
		}
		s.talk(s.all()...)
		for _, c := range heardBy {
			s.deliver(3, c, wordOfAdded(1, false))
		}
		for range 4 {
			s.talk(s.all()...)
		}
		for c, m := range s.cores {
			if founded := m.Founding().Stage > record.Drafted; founded != (heardBy == nil) {
				t.Errorf("an added core was heard by %v, and core %d is at %+v", heardBy, c, m.Founding())
			}
		}
	}
}

func TestOnlyALaterHistoryWithAQuorumOustsACore(t *testing.T) {
	returned := wordOfAdded(1, false)
	returned.Cores.Generation = 0
	s := newScript(t, 3)
	s.elect(0, 1, 2)
	for number, step := range []struct {
		word paxos.Seating
		want []uint64
	}{
		{wordOfAdded(0, true), []uint64{1}},
		{wordOfAdded(2, false), []uint64{1, 2}},
		{wordOfAdded(2, true), []uint64{1, 2}},
		{wordOfAdded(2, false), []uint64{1, 2}},
		{returned, []uint64{1, 2, 3, 4, 5}}, // it has given that log up
	} {
		for _, c := range []record.Core{1, 2} {
			s.deliver(3, c, step.word)
		}
		s.submit(0, uint64(number+1))
		s.talk(s.all()...)
		s.expect(0, step.want...)
		if got := s.cores[1].Rivals(); (len(step.want) <= number) != slices.Equal(got, []string{"added"}) {
			t.Errorf("after step %d the rivals are %v", number, got)
		}
	}
}

func TestAddedCoresListenBeforeTheyConfirmEachOther(t *testing.T) {
	s := &script{t: t, cores: make([]*member, 3)}
	list := facts.Founders("scripted", "a", "b", "c")
	list.Seats[1].Ticket, list.Seats[2].Ticket = 1, 2
	for _, c := range []record.Core{1, 2} {
		s.bootListening(c, paxos.Config{Ticket: uint64(c), Cores: list, Charter: wordOfAdded(1, false).Charter, State: oldDisk})
	}
	for _, want := range []bool{false, true} {
		if s.talk(1, 2); s.cores[1].Confirmed() != want {
			t.Errorf("at %v, confirmed is %v", s.now, !want)
		}
	}
}

// emptyBesideLeftovers starts the first of three cores empty. A core that a restore has left behind tells it its list first.
func emptyBesideLeftovers(t *testing.T, word paxos.Seating) *script {
	s := &script{t: t, cores: make([]*member, 3)}
	founders := facts.Founders("scripted", "a", "b", "c")
	s.bootListening(0, paxos.Config{Cores: founders})
	for _, c := range []record.Core{1, 2} {
		s.bootListening(c, paxos.Config{Cores: founders, Charter: wordOfAdded(2, false).Charter, State: record.State{Sure: true, Voter: record.Voter{Whole: true}}})
	}
	s.talk(1, 2)
	s.deliver(3, 0, word)
	return s
}

func TestAnEmptyCoreIsNotStrandedByTheListOfAnUndoneHistory(t *testing.T) {
	for _, c := range []struct {
		listOf uint64
		heard  []record.Core
		joins  bool
	}{
		{1, []record.Core{0, 1, 2}, true},
		{1, []record.Core{0, 1}, false},
		{2, []record.Core{0, 1, 2}, false}, // The list is their own, and two are no majority of it.
		{3, []record.Core{0, 1, 2}, false},
	} {
		s := emptyBesideLeftovers(t, wordOfAdded(c.listOf, false))
		for range 3 {
			s.talk(c.heard...)
		}
		m := s.cores[0]
		if joined := m.Founding().Stage == record.Founded; joined != c.joins || (m.Cores().Generation == 0) != c.joins {
			t.Errorf("%+v: the empty core is at %+v, with a list of generation %d", c, m.Founding(), m.Cores().Generation)
		}
	}
}
