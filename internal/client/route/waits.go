package route

import (
	"time"

	"tidewater.example/tidewater/internal/stream"
)

// Fractions of the promise. They bound the ratios where a measurement is
// missing, or is so small that a scheduler's hiccup would outweigh it.
const (
	// negligible is a delay not worth a choice.
	negligible = stream.DeliveryDeadline / 1000
	// leastPatience is the shortest silence that counts against a core.
	leastPatience = stream.DeliveryDeadline / 200
	// longPatience is the most that slow commits or pushback add to patience,
	// and the least wait before a resend for which there is no evidence.
	longPatience = stream.DeliveryDeadline / 4
	// lasting is how long a state must hold before a client moves for it
	// of its own accord, and the time between pings to an idle core.
	lasting = stream.DeliveryDeadline / 2
	// forgiveness is how long a core's offences are remembered.
	forgiveness = 30 * stream.DeliveryDeadline
)

// usual is the median wait for an answer.
func (c *Chooser) usual() time.Duration {
	if c.commits.Len() == 0 {
		return longPatience
	}
	return c.commits.Quantile(0.5)
}

// slack is a quarter of the usual wait.
func (c *Chooser) slack() time.Duration { return max(c.usual()/4, leastPatience/2) }

// patience is how long a core may leave a ping unanswered: three usual round
// trips, or half the usual wait, below which a move would gain little.
func (c *Chooser) patience(k *core) time.Duration {
	share := min(c.usual()/2, longPatience)
	if k.holding {
		share = longPatience
	}
	return max(3*k.distances.Quantile(0.5), share, leastPatience)
}

func (c *Chooser) silent(k *core, now time.Duration) bool {
	return k.pinging && now-k.quietSince() > c.patience(k)
}
