package paxos_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

func (s *script) leaseTime(c record.Core) time.Time {
	blocks := s.cores[c].blocks
	return blocks[len(blocks)-1].Lease.Time.UTC()
}

func TestALeaderThatHeardLateCountsFromWhenOthersHeard(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, s.all()...)
	s.submit(0, 11)
	s.talk(0, 1)
	before := s.leaseTime(1)
	s.now += time.Minute
	s.elect(2, 1)
	if counted := s.leaseTime(2).Sub(before); counted < time.Minute || counted > time.Minute+2*time.Second {
		t.Errorf("a minute and at most 2 s were counted as %v", counted)
	}
}

func TestAShortTermOfALoneCoreIsMostlyCounted(t *testing.T) {
	s := newScript(t, 1)
	s.cores[0].policy.nominate = true
	for start := s.now; s.now < start+time.Second; s.now += time.Millisecond {
		if s.step(0); s.now-start > 200*time.Millisecond {
			if counted := s.leaseTime(0).Sub(s.cores[0].blocks[0].Lease.Time.UTC()); counted < (s.now-start)*2/5 {
				t.Fatalf("%v of %v are counted", counted, s.now-start)
			}
		}
	}
}

func TestTheClockOfLeasesGoesOnFromAnOldLog(t *testing.T) {
	const oldEnd stream.Time = 1000
	if clock := (record.Value{Time: oldEnd, Seal: true}).Move(stream.LeaseClock{}, 1); clock != (stream.LeaseClock{}) {
		t.Errorf("a value of format 2 starts it: %+v", clock)
	}
	first := record.Value{Time: oldEnd.Add(time.Hour), Step: record.Step{After: 1, Micros: 7}}
	if clock := first.Move(stream.LeaseClock{}, oldEnd); clock.Time != oldEnd {
		t.Errorf("it starts from %+v", clock)
	}
}
