package gossip

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
)

// chokedRelay has one child, and a full line of its own. Its lanes move at a pace, and have each lost some time.
func chokedRelay(pace int, lost [Lanes]time.Duration) *Machine {
	m := &Machine{tuning: Tuning{
		Share: 400, Most: 800, LosingPace: 80, Margin: 20 * time.Millisecond, Slack: 150 * time.Millisecond, Trouble: 300 * time.Millisecond,
	}}
	m.Now, m.StreamRate, m.Load = clockStart, 100*Lanes, 100
	t := &track{until: maxNumber, choke: time.Second, chokedUntil: m.Now + time.Second}
	for i := range t.lanes {
		l := &t.lanes[i]
		*l = lane{number: i, track: t, parent: &subscription{peer: &Peer{}}, debt: debt{owed: lost[i]}}
		l.taken = estimate.Rate{Memory: time.Second}
		l.taken.Add(m.Now, float64(pace))
	}
	m.tracks = []*track{t}
	m.addFeed(&feed{child: &Peer{}})
	return m
}

func TestARelayThatIsALittleTooSlowShedsOnceTheLossHasAddedUp(t *testing.T) {
	const little, much = 400 * time.Millisecond, 600 * time.Millisecond
	for name, c := range map[string]struct {
		pace  int
		lost  [Lanes]time.Duration
		sheds bool
	}{
		"far too slow":            {80, [...]time.Duration{little, little, little, little}, true},
		"a little, not for long":  {95, [...]time.Duration{little, little, little, little}, false},
		"a little, for long":      {95, [...]time.Duration{much, much, much, much}, true},
		"one lane has lost less":  {95, [...]time.Duration{much, much, much, little}, false},
		"it is making up for all": {105, [...]time.Duration{much, much, much, much}, false},
	} {
		m := chokedRelay(c.pace, c.lost)
		m.shed()
		if sheds := m.uplink.feeds[0].shedAt > 0; sheds != c.sheds {
			t.Errorf("%s: it sheds its child: %v", name, sheds)
		}
	}
}
