package transport

import (
	"net"
	"time"
)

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

// seldom is often enough for NAT to keep its mapping.
var seldom = net.KeepAliveConfig{Enable: true, Idle: 45 * time.Second, Interval: keepAlive.Interval, Count: keepAlive.Count}

// ProbeSeldom is for a protocol that closes silent connections itself, and keeps many that are idle.
// Only the end that has dialed then asks the other machine, which takes a sixth of the bytes.
func (c *Conn) ProbeSeldom() {
	socket, ok := c.session.wire.Conn.(interface {
		SetKeepAliveConfig(net.KeepAliveConfig) error
	})
	if !ok {
		return
	}
	config := seldom
	config.Enable = c.session.dialed
	_ = socket.SetKeepAliveConfig(config) // it fails only once the socket is closed
}

// Unanswered returns the time since the other machine last answered, which is 0 if the system does not tell.
func (s *Session) Unanswered() (since time.Duration, open bool) {
	if socket, ok := s.wire.Conn.(probed); ok {
		return socket.Unanswered()
	}
	return 0, !s.wire.ended.Load()
}
