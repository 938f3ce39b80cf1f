package forced

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/membership"
	"tidewater.example/tidewater/internal/stream"
)

func TestTheRandomPolicyTakesEachChoiceOfGossipToBothEnds(t *testing.T) {
	policy := Gossip(Settings{Mode: Random, ChangeEvery: time.Second}, rand.New(rand.NewPCG(1, 2)))
	view := &gossip.View{Now: time.Hour, Zone: 1}
	inZone := func(zone membership.Zone) *gossip.Peer {
		p := &gossip.Peer{}
		p.Zone = zone
		return p
	}
	seen := map[string]bool{}
	for range 200 {
		view.Now += time.Second
		tuning := policy.Tune(view)
		for choice, made := range map[string]bool{
			"pulls at once":                   tuning.PullWait == 0,
			"pulls too late":                  tuning.PullWait > stream.DeliveryDeadline,
			"wants no child":                  tuning.Share == 0,
			"wants more than it can carry":    tuning.Share > 10*tuning.Most,
			"can carry more than it wants":    tuning.Most > 10*tuning.Share,
			"tells of a height":               tuning.Height > 100*time.Millisecond,
			"takes its own zone to be far":    policy.Far(view, inZone(1)),
			"takes another zone to be nearby": !policy.Far(view, inZone(2)),
		} {
			seen[choice] = seen[choice] || made
		}
	}
	for choice, made := range seen {
		if !made {
			t.Errorf("it never %s", choice)
		}
	}
}

func TestTheModesOfSuspicionForceThePullWait(t *testing.T) {
	for mode, want := range map[Mode]time.Duration{HairTrigger: 0, Sluggish: SluggishPatience} {
		if wait := Gossip(Settings{Mode: mode}, nil).Tune(&gossip.View{Now: time.Hour}).PullWait; wait != want {
			t.Errorf("%s waits %v", mode, wait)
		}
	}
}
