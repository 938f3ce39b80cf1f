package intake

// A client's pings wait behind its upload. Without a word from the core, it could not tell a thin line from a dead core.

import (
	"time"

	"tidewater.example/tidewater/internal/stream"
)

const (
	// A core says that it is receiving once a request of receivingBytes has taken receivingAfter. By then a client
	// on a wide line has left a core to which only the way is slow.
	receivingBytes = stream.MaxCommandBytes / 64
	receivingAfter = stream.DeliveryDeadline / 2
	receivingEvery = stream.DeliveryDeadline / 8
)

// tellReceiving keeps a caller informed until the request that it has begun is accepted.
func (in *Intake) tellReceiving(s *caller, bytes int) {
	if bytes < receivingBytes {
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if !s.wantsReceiving {
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(receivingAfter, func() {
		in.mu.Lock()
		defer in.mu.Unlock()
		if s.receiving == timer && !s.ended {
			s.response().Receiving = true
			timer.Reset(receivingEvery)
		}
	})
	s.receiving = timer
}

// received ends that.
func (s *caller) received(wantsReceiving bool) {
	if s.receiving != nil {
		s.receiving.Stop()
	}
	s.receiving, s.wantsReceiving = nil, s.wantsReceiving || wantsReceiving
}
