package gossip

// KnownReceivers returns how many receivers the node has heard of, up to about 128.
func (m *Machine) KnownReceivers() int { return m.overlay.Receivers() }
