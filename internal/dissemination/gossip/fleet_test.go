package gossip_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/dissemination/gossip"
)

func TestASourceHearsOfHostsThatAreShortButNotOfAStall(t *testing.T) {
	const delay = 7 * time.Millisecond
	r := newRig(t, 8)
	report := func(hosts, samples int) gossip.Fleet {
		for _, n := range r.receivers()[:hosts] {
			for range samples {
				n.NoteHostDelay(delay)
			}
		}
		r.run(5 * time.Second)
		return r.source.Fleet()
	}
	if fleet := report(8, 1); fleet.HostDelay != 0 || fleet.Uplink == 0 {
		t.Errorf("after one stall of each host: %+v", fleet)
	}
	if fleet := report(1, 5); fleet.HostDelay != 0 {
		t.Errorf("with one short host: %+v", fleet)
	}
	if fleet := report(4, 5); fleet.HostDelay != delay {
		t.Errorf("with half of the hosts short: %+v", fleet)
	}
}

func TestAWeakMajorityDoesNotPassForTheRelays(t *testing.T) {
	const weak, strong = 1 << 20, 20 << 20
	r := newRig(t, 0)
	for _, capacity := range []int{weak, weak, weak, strong, strong} {
		r.addPuppet(r.source).amend = func(s *gossip.Status) { s.Capacity = capacity }
	}
	if r.run(5 * time.Second); r.source.Fleet().Uplink != strong {
		t.Errorf("%+v", r.source.Fleet())
	}
}
