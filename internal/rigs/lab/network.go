package lab

import (
	"sync"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/lab/shape"
)

// The busiest nodes are those that sent the most in busyWindow.
const (
	busyWindow = 3 * time.Second
	busyStep   = 250 * time.Millisecond
)

// network keeps this machine's table of link conditions in step with the world.
type network struct {
	run *run
	// table is never closed, since connections may outlive the run by a moment.
	table *shape.Table

	mu    sync.Mutex // guards the fields below, and orders writes to the table
	world *scenario.World
	dark  []bool     // by ID: has lost power
	sent  [][]uint64 // by ID, at each of the last steps, oldest first
}

func newNetwork(r *run) (*network, error) {
	n := &network{run: r, world: scenario.NewWorld(r.Scenario), dark: make([]bool, len(r.members))}
	var regions []int
	for _, m := range r.members {
		regions = append(regions, m.Region)
	}
	var err error
	if n.table, err = shape.Create(r.scratch.table(), len(r.Scenario.Regions), regions); err != nil {
		return nil, err
	}
	n.table.SetOffset(-r.fleet.clock.Offset)
	n.setLinks()
	n.shareLines()
	n.sample()
	return n, nil
}

func (n *network) shareLines() {
	for _, group := range n.world.Groups() {
		var ids []shape.ID
		for _, id := range group.Members {
			ids = append(ids, shape.ID(id))
		}
		if !n.run.Unshaped {
			n.table.ShareLine(ids, group.UpMbit, group.DownMbit)
		}
	}
}

// apply puts a change in force, or undoes it.
func (n *network) apply(c scenario.Change, action scenario.Action) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.world.Apply(c)
	if action == scenario.SetLink {
		n.setLinks()
	}
	for _, id := range c.Who {
		if action == scenario.Partition {
			n.setCuts(id)
		}
		if action == scenario.SetLine {
			n.setLine(id)
		}
	}
}

func (n *network) setLine(id scenario.ID) {
	n.table.SetDialable(shape.ID(id), n.world.Dialable(id))
	if !n.run.Unshaped {
		n.table.SetLine(shape.ID(id), shape.Line(n.world.Line(id)))
	}
}

func (n *network) setLinks() {
	for a := range n.run.Scenario.Regions {
		for b := a; b < len(n.run.Scenario.Regions) && !n.run.Unshaped; b++ {
			n.table.SetLink(a, b, shape.Link(n.world.Link(a, b)))
		}
	}
}

func (n *network) setCuts(id scenario.ID) {
	for _, m := range n.run.members {
		dark := n.dark[id] || n.dark[m.ID]
		n.table.SetCut(shape.ID(id), shape.ID(m.ID), dark || n.world.Cut(id, m.ID))
		n.table.SetCut(shape.ID(m.ID), shape.ID(id), dark || n.world.Cut(m.ID, id))
	}
}

// setDark starts or ends the silence of a node without power.
func (n *network) setDark(id scenario.ID, dark bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.dark[id] != dark {
		n.dark[id] = dark
		n.setCuts(id)
	}
}

// shareCap sets this machine's part of the cap from one region to another, if
// there is a cap.
func (n *network) shareCap(from, to int, part func(limit float64) float64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if limit := n.world.Link(from, to).Mbit; limit > 0 && !n.run.Unshaped {
		n.table.SetLinkMbit(from, to, part(limit))
	}
}

// sample must be called every busyStep.
func (n *network) sample() {
	now := n.sentSoFar()
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.sent = append(n.sent, now); len(n.sent) > int(busyWindow/busyStep) {
		n.sent = n.sent[1:]
	}
}

// sentLately returns the bytes that each member sent in the last busyWindow.
func (n *network) sentLately() func(scenario.ID) uint64 {
	n.mu.Lock()
	then := n.sent[0]
	n.mu.Unlock()
	now := n.sentSoFar()
	return func(id scenario.ID) uint64 { return now[id] - then[id] }
}

func (n *network) sentSoFar() []uint64 {
	sent := make([]uint64, len(n.run.members))
	for id := range sent {
		sent[id] = n.table.Traffic(shape.ID(id)).Sent
	}
	return sent
}
