package paxos_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/agreement/paxos"
	"tidewater.example/tidewater/internal/stream"
)

func TestARefillWaitsForALongLogWhoseCoreRestarts(t *testing.T) {
	const short, long = 0, 1
	v := paxos.View{Self: 2, All: 0b111, Now: time.Minute}
	for c, disk := range []paxos.Disk{short: {Base: 50, Oldest: 51}, long: {Oldest: 1}, {Oldest: 1}} {
		v.Peers[c].Status = paxos.Status{Run: 1, Epoch: stream.Epoch{Number: 1}, LackedBefore: 1, LastBlock: 100, NextIndex: 101, Disk: disk}
		v.Peers[c].HeardAt, v.Peers[c].DirectAt = v.Now, v.Now
	}
	v.Me().LastBlock, v.Me().NextIndex = 10, 11
	if got := v.Holders(v.Others()); got != paxos.Only(long) {
		t.Errorf("with both in reach, it asks %03b", got)
	}
	for silence, want := range map[time.Duration]paxos.Set{2 * time.Second: 0, 11 * time.Second: paxos.Only(short)} {
		v.Peers[long].HeardAt, v.Peers[long].DirectAt = v.Now-silence, v.Now-silence
		if got := v.Holders(paxos.Only(short)); got != want {
			t.Errorf("after %v without the long log, it asks %03b", silence, got)
		}
	}
}
