package spread_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/membership"
)

// stalling is the delay of a host that is stopped for most of each 100 ms.
const stalling = 35 * time.Millisecond

// setHosts gives the node one host delay, and its neighbors another.
func (r *relay) setHosts(own, others time.Duration) {
	r.view.HostDelay, r.view.ShortOfTime = own, gossip.Stall(own) > 0
	for _, p := range r.view.Peers {
		p.Status.HostDelay = others
	}
}

// feedAll has four children acknowledge pieces of 128 KiB that each took so long.
func (r *relay) feedAll(d, took time.Duration) {
	rate := 128 << 10 / took.Seconds()
	for _, child := range r.view.Peers[:gossip.Lanes] {
		child.Children = 1
	}
	r.feed(d, 0, rate, rate, rate, rate)
}

func TestOnlyWhatNoHostExplainsCutsTheUplink(t *testing.T) {
	for name, c := range map[string]struct {
		own, others, took time.Duration
		holds             bool
	}{
		"all hosts are steady":       {0, 0, 200 * time.Millisecond, false},
		"its own host stalls":        {stalling, 0, 200 * time.Millisecond, true},
		"its children's hosts stall": {0, stalling, 200 * time.Millisecond, true},
		"its line has narrowed, too": {stalling, 0, 600 * time.Millisecond, false},
	} {
		r := newRelay(1e6)
		r.run(typicalUplink, 3*time.Second)
		r.setHosts(c.own, c.others)
		r.feedAll(time.Second, c.took)
		if about(r.capacity(), typicalUplink) != c.holds {
			t.Errorf("%s: it takes its uplink for %.0f bytes a second", name, r.capacity())
		}
	}
}

func TestACutIsUndoneOnlyIfAShortageShowsRightAfterIt(t *testing.T) {
	for name, c := range map[string]struct {
		after, own, others time.Duration
		undone             bool
	}{
		"at the node":     {300 * time.Millisecond, stalling, 0, true},
		"at its children": {300 * time.Millisecond, 0, stalling, true},
		"much later":      {2 * time.Second, stalling, 0, false},
	} {
		r := newRelay(1e6)
		r.run(typicalUplink, 3*time.Second)
		r.feedAll(c.after, 100*time.Millisecond)
		if about(r.capacity(), typicalUplink) {
			t.Fatalf("%s: there was no cut", name)
		}
		r.setHosts(c.own, c.others)
		r.feedAll(100*time.Millisecond, 100*time.Millisecond)
		if about(r.capacity(), typicalUplink) != c.undone {
			t.Errorf("%s: it takes its uplink for %.0f bytes a second", name, r.capacity())
		}
	}
}

func TestAHostThatStallsGivesUpItsShareOnlyToSteadierOnes(t *testing.T) {
	for name, c := range map[string]struct {
		own, others time.Duration
		source      bool
		keeps       bool
	}{
		"it alone stalls":       {stalling, 0, false, false},
		"all stall":             {stalling, stalling, false, true},
		"a source alone stalls": {stalling, 0, true, true},
	} {
		r := newRelay(1e6)
		r.view.Source = c.source
		before := r.run(typicalUplink, 3*time.Second)
		r.setHosts(c.own, c.others)
		share := r.run(typicalUplink, 5*time.Second)
		if c.keeps && share != before || !c.keeps && share > 1 {
			t.Errorf("%s: its share went from %.1f lanes to %.1f", name, before, share)
		}
	}
}

func TestAHubThatStallsGivesUpItsShareOnlyToAnotherHub(t *testing.T) {
	for name, c := range map[string]struct {
		own       time.Duration
		otherHubs int
		keeps     bool
	}{
		"beside others":     {2 * stalling, 3, false},
		"alone":             {2 * stalling, 0, true},
		"with short stalls": {stalling / 4, 3, true},
	} {
		r := newRelay(1e6)
		r.view.HasGuests, r.view.Load = true, 100*100
		for _, guest := range r.view.Peers[c.otherHubs:] {
			guest.Reach = membership.Unreachable
		}
		before := r.run(typicalUplink, 3*time.Second)
		r.setHosts(c.own, 0)
		share := r.run(typicalUplink, 5*time.Second)
		if c.keeps && share != before || !c.keeps && share > before/3 {
			t.Errorf("%s: its share went from %.1f lanes to %.1f", name, before, share)
		}
	}
}

func TestTheUplinkIsHandedWhatLastsThroughAStall(t *testing.T) {
	for delay, lasts := range map[time.Duration]bool{0: false, stalling: true} {
		r := newRelay(1e6)
		r.setHosts(delay, 0)
		r.run(typicalUplink, 3*time.Second)
		if r.tuning.MostBacklog > 100*time.Millisecond != lasts {
			t.Errorf("with a host delay of %v, it hands over %v", delay, r.tuning.MostBacklog)
		}
	}
}
