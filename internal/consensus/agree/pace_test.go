package agree_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
)

const mbit = 1_000_000 / 8

// flow has the scene's core lead a stream of so many bytes a second for some time.
func (s *scene) flow(bytesPerSecond int, length time.Duration) {
	const step = 100 * ms
	for range length / step {
		s.Observe(&s.view, paxos.Sample{Kind: paxos.Commit, Time: 40 * ms, Bytes: bytesPerSecond / int(time.Second/step)})
		s.run(step, nil)
	}
}

func TestPartsFollowTheUplinks(t *testing.T) {
	for uplink, want := range map[int]int{0: 128 << 10, 6 * mbit: 16 << 10, 125 * mbit: 32 << 10, 250 * mbit: 64 << 10, 10_000 * mbit: 128 << 10} {
		s := newScene(3, 3, 1)
		s.view.Fleet.Uplink = uplink
		if s.flow(1<<20, time.Second); s.plan.Grain.PartBytes() != want || s.plan.SealBytes != want/2 {
			t.Errorf("on %d Mbit/s parts have %d bytes, and blocks end at %d", uplink/mbit, s.plan.Grain.PartBytes(), s.plan.SealBytes)
		}
	}
}

func TestBlocksAndPartsGrowWhileHostsAreShort(t *testing.T) {
	s := newScene(3, 3, 1)
	s.view.Fleet.Uplink = 125 * mbit
	s.flow(5<<20, 5*time.Second)
	usual := s.plan

	s.view.Fleet.HostDelay = time.Second
	if s.flow(5<<20, 3*time.Second); s.plan.SealEvery < 70*ms || s.plan.SealEvery > 80*ms || s.plan.Grain != 0 || s.plan.SealBytes < 128<<10 {
		t.Errorf("short hosts get blocks of %v or %d bytes, at grain %d", s.plan.SealEvery, s.plan.SealBytes, s.plan.Grain)
	}
	s.view.Fleet.HostDelay = 0
	if s.flow(5<<20, time.Second); s.plan.SealEvery < 60*ms {
		t.Errorf("a second of relief takes blocks back to %v", s.plan.SealEvery)
	}
	if s.flow(5<<20, time.Minute); s.plan.SealEvery != usual.SealEvery || s.plan.Grain != usual.Grain || s.plan.SealBytes != usual.SealBytes {
		t.Errorf("long after, blocks still have %v or %d bytes, at grain %d", s.plan.SealEvery, s.plan.SealBytes, s.plan.Grain)
	}
}

func TestQuickCommitsDoNotMakeABlockOfEachRound(t *testing.T) {
	s := newScene(3, 3, 1)
	s.view.Fleet.Uplink = 125 * mbit
	s.Observe(&s.view, paxos.Sample{Kind: paxos.Commit, Time: ms})
	if s.run(ms, nil); s.plan.SealEvery < 3*ms {
		t.Errorf("a block waits for %v", s.plan.SealEvery)
	}
}

func TestRoundsComeAsSeldomAsBlocks(t *testing.T) {
	for name, c := range map[string]struct {
		uplink, stream int
		round, seal    time.Duration
	}{
		"at the peak":             {1000 * mbit, 40 << 20, 5 * ms, 10 * ms},
		"at night":                {1000 * mbit, 4 << 20, 10 * ms, 10 * ms},
		"where small blocks fill": {125 * mbit, 5 << 20, 5 * ms, 10 * ms},
		"on thin lines":           {mbit, 1 << 10, 5 * ms, 20 * ms},
	} {
		s := newScene(3, 3, 1)
		s.view.Fleet.Uplink = c.uplink
		s.flow(c.stream, 10*time.Second)
		if s.plan.ProposeEvery != c.round || s.plan.SealEvery != c.seal {
			t.Errorf("%s: a round in %v and a block in %v", name, s.plan.ProposeEvery, s.plan.SealEvery)
		}
	}
}

func TestBatchesKeepInStepOnlyWhileTheyArriveOnTime(t *testing.T) {
	for lateness, want := range map[time.Duration]time.Duration{0: 5 * ms, ms: 10 * ms, 4 * ms: 5 * ms} {
		s := newScene(6, 3, 1)
		leader := &s.view.Peers[3].Opinion
		leader.RoundEvery, leader.Lateness[6] = 10*ms, lateness
		s.flow(1<<20, 10*time.Second)
		if s.plan.BatchEvery != want || s.plan.Beat <= leader.RoundEvery {
			t.Errorf("%v late: a batch in %v and a beat in %v", lateness, s.plan.BatchEvery, s.plan.Beat)
		}
	}
}

func TestThinUplinksGetFewBlocksHoweverQuickCommitsAre(t *testing.T) {
	s := newScene(3, 3, 1)
	s.view.Fleet.Uplink = 2 * mbit
	s.Observe(&s.view, paxos.Sample{Kind: paxos.Commit, Time: ms})
	s.run(ms, nil)
	if s.plan.SealEvery != 20*ms {
		t.Errorf("a block waits for %v", s.plan.SealEvery)
	}
}

func TestBlocksStayLongUntilTheStreamIsMeasuredAndWhileALinkHasAQueue(t *testing.T) {
	s := newScene(3, 3, 1)
	s.view.Fleet.Uplink = 1000 * mbit
	s.run(10*time.Second, nil) // The prices of a start fall.
	for _, step := range []struct{ length, price, seal time.Duration }{
		{time.Second, 0, 20 * ms}, {10 * time.Second, 0, 10 * ms}, {time.Second, 20 * ms, 20 * ms},
	} {
		s.view.Peers[6].Opinion.Price[0] = step.price
		if s.flow(4<<20, step.length); s.plan.SealEvery != step.seal {
			t.Errorf("at %+v a block waits for %v", step, s.plan.SealEvery)
		}
	}
}
