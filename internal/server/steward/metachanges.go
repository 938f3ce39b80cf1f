package steward

import (
	"cmp"
	"context"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// storedEvery is how often a wait for the log looks again.
const storedEvery = stream.DeliveryDeadline / 400

// metadata changes is the core's part in deciding metadata. Config.Mutex guards it.
type metaChanges struct {
	proposer metadata.Proposer
	// changed is closed and replaced when the metadata table's count is no longer count.
	changed chan struct{}
	count   uint64
}

// Decide has the cores judge a metadata change, once, and returns when this core's metadata show it. A
// refusal is a *metadata.RefusedError. After any other error the metadata change may be granted or not.
// It waits for a majority as long as ctx lasts, and works while submits are refused.
func (s *Steward) Decide(ctx context.Context, m metadata.Change) error {
	if s.AwaitFormat != nil {
		err := s.AwaitFormat(ctx)
		if err != nil {
			return err
		}
	}
	return s.DecideInAnyFormat(ctx, m)
}

// DecideInAnyFormat is Decide for the metadata changes that put a format in force.
func (s *Steward) DecideInAnyFormat(ctx context.Context, m metadata.Change) error {
	var verdict error
	id, judged := s.Tasks.Uint64()|1, make(chan struct{})
	s.Mutex.Lock()
	err := s.metaChanges.proposer.Propose(id, m, func(err error) {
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
	s.metaChanges.proposer.Abandon(id)
	return cmp.Or(context.Cause(ctx), context.Cause(s.life))
}

// Metadata returns those as of the core's last block, which its log may not have synced yet,
// and a channel that is closed when they may have changed.
func (s *Steward) Metadata() (metadata.State, <-chan struct{}) {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	return s.Sequencer.MetaTable().State, s.metaChanges.changed
}

// StoredMetadata is Metadata, once the log holds them.
func (s *Steward) StoredMetadata(ctx context.Context) (_ metadata.Table, _ <-chan struct{}, err error) {
	s.Mutex.Lock()
	metaTable, changed, block := s.Sequencer.MetaTable(), s.metaChanges.changed, s.Sequencer.Last().Number
	s.Mutex.Unlock()
	for err = ctx.Err(); err == nil && s.Log.Last().Number < block; {
		err = cmp.Or(s.life.Err(), s.Tasks.Sleep(ctx, storedEvery))
	}
	return metaTable, changed, err
}

// BeforePoll hands the machine the metadata changes that it has room for. The caller holds Mutex.
func (s *Steward) BeforePoll(now time.Duration) {
	p := &s.metaChanges.proposer
	for p.Waiting() {
		// MetaChanges are too few to wait for company, so each counts as a full batch.
		if room, _ := s.Machine.Room(now, sequencer.MaxSlotBytes); room == 0 {
			return
		}
		s.Machine.Submit(now, p.Take(s.Sequencer.MetaTable()))
	}
}

// AfterPoll tells of what was decided, and takes the checkpoints and the fill. The caller holds Mutex.
func (s *Steward) AfterPoll(effects *paxos.Effects) {
	m, metaTable := &s.metaChanges, s.Sequencer.MetaTable()
	m.proposer.Settle(metaTable, effects.Abandoned)
	if metaTable.Count != m.count {
		close(m.changed)
		m.changed, m.count = make(chan struct{}), metaTable.Count
	}
	for _, checkpoint := range effects.Checkpoints {
		s.checkpoints.Put(checkpoint)
	}
	if effects.Fill != nil {
		s.fills.Put(effects.Fill)
	}
}
