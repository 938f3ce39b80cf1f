package paxos_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// puppet is a policy that does nothing unless the script says so.
type puppet struct {
	nominate   bool
	late, pass bool
	ahead      bool
	parent     paxos.Set
	gone, deaf paxos.Set
	wantBytes  int
	// benched and covered are as in a Plan.
	benched, covered paxos.Set
	// lingers has a leader keep its blocks open.
	lingers bool
}

func (*puppet) Observe(*paxos.View, paxos.Sample) {}
func (*puppet) Readings() []estimate.Reading      { return nil }

func (p *puppet) Plan(v *paxos.View) paxos.Plan {
	plan := paxos.Plan{Opinion: paxos.Opinion{Successor: v.Self, Parent: p.parent, Gone: p.gone, Deaf: p.deaf}, Nominate: p.nominate, OpenBytes: 1 << 20, FlightBytes: 1 << 20}
	if plan.Tree[v.Self] = v.All; p.lingers {
		plan.SealEvery, plan.SealBytes = 2*time.Second, 1<<20
	}
	plan.Benched, plan.Covered, plan.Opinion.Late = p.benched, p.covered, p.late
	plan.Pass, plan.Opinion.Ahead = p.pass, p.ahead
	plan.WantBytes, p.nominate = p.wantBytes, false
	return plan
}

func (*puppet) Pull(_ *paxos.View, lack paxos.Lack) (record.Core, time.Duration) {
	return slices.Collect(lack.Holders.All())[lack.Tries%lack.Holders.Len()], 0
}

type member struct {
	*paxos.Node
	policy puppet
	// unsynced counts the records that wait while the disk hangs.
	hangs    bool
	unsynced int
	// readsHang leaves each request for a parked slot unanswered.
	readsHang bool
	// decided holds the number of each request to register, in the order decided.
	decided []uint64
	// read is the last round of reads that has ended, and readIndex its answer.
	read, readIndex uint64
	// serves counts the requests for blocks, none of which is answered.
	serves int
	// holes are those of its log.
	holes       record.Holes
	doubts      bool
	checkpoints []uint64
	filled      []stream.Block
	// said is the last status that it sent.
	said *paxos.Status
	// clockOffset is the error of its wall clock.
	clockOffset time.Duration
	blocks      []stream.Header
	cuts        []stream.Block
	// stored has all that it gave to its log.
	stored []record.Record
}

// script steps a cluster by hand. Every message goes through the wire format.
type script struct {
	t     *testing.T
	now   time.Duration
	runs  record.Run
	cores []*member
	// retentions are those with which the cores boot.
	retentions [record.MaxCores]metadata.Retention
	// draws are as in a Config.
	draws [record.MaxCores]uint64
	// spares are those as which they boot.
	spares record.Spares
	// loses, unless nil, picks messages that do not arrive.
	loses func(to record.Core, m paxos.Message) bool
}

func newScript(t *testing.T, size int) *script {
	s := &script{t: t, cores: make([]*member, size)}
	for c := range record.Core(size) {
		s.boot(c, record.State{Recovered: true, Voter: record.Voter{Whole: true}})
	}
	s.talk(s.all()...)
	return s
}

func (s *script) all() []record.Core { return slices.Collect(paxos.Set(1<<len(s.cores) - 1).All()) }

func (s *script) boot(c record.Core, state record.State) {
	seq, err := sequencer.Replay(sequencer.DefaultLimits, state, nil)
	if err != nil {
		s.t.Fatal(err)
	}
	s.runs++
	m := &member{}
	m.Node = paxos.New(s.now, paxos.Config{
		Self: c, Cores: metadata.Founders("scripted", []string{"a", "b", "c", "d", "e", "f", "g"}[:len(s.cores)]...), Run: s.runs, Bootstrap: record.Bootstrap{Stage: record.Founded, Epoch: stream.Epoch{Number: 1}},
		State: state, Sequencer: seq, Policy: &m.policy, Retention: s.retentions[c], Spare: s.spares[c], Draw: s.draws[c], ParkBytes: 1,
		Holes: func() record.Holes { return m.holes }, Doubts: func() bool { return m.doubts },
	})
	s.cores[c] = m
}

// talk lets these cores run and hear each other until all is said. What they
// send to any other core is lost.
func (s *script) talk(cores ...record.Core) {
	for range 200 {
		s.now += 5 * time.Millisecond
		for _, c := range cores {
			s.step(c, cores...)
		}
	}
}

// step lets one core run once, and be heard by some.
func (s *script) step(c record.Core, heardBy ...record.Core) {
	m := s.cores[c]
	m.SetClock(stream.TimeOf(s.trueTime().UTC().Add(m.clockOffset)))
	effects := m.Poll(s.now)
	for _, cut := range effects.Blocks {
		m.blocks, m.cuts = append(m.blocks, cut.Header), append(m.cuts, cut.Block())
	}
	m.stored = append(m.stored, effects.Records...)
	if m.unsynced += len(effects.Records); !m.hangs {
		m.Synced(s.now, m.unsynced)
		m.unsynced = 0
	}
	if effects.Unpark.Slot > 0 && !m.readsHang {
		m.Unparked(s.now, m.parked(effects.Unpark.Slot))
	}
	for _, checkpoint := range effects.Checkpoints {
		m.checkpoints = append(m.checkpoints, checkpoint.Header.Number)
	}
	m.filled = append(m.filled, effects.Fill...)
	if effects.Read.Round > m.read {
		m.read, m.readIndex = effects.Read.Round, effects.Read.Index
	}
	m.serves += len(effects.Serves)
	for _, outcome := range effects.Outcomes {
		m.decided = append(m.decided, outcome.Seq)
	}
	for _, send := range effects.Sends {
		if status, ok := send.Message.(*paxos.Status); ok && status.From == c {
			m.said = status
		}
		for _, to := range heardBy {
			if send.To.Has(to) {
				s.deliver(c, to, send.Message)
			}
		}
	}
}

// parked returns the run with a slot that the core has given to its log.
func (m *member) parked(slot uint64) record.Parked {
	for _, r := range m.stored {
		if park, ok := r.(record.Park); ok && slot <= park.Parked.Last() {
			return park.Parked
		}
	}
	return record.Parked{}
}

func (s *script) deliver(from, to record.Core, m paxos.Message) {
	if s.loses != nil && s.loses(to, m) {
		return
	}
	payload, _ := paxos.Payload(m)
	decoded, err := paxos.Decode(append(m.Append(nil), payload...))
	if err != nil {
		s.t.Fatalf("%#v: %v", m, err)
	}
	s.cores[to].Receive(s.now, from, decoded)
}

func (s *script) elect(c record.Core, with ...record.Core) {
	s.cores[c].policy.nominate = true
	s.talk(append(with, c)...)
}

func (s *script) submit(c record.Core, number uint64) {
	s.cores[c].Submit(s.now, stream.AppendEntry(nil, stream.Entry{Seq: number}))
}

func (s *script) expect(c record.Core, decided ...uint64) {
	s.t.Helper()
	if got := s.cores[c].decided; !slices.Equal(got, decided) {
		s.t.Fatalf("core %d decided %v, want %v", c, got, decided)
	}
}

func (s *script) expectRecovered(c record.Core, want bool) {
	s.t.Helper()
	if got := s.cores[c].View().Me().Recovered; got != want {
		s.t.Fatalf("core %d: sure is %v, want %v (%+v)", c, got, want, s.cores[c].Recovery())
	}
}
