package paxos_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/knownbug"
	"tidewater.example/tidewater/internal/paxos"
)

// The core has copied the first of its peers' blocks, and their retention has then deleted the next.
func TestARefillThatARetentionOvertakesGoesOn(t *testing.T) {
	v := &paxos.View{Now: time.Minute, Self: 2, All: 0b111, Reachable: 0b011}
	for c := range 2 {
		v.Peers[c] = paxos.Peer{HeardAt: v.Now, Status: paxos.Status{
			Run: 1, Sure: true, LastBlock: 300, Retention: paxos.Retention{Bytes: 1 << 20}, Disk: paxos.Disk{Base: 200, Oldest: 201, Bytes: 1 << 20},
		}}
	}
	if v.Stranded() != 0 {
		t.Fatal("an empty core cannot begin")
	}
	v.Me().LastBlock, v.Me().Disk, v.LastIndex = 110, paxos.Disk{Base: 100, Oldest: 101}, 110
	var failure error
	if v.Stranded() != 0 {
		failure = errors.New("it waits for blocks that no core has")
	}
	knownbug.Always(t, "A refill can be overtaken by the others' retention", failure)
}
