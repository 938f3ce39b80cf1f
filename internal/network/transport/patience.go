package transport

import (
	"sync/atomic"
	"time"
)

// silenceLimit is how long a listener keeps a peer whose machine does not answer.
var silenceLimit = keepAlive.Idle + time.Duration(keepAlive.Count)*keepAlive.Interval

// limited is a connection that the system ends if written data waits for too long.
type limited interface {
	// GiveUpAfter sets that time. 0 is no limit.
	GiveUpAfter(time.Duration)
}

// BePatient keeps an accepted connection whose peer takes no data, for as long as the peer's machine answers,
// or until stop is called. The listener's own limit does not tell that peer from one that has vanished.
func (s *Session) BePatient() (stop func()) {
	socket, ok := s.wire.Conn.(limited)
	if !ok {
		return func() {}
	}
	socket.GiveUpAfter(0)
	var stopped atomic.Bool
	var watch func(silent time.Duration)
	// A closed window is probed only every two minutes in the end. So the last answer may be old
	// while a probe is on its way, and only a silence that is seen again and again counts.
	watch = func(silent time.Duration) {
		since, open := s.Unanswered()
		switch silent = min(since, silent+keepAlive.Interval); {
		case stopped.Load() || !open:
		case silent >= silenceLimit:
			s.Close()
		default:
			time.AfterFunc(keepAlive.Interval, func() { watch(silent) })
		}
	}
	first := time.AfterFunc(keepAlive.Interval, func() { watch(0) })
	return func() {
		stopped.Store(true)
		first.Stop()
		socket.GiveUpAfter(silenceLimit)
	}
}
