package core

// A restore brings back the addresses that the cores had at the backup, and no move can be decided before they
// have met. So a core that is not at its listed address is looked for at the configured ones. Its certificate tells it.

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/transport"
)

// spares are the configured addresses: those that the list lacks, and all.
type spares struct{ unlisted, all []string }

// sparesFor returns none unless the list may have come with a backup.
func (c *Core) sparesFor(s *seats) *spares {
	if charter := c.log.Charter(); !s.listed || charter.Stage != record.Blank && charter.Opener.Number == 0 {
		return &spares{}
	}
	listed := s.addresses(func(record.Core, facts.Seat) bool { return true })
	unlisted := slices.DeleteFunc(slices.Clone(c.config.Cores), func(address string) bool { return slices.Contains(listed, address) })
	return &spares{unlisted, c.config.Cores}
}

// address returns where the peer is dialed.
func (p *peer) address() string {
	if found := p.found.Load(); found != nil {
		return *found
	}
	return p.target.Load().address
}

// asFound returns a list with the addresses at which the links have found its cores.
func (l *links) asFound(list facts.Cores) facts.Cores {
	for c := range l.others.All() {
		p, seat := l.peers[c], &list.Seats[c]
		if to := p.target.Load(); to.address == seat.Address && to.ticket == seat.Ticket {
			seat.Address = p.address()
		}
	}
	return list
}

// search dials the other addresses in turn, for the control connection. It tries those
// of other cores only while the peer has dialed this one, and so is known to run somewhere.
func (p *peer) search(ctx context.Context, won chan<- *transport.Conn) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	for round := 0; ; round++ {
		select {
		case <-ctx.Done():
			return
		case <-time.After(max(dialEvery, time.Duration(p.dialTime.Load()))):
		}
		others, usual := p.spares.Load().unlisted, p.address()
		if p.dialsIn() {
			others = p.spares.Load().all
		}
		others = slices.DeleteFunc(slices.Concat(others, []string{p.target.Load().address}), func(address string) bool { return address == usual })
		if len(others) > 0 {
			attempts.Go(func() { _ = p.attempt(ctx, p.control, others[round%len(others)], dialTimeout, won) }) // most are another's
		}
	}
}

func (p *peer) dialsIn() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.inbound) > 0
}
