package agree_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/paxos"
)

func TestALargeFleetGetsFewerBlocksWhenCommitsAreSlow(t *testing.T) {
	for commit, want := range map[time.Duration]time.Duration{33 * ms: 20 * ms, 100 * ms: 50 * ms, time.Second: 80 * ms} {
		s := newScene(3, 3, 1)
		s.view.Receivers = 128
		s.Observe(&s.view, paxos.Sample{Kind: paxos.Commit, Time: commit})
		if s.run(ms, nil); s.plan.SealEvery != want {
			t.Errorf("with commits of %v a block waits %v, want %v", commit, s.plan.SealEvery, want)
		}
	}
}
