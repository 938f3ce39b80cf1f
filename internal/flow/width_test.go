package flow_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/flow"
)

// path carries so many MB/s on each connection, and on its line as a whole.
type path struct {
	flow.Width
	each, line float64
	now        time.Duration
	// most is the greatest width so far, and tries how often that has risen.
	most, tries int
}

func (p *path) offer(rate float64, length time.Duration) {
	const step = 10 * time.Millisecond
	for end := p.now + length; p.now < end; p.now += step {
		width := p.Connections()
		room := min(float64(max(width, 1))*p.each, p.line)
		p.Observe(p.now, flow.Usage{Waiting: rate > room, CarriedBytes: uint64(min(rate, room) * 1e6 * step.Seconds())})
		if p.Connections() > width {
			p.most, p.tries = max(p.most, p.Connections()), p.tries+1
		}
	}
}

func TestWidthFollowsTheLoadOnALongLink(t *testing.T) {
	p := path{Width: flow.NewWidth(4, 8, 16, 32), each: 3, line: 250}
	if p.offer(40, 2*time.Second); p.Connections() != 16 {
		t.Errorf("%d connections of 3 MB/s for 40 MB/s", p.Connections())
	}
	if p.offer(40, 5*time.Minute); p.Connections() != 16 || p.most != 16 {
		t.Errorf("under a steady load it went to %d, and at most %d", p.Connections(), p.most)
	}
	if p.offer(4, 5*time.Minute); p.Connections() != 4 {
		t.Errorf("%d connections are left at night", p.Connections())
	}
}

func TestWidthIsNoCureForAFullLine(t *testing.T) {
	p := path{Width: flow.NewWidth(4, 8, 16, 32), each: 40, line: 12}
	if p.offer(40, 25*time.Second); p.Connections() != 4 || p.most != 8 {
		t.Errorf("%d connections, and at most %d", p.Connections(), p.most)
	}
	if p.offer(40, 10*time.Minute); p.tries > 15 {
		t.Errorf("it tried %d times in ten minutes", p.tries)
	}
	p.each, p.line = 3, 250
	if p.offer(40, 65*time.Second); p.Connections() != 16 {
		t.Errorf("%d connections, once those were the limit", p.Connections())
	}
}

func TestASharedConnectionIsLeftAtTheFirstWaitForAsManyAsItCouldKeepBusy(t *testing.T) {
	for rate, want := range map[float64]int{0.05: 0, 0.2: 4, 4: 16} {
		p := path{Width: flow.NewWidth(0, 4, 16, 48), each: 10, line: 250}
		if p.offer(rate, 5*time.Second); p.most > 0 {
			t.Errorf("%d connections for %v MB/s, while nothing waited", p.most, rate)
		}
		p.each = rate / 2
		if p.offer(rate, 10*time.Millisecond); p.Connections() != want {
			t.Errorf("%d connections for %v MB/s", p.Connections(), rate)
		}
	}
}
