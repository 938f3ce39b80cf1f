package gossip

// SetSeeds replaces Config.Seeds.
func (m *Machine) SetSeeds(seeds []string) { m.overlay.SetSeeds(m.Now, seeds) }
