package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// shutWindow is a socket whose peer takes no data. Its machine is probed every two minutes, and takes 6 s to answer.
type shutWindow struct {
	net.Conn
	began, vanishes time.Time
	limit           atomic.Int64
}

func (*shutWindow) Probe()                        {}
func (*shutWindow) Close() error                  { return nil }
func (w *shutWindow) GiveUpAfter(d time.Duration) { w.limit.Store(int64(d)) }

func (w *shutWindow) Unanswered() (time.Duration, bool) {
	sinceProbe := time.Since(w.began) % (2 * time.Minute)
	if sinceProbe < 6*time.Second || time.Now().After(w.vanishes) {
		return 2*time.Minute + sinceProbe, true
	}
	return 0, true
}

func TestAPatientSessionOutlastsAPauseButNotItsPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket := &shutWindow{began: time.Now(), vanishes: time.Now().Add(time.Hour + time.Minute)}
		socket.GiveUpAfter(silenceLimit)
		s := &Session{wire: &wire{Conn: socket}}
		stop := s.BePatient()
		time.Sleep(time.Until(socket.vanishes))
		if s.wire.ended.Load() || socket.limit.Load() != 0 {
			t.Errorf("during the pause it has ended: %v, and the system's limit is %d", s.wire.ended.Load(), socket.limit.Load())
		}
		time.Sleep(silenceLimit + time.Second)
		if !s.wire.ended.Load() {
			t.Error("it keeps a peer that has vanished")
		}
		if stop(); socket.limit.Load() != int64(silenceLimit) {
			t.Errorf("afterwards the system's limit is %d", socket.limit.Load())
		}
	})
}
