package paxos_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/stream"
)

func TestALogThatEndsBeforeThisOneCountsWhileItsCoreIsHeard(t *testing.T) {
	apart := paxos.Status{LastBlock: 199, NextIndex: 70, Disk: paxos.Disk{Oldest: 5}}
	for name, c := range map[string]struct {
		other  paxos.Status
		silent time.Duration
		want   []stream.Indexes
	}{
		"it runs":            {other: apart, want: []stream.Indexes{{First: 5, Next: 70}}},
		"it restarts":        {other: apart, silent: 3 * time.Second, want: []stream.Indexes{{First: 5, Next: 70}}},
		"it is dead":         {other: apart, silent: time.Minute},
		"it can catch up":    {other: paxos.Status{LastBlock: 200, NextIndex: 70, Disk: apart.Disk}},
		"it is empty":        {other: paxos.Status{NextIndex: 1, Disk: paxos.Disk{Oldest: 1}}},
		"its epoch is other": {other: paxos.Status{Epoch: stream.Epoch{Number: 9}, LastBlock: 199, NextIndex: 70, Disk: apart.Disk}},
	} {
		v := &paxos.View{Now: time.Hour, All: 0b11}
		v.Me().Disk = paxos.Disk{Base: 200, Oldest: 201}
		v.Peers[1] = paxos.Peer{Status: c.other, HeardAt: v.Now - c.silent}
		if got := v.KeptApart(); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
