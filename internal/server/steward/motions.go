package steward

import (
	"cmp"
	"context"
	"time"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/agreement/paxos"
	"tidewater.example/tidewater/internal/agreement/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// storedEvery is how often a wait for the log looks again.
const storedEvery = stream.Promise / 400

// motions is the core's part in deciding facts. Config.Mutex guards it.
type motions struct {
	proposer facts.Proposer
	// changed is closed and replaced when the docket's count is no longer count.
	changed chan struct{}
	count   uint64
}

// Decide has the cores judge a motion, once, and returns when this core's facts show it. A
// refusal is a *facts.RefusedError. After any other error the motion may be granted or not.
// It waits for a majority as long as ctx lasts, and works while submits are refused.
func (s *Steward) Decide(ctx context.Context, m facts.Motion) error {
	if s.AwaitFormat != nil {
		err := s.AwaitFormat(ctx)
		if err != nil {
			return err
		}
	}
	return s.DecideInAnyFormat(ctx, m)
}

// DecideInAnyFormat is Decide for the motions that put a format in force.
func (s *Steward) DecideInAnyFormat(ctx context.Context, m facts.Motion) error {
	var verdict error
	id, judged := s.Tasks.Uint64()|1, make(chan struct{})
	s.Mutex.Lock()
	err := s.motions.proposer.Propose(id, m, func(err error) {
		verdict = err
		close(judged)
	})
	s.Mutex.Unlock()
	if err != nil {
		return err
	}
	s.Wake()
	if s.Tasks.Select(judged, ctx.Done(), s.life.Done()) == 0 {
		return verdict
	}
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	s.motions.proposer.Abandon(id)
	return cmp.Or(context.Cause(ctx), context.Cause(s.life))
}

// Facts returns those as of the core's last block, which its log may not have synced yet,
// and a channel that is closed when they may have changed.
func (s *Steward) Facts() (facts.State, <-chan struct{}) {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	return s.Sequencer.Docket().State, s.motions.changed
}

// StoredFacts is Facts, once the log holds them.
func (s *Steward) StoredFacts(ctx context.Context) (_ facts.Docket, _ <-chan struct{}, err error) {
	s.Mutex.Lock()
	docket, changed, block := s.Sequencer.Docket(), s.motions.changed, s.Sequencer.Last().Number
	s.Mutex.Unlock()
	for err = ctx.Err(); err == nil && s.Log.Last().Number < block; {
		err = cmp.Or(s.life.Err(), s.Tasks.Sleep(ctx, storedEvery))
	}
	return docket, changed, err
}

// BeforePoll hands the machine the motions that it has room for. The caller holds Mutex.
func (s *Steward) BeforePoll(now time.Duration) {
	p := &s.motions.proposer
	for p.Waiting() {
		// Motions are too few to wait for company, so each counts as a full batch.
		if room, _ := s.Machine.Room(now, sequencer.MaxSlotBytes); room == 0 {
			return
		}
		s.Machine.Submit(now, p.Take(s.Sequencer.Docket()))
	}
}

// AfterPoll tells of what was decided, and takes the checkpoints and the fill. The caller holds Mutex.
func (s *Steward) AfterPoll(effects *paxos.Effects) {
	m, docket := &s.motions, s.Sequencer.Docket()
	m.proposer.Settle(docket, effects.Abandoned)
	if docket.Count != m.count {
		close(m.changed)
		m.changed, m.count = make(chan struct{}), docket.Count
	}
	for _, checkpoint := range effects.Checkpoints {
		s.checkpoints.Put(checkpoint)
	}
	if effects.Fill != nil {
		s.fills.Put(effects.Fill)
	}
}
