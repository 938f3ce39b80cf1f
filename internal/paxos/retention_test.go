package paxos_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

func TestACheckpointGivesUpOnlyWhatTheCoreMayDelete(t *testing.T) {
	type R = paxos.Retention
	small, large := R{Bytes: 1 << 20}, R{Bytes: 1 << 30}
	base := stream.Header{Number: 500, FirstIndex: 900, LastSlot: 500, LastClient: 1}
	for name, c := range map[string]struct {
		own, theirs R
		trimmed     uint64
		// empty says that the core has no command, and away that the third core is silent.
		empty, away bool
		waited      time.Duration
		// thirdBase is where the third core's log begins.
		thirdBase uint64
		// floor is the first index that the snapshots need, and untimed says that the checkpoint is of format 1.
		floor   uint64
		untimed bool
		takes   bool
	}{
		"no retention":                             {theirs: small},
		"no retention, and the last copy":          {theirs: small, thirdBase: 500},
		"no retention, after a long wait":          {theirs: small, away: true, waited: time.Minute},
		"a larger retention":                       {own: large, theirs: small},
		"a retention of another kind":              {own: R{Age: time.Hour}, theirs: small},
		"a retention that stops at the snapshot":   {own: small, theirs: R{Bytes: small.Bytes, PastSnapshot: true}},
		"the same size, and a log that began late": {own: large, theirs: large},
		"the same age, and a log that began late":  {own: R{Age: time.Hour}, theirs: R{Age: time.Hour}},
		"a log that began late, with no retention": {own: large},
		"an age that the checkpoint is past":       {own: R{Age: time.Second}, theirs: small, takes: true},
		"the same retention":                       {own: small, theirs: small, takes: true},
		"a smaller retention":                      {own: small, theirs: large, takes: true},
		"an age, and a checkpoint with no time":    {own: R{Age: time.Second}, theirs: small, untimed: true},
		"a snapshot that their log goes on from":   {own: small, theirs: small, floor: 900, takes: true},
		"a snapshot that they have passed":         {own: small, theirs: small, floor: 1, thirdBase: 500},
		"that, and leave to pass it":               {own: R{Bytes: small.Bytes, PastSnapshot: true}, theirs: small, floor: 1, takes: true},
		"that, after this log's end":               {own: small, theirs: small, floor: 800, thirdBase: 500, takes: true},
		"that, and another has not":                {own: small, theirs: small, floor: 800},
		"a trim":                                   {trimmed: 900, away: true, takes: true},
		"an earlier trim":                          {theirs: small, trimmed: 800},
		"empty, and another has more":              {theirs: small, empty: true},
		"empty, and another may have more":         {theirs: small, empty: true, away: true},
		"empty, and the other stays away":          {theirs: small, empty: true, away: true, waited: time.Minute, takes: true},
		"empty, and no other has more":             {theirs: small, empty: true, thirdBase: 500, takes: true},
	} {
		s := newScript(t, 3)
		s.retentions[0], s.retentions[1] = c.own, c.theirs
		for _, core := range s.all() {
			s.boot(core, record.State{Sure: true, Voter: record.Voter{Whole: true}})
		}
		s.elect(0, s.all()...)
		if s.submit(0, 11); !c.empty {
			s.cores[0].Submit(s.now, stream.AppendEntry(nil, stream.Entry{Client: 1, Seq: 1}))
		}
		s.talk(s.all()...)
		baseTime := s.trueTime().Add(-time.Minute)
		if c.untimed {
			baseTime = 0
		}
		s.cores[0].policy.parent = paxos.Only(1)
		tell := func(from record.Core, disk paxos.Disk) {
			status := *s.cores[from].said
			status.Seq, status.LastBlock, status.Disk = uint64(s.now), 600, disk
			s.deliver(from, 0, &status)
		}
		for began := s.now; s.now < began+c.waited+time.Second; s.now += 5 * time.Millisecond {
			if tell(1, paxos.Disk{Base: base.Number, BaseTime: baseTime, Bytes: small.Bytes, Oldest: 900, TrimmedBefore: c.trimmed, Floor: c.floor}); !c.away || s.now == began {
				tell(2, paxos.Disk{Base: c.thirdBase})
			}
			s.step(0)
		}
		s.deliver(1, 0, paxos.Base{Header: base})
		s.step(0)
		if took := s.cores[0].LastIndex() == 899; took != c.takes {
			t.Errorf("%s: taking the checkpoint is %v", name, took)
		}
	}
}
