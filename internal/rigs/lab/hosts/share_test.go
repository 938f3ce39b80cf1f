package hosts

import (
	"math"
	"slices"
	"testing"
	"time"
)

const limit = 2000

// sender is a machine whose connections together want so much.
type sender struct {
	Share
	connections, wants float64
	allowed, sent      float64
}

// region is 38 machines under one cap.
type region [38]sender

// run returns the mean rate of all, over so many steps of 100 ms.
func (r *region) run(steps int) float64 {
	var total float64
	for range steps {
		var uses []Use
		for i := range r {
			s := &r[i]
			s.sent = min(s.wants, s.allowed)
			total += s.sent
			uses = append(uses, s.Measure(s.sent, s.connections*s.sent/max(s.allowed, 1e-9)))
		}
		for i := range r {
			r[i].allowed = r[i].Update(limit, uses[i], slices.Delete(slices.Clone(uses), i, i+1), 100*time.Millisecond)
		}
	}
	return total / float64(steps)
}

func about(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > want/50 {
		t.Errorf("%s: got %.0f Mbit/s, want %.0f", what, got, want)
	}
}

func TestOneConnectionGetsAllThatTheOthersLeave(t *testing.T) {
	var r region
	r[0].connections, r[0].wants = 1, math.Inf(1)
	r[1].connections, r[1].wants = 1, 330
	r.run(30)
	about(t, "the busy one", r[0].sent, limit-330)
	about(t, "the steady one", r[1].sent, 330)
}

func TestAFullLinkIsSharedByConnection(t *testing.T) {
	var r region
	for i := range 11 {
		r[i].connections, r[i].wants = 1, math.Inf(1)
	}
	r[0].connections = 10
	r.run(80)
	about(t, "ten connections", r[0].sent, limit/2)
	about(t, "one connection", r[1].sent, limit/20)
	about(t, "all", r.run(10), limit)
}

func TestMachinesThatStartTogetherPayBackWhatPassedTheCap(t *testing.T) {
	var r region
	r.run(1)
	for i := range r {
		r[i].connections, r[i].wants = 1, 500
	}
	about(t, "over five seconds", r.run(50), limit)
}
