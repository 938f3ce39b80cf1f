package agree_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/tune/agree"
)

// path carries so many MB/s on each connection, and on its line as a whole.
type path struct {
	*agree.Width
	each, line  float64
	now         time.Duration
	width, most int
}

func (p *path) offer(rate float64, length time.Duration) {
	const step = 10 * ms
	for end := p.now + length; p.now < end; p.now += step {
		room := min(float64(p.width)*p.each, p.line)
		p.width = p.Observe(p.now, agree.Usage{Waiting: rate > room, SentBytes: uint64(min(rate, room) * 1e6 * step.Seconds())})
		p.most = max(p.most, p.width)
	}
}

func TestWidthFollowsTheLoadOnALongLink(t *testing.T) {
	p := path{Width: agree.NewWidth(4), each: 3, line: 250}
	if p.offer(40, 2*time.Second); p.width != 16 {
		t.Errorf("%d connections of 3 MB/s for 40 MB/s", p.width)
	}
	if p.offer(40, 5*time.Minute); p.width != 16 || p.most != 16 {
		t.Errorf("under a steady load it went to %d, and at most %d", p.width, p.most)
	}
	if p.offer(4, 5*time.Minute); p.width != 4 {
		t.Errorf("%d connections are left at night", p.width)
	}
}

func TestWidthIsNoCureForAFullLine(t *testing.T) {
	p := path{Width: agree.NewWidth(4), each: 40, line: 12}
	if p.offer(40, 30*time.Second); p.width != 4 || p.most != 8 {
		t.Errorf("%d connections, and at most %d", p.width, p.most)
	}
}
