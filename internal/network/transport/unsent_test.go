package transport

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

type heldQueue struct {
	net.Conn
	bytes int
}

func (q *heldQueue) HoldUnsent(bytes int) { q.bytes = bytes }

func TestTheSystemHoldsMuchOnlyForAPeerThatTakesItQuickly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket := new(heldQueue)
		backlog := (&Session{wire: &wire{Conn: socket}}).NewBacklog()
		for _, line := range []struct{ bytesPerSecond, want int }{
			{12_500, slowUnsentBytes}, {40e6, UsualUnsentBytes}, {125_000, slowUnsentBytes}, {1e6, UsualUnsentBytes},
		} {
			const part = 32 << 10
			for began := time.Now(); time.Since(began) < 3*time.Second; backlog.Wrote(part) {
				time.Sleep(part * time.Second / time.Duration(line.bytesPerSecond))
			}
			if socket.bytes != line.want {
				t.Errorf("at %d bytes a second it holds %d", line.bytesPerSecond, socket.bytes)
			}
		}
	})
}
