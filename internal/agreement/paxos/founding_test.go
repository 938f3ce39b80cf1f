package paxos_test

import (
	"testing"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/agreement/paxos"
	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/agreement/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// bootUnfounded starts one of five cores with a log that is formatted, or else empty.
func (s *script) bootUnfounded(c record.Core, formatted bool) {
	var charter record.Charter
	if formatted {
		charter = draftOf(c, record.FirstRank)
	}
	state := record.State{Voter: record.Voter{Whole: formatted}}
	seq, err := sequencer.Replay(sequencer.DefaultLimits, state, nil)
	if err != nil {
		s.t.Fatal(err)
	}
	s.runs++
	m := &member{}
	m.Node = paxos.New(s.now, paxos.Config{
		Self: c, Cores: facts.Founders("scripted", "a", "b", "c", "d", "e"), Run: s.runs, Charter: charter, Draw: 1000 * uint64(s.runs),
		State: state, Sequencer: seq, Policy: &m.policy,
	})
	s.cores[c] = m
}

// say has a core send a status, which only some hear.
func (s *script) say(c record.Core, heardBy ...record.Core) {
	s.now += stream.Promise / 100
	s.step(c, heardBy...)
}

func TestAFoundingEndsAlthoughItsProposerLosesItsDisk(t *testing.T) {
	// In each, core 0 has just drawn a number, and told nobody. Some hear of it only after core 0 is empty.
	for name, goOn := range map[string]func(s *script, pledge *paxos.Status){
		"its pledge arrives after another number is drawn": func(s *script, pledge *paxos.Status) {
			for s.cores[1].Founding().Stage == record.Drafted {
				for _, c := range s.all() {
					s.say(c, s.all()...)
					if s.cores[1].Founding().Stage != record.Drafted {
						break
					}
				}
			}
			s.say(1, 4)
			s.say(4)
			for _, c := range []record.Core{2, 3} {
				s.deliver(0, c, pledge)
				s.say(c, 0)
				s.say(0, c)
			}
		},
		"its pledge arrives first": func(s *script, pledge *paxos.Status) {
			s.deliver(0, 3, pledge)
			s.say(3)
			s.say(0, s.all()...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := &script{t: t, cores: make([]*member, 5)}
			for _, c := range s.all() {
				s.bootUnfounded(c, true)
			}
			for s.cores[0].said == nil || s.cores[0].said.Charter.Stage != record.Pledged {
				for c := record.Core(1); c < 5; c++ {
					s.say(c, s.all()...)
				}
				if s.say(0); s.cores[0].Founding().Stage == record.Drafted {
					s.say(0, s.all()...)
				}
			}
			pledge := s.cores[0].said
			s.bootUnfounded(0, false)
			goOn(s, pledge)
			s.talk(s.all()...)
			for c, m := range s.cores {
				if epoch := m.View().Me().Epoch; epoch.Number == 0 || epoch != s.cores[1].View().Me().Epoch {
					t.Errorf("core %d is at %+v, in the epoch %+v", c, m.Founding(), epoch)
				}
			}
		})
	}
}
