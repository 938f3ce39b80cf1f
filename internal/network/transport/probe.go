package transport

import "time"

// ProbeEvery is how often a probed connection asks the other machine, while it is idle.
const ProbeEvery = time.Second

// probed is a Network's connection on which the system tells when the other machine last answered. That
// machine answers for a process that is stuck or paused, and for none that has ended.
type probed interface {
	Probe()
	Unanswered() (since time.Duration, open bool)
}

// Probe keeps Unanswered short for as long as the other end holds the connection.
func (s *Session) Probe() {
	if socket, ok := s.wire.Conn.(probed); ok {
		socket.Probe()
	}
}

// Unanswered returns the time since the other machine last answered, which is 0 if the system does not tell.
func (s *Session) Unanswered() (since time.Duration, open bool) {
	if socket, ok := s.wire.Conn.(probed); ok {
		return socket.Unanswered()
	}
	return 0, !s.wire.ended.Load()
}

// Ended reports whether the connection has been closed.
func (s *Session) Ended() bool { return s.wire.ended.Load() }
