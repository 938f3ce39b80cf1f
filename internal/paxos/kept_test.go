package paxos_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/stream"
)

func TestOnlyACoreThatWillServeAnIndexKeepsIt(t *testing.T) {
	small := paxos.Retention{Bytes: 1 << 20}
	for name, c := range map[string]struct {
		other  paxos.Status
		silent time.Duration
		want   uint64
	}{
		"it keeps all":                   {other: paxos.Status{LastBlock: 300, Disk: paxos.Disk{Oldest: 5}}, want: 5},
		"it keeps all, and is away":      {other: paxos.Status{LastBlock: 200, Disk: paxos.Disk{Oldest: 5}}, silent: time.Minute, want: 5},
		"it can no longer catch up":      {other: paxos.Status{LastBlock: 199, Disk: paxos.Disk{Oldest: 5}}},
		"its retention has yet to run":   {other: paxos.Status{LastBlock: 300, Disk: paxos.Disk{Oldest: 5}, Retention: small}, want: 5},
		"that will run when it is back":  {other: paxos.Status{LastBlock: 300, Disk: paxos.Disk{Oldest: 5}, Retention: small}, silent: time.Minute},
		"it has yet to be heard":         {want: 1},
		"it has not been heard for long": {silent: time.Minute},
	} {
		v := &paxos.View{Now: time.Hour, All: 0b11}
		v.Me().Disk = paxos.Disk{Base: 200, Oldest: 201, Bytes: small.Bytes}
		if v.Peers[1] = (paxos.Peer{Status: c.other, HeardAt: v.Now - c.silent}); c.silent > 0 {
			v.Me().Opinion.Gone = paxos.Only(1)
		}
		if got := v.KeptElsewhere(0); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func TestACoreThatIsAwayKeepsWhatTheSnapshotsNeed(t *testing.T) {
	for pastSnapshot, want := range map[bool]uint64{false: 100, true: 0} {
		v := &paxos.View{Now: time.Hour, All: 0b11}
		v.Me().Disk, v.Me().Opinion.Gone = paxos.Disk{Base: 200, Oldest: 201, Bytes: 1 << 20, Floor: 100}, paxos.Only(1)
		v.Peers[1].Status = paxos.Status{LastBlock: 300, Disk: paxos.Disk{Oldest: 5}, Retention: paxos.Retention{Bytes: 1, PastSnapshot: pastSnapshot}}
		if got := v.KeptElsewhere(0); got != want {
			t.Errorf("if its retention passes snapshots (%t): got %d, want %d", pastSnapshot, got, want)
		}
	}
}

func TestADeadCoreKeepsNothingThatItsAgeLimitHasPassed(t *testing.T) {
	now := stream.TimeOf(time.Unix(1e9, 0))
	for oldestAge, want := range map[time.Duration]uint64{2 * time.Hour: 0, time.Minute: 1} {
		v := &paxos.View{Now: time.Hour, All: 0b11}
		// After a log's first deletion, its checkpoint is still the empty one.
		v.Me().Disk, v.Me().Clock, v.Me().Opinion.Gone = paxos.Disk{Oldest: 201}, now, paxos.Only(1)
		v.Peers[1].Status = paxos.Status{LastBlock: 300, Disk: paxos.Disk{Oldest: 1}, Retention: paxos.Retention{Age: time.Hour}}
		if got := v.KeptElsewhere(now.Add(-oldestAge)); got != want {
			t.Errorf("with an oldest block of %v: got %d, want %d", oldestAge, got, want)
		}
	}
}
