package relay

// A receiver cannot count on reading any piece of a later format, not even its header. But ticks never change, and
// they tell the format. At a later one the receiver leaves the overlay, where it would only starve its children.

import "tidewater.example/tidewater/internal/stream"

// hearFormat takes that of a tick. One with a later format stays the relay's last.
func (r *Relay) hearFormat(format stream.Format) {
	if err := format.Check(); err != nil {
		r.config.Node.Logger().Error("stopping", "error", err)
		go r.Close()
	}
}

// Wait returns once the relay is closed. If a later format has closed it, the error says so.
func (r *Relay) Wait() error {
	<-r.life.Done()
	r.lock()
	defer r.unlock()
	return r.tick.Format.Check()
}
