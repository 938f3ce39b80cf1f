package submit

import (
	"slices"

	"tidewater.example/tidewater/internal/client/route"
)

// learnCores adds links to the cores that one has told of. A link that was learned earlier, and
// leads nowhere now, is used again. The addresses that the client was given stay. The caller holds the mutex.
func (c *Client) learnCores(addresses []string) {
	for _, address := range addresses {
		if c.addLink == nil || slices.ContainsFunc(c.links, func(l *link) bool { return l.address == address }) {
			continue
		}
		spare := slices.IndexFunc(c.links, func(l *link) bool { return l.learned && l.drop == nil && !slices.Contains(addresses, l.address) })
		if spare >= 0 {
			c.links[spare].address = address
		} else if len(c.links) < route.MaxCores {
			c.addLink(address).learned = true
		}
	}
}

// Cores returns the addresses that the client was given, and those that it has learned.
func (c *Client) Cores() (addresses []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.links {
		addresses = append(addresses, l.address)
	}
	return addresses
}
