package agreement

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/record"
)

func forGood() time.Duration { return time.Hour }

func TestTimeGoesOnIfNobodyCanReachTheLeader(t *testing.T) {
	t.Parallel()
	for _, idle := range []time.Duration{time.Second, 10 * time.Second} {
		for _, down := range []int{0, 2} {
			play(t, 5*time.Second, func(w *world) {
				w.settle()
				leader := w.leader()
				for _, c := range w.some(leader, 1+down)[1:] {
					c.gone = true
					c.kill()
				}
				w.RunUntil(w.Now() + idle)
				leader = w.leader()
				w.blockLinks(false, forGood, func(_, to record.Core) bool { return to == leader.id })
				for range 2 {
					blocks := len(w.check.blocks)
					if w.RunUntil(w.Now() + 10*time.Second); len(w.check.blocks) == blocks {
						t.Fatalf("idle for %v, with %d down: no block in 10 s\n%s", idle, down, w.describe())
					}
				}
			})
		}
	}
}
