package core

import "tidewater.example/tidewater/internal/agreement/record"

// MayRemove returns the refusal that a request to remove a core would get, if any.
func (c *Core) MayRemove(place record.Core) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	list := c.currentSeats().Cores
	seat := list.Seats[place]
	seat.Leaving = true
	_, err := c.machine.Amend(list, place, seat)
	return err
}

// ReadAll reads the log as a scrub does.
func (c *Core) ReadAll() {
	for number := range c.log.Last().Number {
		_, _ = c.history.ReadBlock(number + 1)
	}
}
