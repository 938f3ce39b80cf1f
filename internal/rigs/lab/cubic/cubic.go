// Package cubic models the congestion window of Linux's default TCP (RFC 9438) on a path that loses
// packets at random. The lab and the fleet simulator share it. It is pure, and goes a round trip at a time.
package cubic

import (
	"math"
	"time"
)

const (
	packetBytes = 1448
	// A connection starts with firstWindow packets, and never has fewer than leastWindow.
	firstWindow, leastWindow = 10, 2
	// A loss leaves beta of the window, which then grows by scale packets for each second cubed.
	beta, scale = 0.7, 0.4
	// renoGrowth, in packets a round trip, is the least that it grows.
	renoGrowth = 3 * (1 - beta) / (1 + beta)
	// leastTimeout, plus a round trip, is the silence after which a window is no longer trusted.
	leastTimeout = 200 * time.Millisecond
)

// Path is what a connection crosses.
type Path struct {
	RoundTrip time.Duration
	// Loss is each packet's probability.
	Loss float64
	// Draw returns a random number from 0 up to 1.
	Draw func() float64
}

// Sender is one direction of a connection. The zero value has sent nothing.
type Sender struct {
	// window is the packets that may go in a round trip. It doubles while it is below threshold.
	window, threshold float64
	// The last loss cut the window from peak to trough. It has been in full use for age since, over so many rounds.
	peak, trough, rounds float64
	age                  time.Duration
	// The round trip that began at roundAt has sent so many packets, the last at sentAt.
	roundAt, sentAt time.Duration
	sent            float64
}

// Send returns when the window lets the last of some bytes go, which are ready now.
func (s *Sender) Send(now time.Duration, bytes int, path Path) time.Duration {
	if s.window == 0 {
		*s = Sender{window: firstWindow, threshold: math.Inf(1), roundAt: now, sentAt: now}
	}
	last := max(now, s.sentAt)
	for left := math.Ceil(float64(bytes) / packetBytes); left > 0; {
		if end := s.roundAt + path.RoundTrip; last >= end || s.sent+1 > s.window {
			last = max(last, end)
			s.endRound(last, path)
		}
		burst := min(left, math.Floor(s.window-s.sent))
		s.sent, s.sentAt, left = s.sent+burst, last, left-burst
	}
	return last
}

// endRound moves the window by what came of a round trip's packets, and begins the next at a time.
func (s *Sender) endRound(now time.Duration, path Path) {
	switch {
	case path.Draw() >= math.Pow(1-path.Loss, s.sent):
		s.cut()
	case s.window < s.threshold:
		s.window = min(max(s.window, 2*s.sent), s.threshold)
	case s.sent+1 > s.window:
		s.grow(path.RoundTrip)
	}
	if idle := (now - s.sentAt) / (leastTimeout + path.RoundTrip); idle > 0 && s.window > firstWindow {
		s.threshold = max(s.threshold, s.window*3/4)
		s.window = max(s.window/math.Exp2(float64(idle)), firstWindow)
	}
	s.roundAt, s.sent = now, 0
}

func (s *Sender) cut() {
	peak := s.window
	if peak < s.peak { // it yields to other connections, as it would to a new one
		peak *= (1 + beta) / 2
	}
	s.window = max(beta*s.window, leastWindow)
	s.threshold, s.peak, s.trough, s.rounds, s.age = s.window, peak, s.window, 0, 0
}

func (s *Sender) grow(roundTrip time.Duration) {
	s.age, s.rounds = s.age+roundTrip, s.rounds+1
	plateau := math.Cbrt((s.peak - s.trough) / scale)
	curve := s.peak + scale*math.Pow(s.age.Seconds()-plateau, 3)
	s.window = min(max(s.window, curve, s.trough+renoGrowth*s.rounds), 1.5*s.window)
}
