package hosts

import (
	"slices"
	"testing"
	"time"
)

func TestTheWitnessBlamesOnlyItsOwnMachine(t *testing.T) {
	const trip, second = 20 * time.Millisecond, time.Second
	for name, c := range map[string]struct {
		peers, silent int
		frozen        bool
		want          time.Duration
	}{
		"all answer":               {3, 0, false, 0},
		"one peer is silent":       {3, 1, false, 0},
		"one of two is silent":     {2, 1, false, 0},
		"all are silent":           {3, 3, false, second - trip},
		"it is frozen":             {3, 0, true, second},
		"it is alone, and running": {0, 0, false, 0},
		"it is alone, and frozen":  {0, 0, true, second},
	} {
		var w Witness
		var longest time.Duration
		began := time.Unix(1, 0)
		w.begin(began, c.peers)
		for at := probeEvery; at < 3*second; at += probeEvery {
			hit := at > second && at <= 2*second
			if hit && c.frozen {
				continue
			}
			longest = max(longest, w.stall(began.Add(at)))
			for peer := range c.peers {
				if !hit || peer >= c.silent {
					w.answered(peer, began.Add(at), trip)
				}
			}
		}
		if longest != c.want {
			t.Errorf("%s: a stall of %v, want %v", name, longest, c.want)
		}
	}
}

func TestAWitnessAsksUpToThreeOtherMachines(t *testing.T) {
	var all []Host
	for port := range 9 {
		all = append(all, Host{Port: port})
		for place := range all {
			ports := []int{place}
			for _, peer := range Peers(all, place) {
				ports = append(ports, peer.Port)
			}
			if slices.Sort(ports); len(slices.Compact(ports)) != min(len(all), 4) {
				t.Errorf("machine %d of %d asks %v", place, len(all), Peers(all, place))
			}
		}
	}
}
