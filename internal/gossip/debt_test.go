package gossip

import (
	"testing"
	"time"
)

// debtor is a debt with a clock.
type debtor struct {
	debt
	now time.Duration
}

// run adds a piece each 10 ms. delayAt gives its delay, by the time since the call.
func (d *debtor) run(span time.Duration, starved bool, delayAt func(time.Duration) time.Duration) (mostOwed time.Duration) {
	for since := time.Duration(0); since < span; since += 10 * time.Millisecond {
		d.now += 10 * time.Millisecond
		d.add(clockStart+d.now, delayAt(since), starved)
		mostOwed = max(mostOwed, d.owed)
	}
	return mostOwed
}

func steadily(delay time.Duration) func(time.Duration) time.Duration {
	return func(time.Duration) time.Duration { return delay }
}

// current returns the debt of a lane that has had no delay for a while.
func current() *debtor {
	d := &debtor{}
	d.run(time.Second, false, steadily(0))
	return d
}

// usualDelay is what the self-tuning policy takes for no sign of trouble.
const usualDelay = 150 * time.Millisecond

func TestTheDebtOfANodeThatIsCurrentIsItsQueue(t *testing.T) {
	d := current()
	for _, queue := range []time.Duration{30 * time.Millisecond, 500 * time.Millisecond, 0} {
		if d.run(time.Second, false, steadily(queue)); d.owed != queue {
			t.Errorf("a queue of %v is a debt of %v", queue, d.owed)
		}
	}
}

func TestABurstThatPassesIsNoDebt(t *testing.T) {
	most := current().run(10*time.Second, false, func(since time.Duration) time.Duration {
		return max(100*time.Millisecond-since%time.Second, 0)
	})
	if most > 0 {
		t.Errorf("it reached %v", most)
	}
}

func TestANodeThatGainsOnTheStreamOwesNothingHoweverFarBehind(t *testing.T) {
	for _, behind := range []time.Duration{5 * time.Second, 30 * time.Minute} {
		var d debtor
		if most := d.run(10*time.Second, false, func(since time.Duration) time.Duration { return behind - since/4 }); most > 20*time.Millisecond || d.owed > 0 {
			t.Errorf("%v behind, it reached %v and ended at %v", behind, most, d.owed)
		}
	}
}

func TestABacklogThatStandsOrGrowsBecomesADebt(t *testing.T) {
	var standing, growing debtor
	standing.run(10*time.Second, false, steadily(time.Minute))
	growing.run(10*time.Second, false, func(since time.Duration) time.Duration { return time.Minute + since/4 })
	if standing.owed < usualDelay || growing.owed < standing.owed+2*time.Second {
		t.Errorf("the debts are %v and %v", standing.owed, growing.owed)
	}
}

func TestADebtFallsFasterThanTheDelay(t *testing.T) {
	d := current()
	d.run(time.Second, false, steadily(2*time.Second))
	if d.run(3*time.Second, false, func(since time.Duration) time.Duration { return 2*time.Second - since/3 }); d.owed > d.delay/2 {
		t.Errorf("it is %v, at a delay of %v", d.owed, d.delay)
	}
}

func TestAWaitForCreditIsNotTheParentsDebt(t *testing.T) {
	d := current()
	if most := d.run(2*time.Second, true, func(since time.Duration) time.Duration { return since }); most > usualDelay {
		t.Errorf("it reached %v", most)
	}
}
