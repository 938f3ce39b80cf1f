package relay

// The machine hands a piece first to the child on which most others depend. But Go runs the goroutine that was woken
// last ahead of all others, so each would wait on the line behind the least urgent copy. The first
// child's writer is therefore woken last. Only the order depends on that habit of the scheduler.

func (r *Relay) keepPlace(l *link) {
	if r.foremost == nil {
		r.foremost = l
		l.Cork()
	}
}

func (r *Relay) wakeForemost() {
	if r.foremost != nil {
		r.foremost.Uncork()
		r.foremost = nil
	}
}
