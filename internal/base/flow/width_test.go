package flow_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/flow"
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

func TestASharedConnectionIsLeftOnceAWaitProvesItsOwn(t *testing.T) {
	const dialTime, look = 300 * time.Millisecond, 50 * time.Millisecond
	flows, waits, heldUp := flow.Usage{}, flow.Usage{Waiting: true}, flow.Usage{HeldUp: true}
	for name, c := range map[string]struct {
		rate  float64
		looks []flow.Usage
		want  int
	}{
		"nothing waits":           {4e6, []flow.Usage{flows, flows}, 0},
		"a packet is lost":        {4e6, []flow.Usage{heldUp}, 16},
		"one of a few is lost":    {2e5, []flow.Usage{heldUp}, 4},
		"one of very few is lost": {2e4, []flow.Usage{heldUp}, 0},
		"the connection is full":  {2e7, []flow.Usage{waits}, 4},
		"the line is full":        {4e6, slices.Repeat([]flow.Usage{waits}, 100), 0},
	} {
		w := flow.NewWidth(0, 4, 16, 48)
		for i, u := range append(slices.Repeat([]flow.Usage{flows}, 40), c.looks...) {
			u.CarriedBytes, u.DialTime = uint64(c.rate*look.Seconds()), dialTime
			w.Observe(time.Hour+time.Duration(i)*look, u)
		}
		if w.Connections() != c.want {
			t.Errorf("%s: %d connections", name, w.Connections())
		}
	}
}
