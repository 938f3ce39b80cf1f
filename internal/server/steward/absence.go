package steward

import (
	"context"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/stream"
)

// nearCheckpointBytes take a link of 70 Mbit/s half a second.
const nearCheckpointBytes = 4 << 20

// keepCheckpointNear has the leader ask for more checkpoints while a member is away or behind. Should commits
// come to need that core, they wait until it has the blocks after the last: see paxos/skip.go.
func (s *Steward) keepCheckpointNear(ctx context.Context) {
	for s.Tasks.Sleep(ctx, choresEvery) == nil {
		s.Mutex.Lock()
		v := s.Machine.View()
		due := v.Me().Leading && v.Abreast() != v.Counted() &&
			s.Sequencer.Format() >= stream.Format6 && s.Sequencer.PastCheckpoint(nearCheckpointBytes)
		s.Mutex.Unlock()
		if due {
			_ = s.Decide(ctx, facts.Checkpoint{}) // The next round asks again.
		}
	}
}
