package core

import (
	"context"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
)

// Remove is an operator's request, with no revocation.
func (c *Core) Remove(ctx context.Context, name string, shortenRetention bool) error {
	change := &v1.ChangeCoresRequest_Remove{Remove: &v1.RemoveCore{ShortenRetention: shortenRetention}}
	return c.steward.ChangeCores(ctx, "operator", &v1.ChangeCoresRequest{Name: name, Change: change}, &metadata.Revocation{})
}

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
