package gossip_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/membership"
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

func TestACrowdOfGuestsDoesNotPassForTheRelays(t *testing.T) {
	const weak, strong = 1 << 20, 20 << 20
	r := newRig(t, 0)
	for range 2 * strong / weak {
		r.addPuppet(r.source).amend = func(s *gossip.Status) { s.Capacity, s.Reach = weak, membership.Unreachable }
	}
	if r.run(5 * time.Second); r.source.Fleet().Uplink != weak {
		t.Errorf("with guests alone: %+v", r.source.Fleet())
	}
	r.addPuppet(r.source).amend = func(s *gossip.Status) { s.Capacity = strong }
	if r.run(5 * time.Second); r.source.Fleet().Uplink != strong {
		t.Errorf("beside a hub: %+v", r.source.Fleet())
	}
}

func TestASourceHearsAtOnceOfAHostThatHasRunShort(t *testing.T) {
	const delay = 20 * time.Millisecond
	r := newRig(t, 1, withSettings(map[string]float64{"gossip_beat_seconds": 2.5}))
	r.run(5 * time.Second)
	for _, delay := range []time.Duration{delay, 3 * delay, 9 * delay} {
		for range 3 {
			r.nodes[1].NoteHostDelay(delay)
		}
		r.run(200 * time.Millisecond)
		if heard := r.source.Fleet().HostDelay; heard != delay {
			t.Errorf("it has heard of %v, not of %v", heard, delay)
		}
	}
}

func TestABusyRelaysHostCountsForMoreThanALeafs(t *testing.T) {
	const delay = 7 * time.Millisecond
	r := newRig(t, 0)
	for range 7 {
		r.addPuppet(r.source)
	}
	r.addPuppet(r.source).amend = func(s *gossip.Status) { s.Load, s.HostDelay = 1200, delay }
	r.run(5 * time.Second)
	if fleet := r.source.Fleet(); fleet.HostDelay != delay {
		t.Errorf("%+v", fleet)
	}
}
