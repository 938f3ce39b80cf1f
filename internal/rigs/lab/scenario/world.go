package scenario

import (
	"cmp"
	"slices"
	"time"
)

// Change is a firing, or its undoing, with its selectors resolved. Replaying a
// run's changes through a new World gives the conditions at every moment.
type Change struct {
	// Firing is a Firing.Number. The entries of Scenario.Nodes are changes too,
	// with negative numbers that keep their order.
	Firing int `json:"firing"`
	// Event is a place in Scenario.Events, or in Scenario.Nodes if Firing < 0.
	Event int  `json:"event"`
	Undo  bool `json:"undo,omitempty"`
	Who   []ID `json:"who,omitempty"`
	// From is the far side of a partition.
	From []ID `json:"from,omitempty"`
}

// LinkState is what holds between two regions. Mbit 0 is no cap.
type LinkState struct {
	RTT, Jitter       time.Duration
	LossPercent, Mbit float64
	ProbeRTT, Cubic   bool
}

// LineState is what holds on a node's own line. A rate of 0 is no cap.
type LineState struct {
	UpMbit, DownMbit float64
	Delay            time.Duration
}

// World holds the changes in force. Undoing one leaves the others, and where two
// set the same key the later one holds. It is not safe for concurrent use.
type World struct {
	scenario *Scenario
	members  []Member
	inForce  []effect // ordered by firing
	groups   []Group
	groupOf  []int // by ID
}

// effect is a change in force.
type effect struct {
	firing    int
	event     *Event
	who, from []bool // by ID
}

// NewWorld returns the world before any change: the file's links, and no line
// set. Apply the result of Lines to get the conditions at the start.
func NewWorld(s *Scenario) *World {
	w := &World{scenario: s, members: s.Members()}
	w.formGroups()
	return w
}

// Members returns what Scenario.Members does. The caller must not modify it.
func (w *World) Members() []Member { return w.members }

// Apply puts c in force, or undoes it. On several machines each may resolve a
// firing for its own nodes, so a second change of the same firing adds to the
// first, and an undoing that names members releases only those.
func (w *World) Apply(c Change) {
	i, found := slices.BinarySearchFunc(w.inForce, c.Firing, func(e effect, n int) int { return cmp.Compare(e.firing, n) })
	if c.Undo {
		if found {
			mark(w.inForce[i].who, c.Who, false)
			if len(c.Who) == 0 || !slices.Contains(w.inForce[i].who, true) {
				w.inForce = slices.Delete(w.inForce, i, i+1)
			}
		}
		return
	}
	if !found {
		n := len(w.members)
		w.inForce = slices.Insert(w.inForce, i, effect{c.Firing, w.eventOf(c), make([]bool, n), make([]bool, n)})
	}
	mark(w.inForce[i].who, c.Who, true)
	mark(w.inForce[i].from, c.From, true)
}

func mark(set []bool, ids []ID, value bool) {
	for _, id := range ids {
		set[id] = value
	}
}

func (w *World) eventOf(c Change) *Event {
	if c.Firing < 0 {
		return &Event{Do: SetLine, Line: w.scenario.Nodes[c.Event]}
	}
	return &w.scenario.Events[c.Event]
}

// latest returns the newest event in force that does action to id, or nil.
func (w *World) latest(action Action, id ID) *Event {
	for _, e := range slices.Backward(w.inForce) {
		if e.event.Do == action && e.who[id] {
			return e.event
		}
	}
	return nil
}

func override[T any](value *T, named *T) {
	if named != nil {
		*value = *named
	}
}

// narrower returns the lower of two caps, where 0 is no cap.
func narrower(a, b float64) float64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// DownMbit returns the cap on id's downlink: its own line or the one that it
// shares, whichever is narrower. It is 0 if neither is capped.
func (w *World) DownMbit(id ID) float64 {
	down := w.Line(id).DownMbit
	if group := w.GroupOf(id); group != NoGroup {
		down = narrower(down, w.groups[group].DownMbit)
	}
	return down
}

// NarrowestMbit returns the narrowest of a member's downlink and the links to its
// region, by which its catch-up is judged. It is 1,000 if none is capped.
func (w *World) NarrowestMbit(m Member) float64 {
	narrowest := w.DownMbit(m.ID)
	for region := range w.scenario.Regions {
		narrowest = narrower(narrowest, w.Link(region, m.Region).Mbit)
	}
	return cmp.Or(narrowest, 1000)
}

// Link returns the conditions between two regions, which are the same each way.
func (w *World) Link(a, b int) LinkState {
	var state LinkState
	one, other := w.scenario.Regions[a].Name, w.scenario.Regions[b].Name
	apply := func(l Link) {
		if l.Between[0] == one && l.Between[1] == other || l.Between[0] == other && l.Between[1] == one {
			override(&state.RTT, l.RTT)
			override(&state.Jitter, l.Jitter)
			override(&state.LossPercent, l.LossPercent)
			override(&state.Mbit, l.Mbit)
			override(&state.ProbeRTT, l.ProbeRTT)
			override(&state.Cubic, l.Cubic)
		}
	}
	for _, l := range w.scenario.Links {
		apply(l)
	}
	for _, e := range w.inForce {
		if e.event.Do == SetLink {
			apply(e.event.Link)
		}
	}
	return state
}

// Line returns the conditions on id's own line.
func (w *World) Line(id ID) LineState {
	var state LineState
	for _, e := range w.inForce {
		if e.event.Do == SetLine && e.who[id] {
			override(&state.UpMbit, e.event.UpMbit)
			override(&state.DownMbit, e.event.DownMbit)
			override(&state.Delay, e.event.Delay)
		}
	}
	return state
}

// Dialable reports whether new calls to id get an answer. Connections that are open do not depend on it.
func (w *World) Dialable(id ID) bool {
	dialable := true
	for _, e := range w.inForce {
		if e.event.Do == SetLine && e.who[id] {
			override(&dialable, e.event.Dialable)
		}
	}
	return dialable
}

// Cut reports whether a partition loses what from sends to to.
func (w *World) Cut(from, to ID) bool {
	for _, e := range w.inForce {
		if e.event.Do == Partition && from != to &&
			(e.who[from] && e.from[to] || !e.event.OneWay && e.who[to] && e.from[from]) {
			return true
		}
	}
	return false
}

// Paused reports whether id is stopped by a pause.
func (w *World) Paused(id ID) bool { return w.latest(Pause, id) != nil }

// Killed returns the kill event that holds id down, or nil.
func (w *World) Killed(id ID) *Event { return w.latest(Kill, id) }

// Absent reports whether id is a receiver that has yet to join, or has left.
func (w *World) Absent(id ID) bool { return w.members[id].Joins && w.latest(Join, id) == nil }

// Down reports whether id is killed or absent.
func (w *World) Down(id ID) bool { return w.Killed(id) != nil || w.Absent(id) }

// Running reports whether id is neither down nor paused.
func (w *World) Running(id ID) bool { return !w.Down(id) && !w.Paused(id) }

// Fsync returns how much longer each fsync of id takes.
func (w *World) Fsync(id ID) time.Duration {
	if e := w.latest(SlowDisk, id); e != nil {
		return e.Fsync
	}
	return 0
}

// ReadRate returns the commands a second that id's application takes, and
// whether it is a slow reader at all. A slow reader's rate may be 0.
func (w *World) ReadRate(id ID) (perS float64, slow bool) {
	if e := w.latest(SlowReader, id); e != nil {
		return e.PerS, true
	}
	return 0, false
}

// Tune returns the tune event in force on id, or nil if it tunes itself.
func (w *World) Tune(id ID) *Event { return w.latest(Tune, id) }

// Tuned reports whether a tune event is in force on any node.
func (w *World) Tuned() bool {
	return slices.ContainsFunc(w.inForce, func(e effect) bool { return e.event.Do == Tune })
}
