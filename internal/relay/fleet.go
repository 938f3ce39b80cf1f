package relay

// KnownReceivers returns how many receivers the node has heard of, up to about 128.
func (r *Relay) KnownReceivers() int {
	r.lock()
	defer r.unlock()
	return r.machine.KnownReceivers()
}
