package scenario

import (
	"slices"
	"testing"
	"time"
)

// fire applies the starting lines and every firing, with core 0 leading.
func fire(s *Scenario) (*World, []Change) {
	w := NewWorld(s)
	for _, c := range w.Lines(View{}) {
		w.Apply(c)
	}
	var changes []Change
	for _, f := range s.Firings() {
		changes = append(changes, w.Resolve(f, View{}))
		w.Apply(changes[f.Number])
	}
	return w, changes
}

func undo(w *World, c Change) {
	c.Undo = true
	w.Apply(c)
}

func TestUndoingOneEventLeavesTheOthers(t *testing.T) {
	w, changes := fire(parse(t, `
links: [{between: [east, west], rtt: 70ms, mbit: 100}]
nodes: [{who: {role: core}, up_mbit: 10, down_mbit: 20}]
events:
  - {at: 1s, do: node, who: {role: core}, up_mbit: 1, delay: 5ms}
  - {at: 2s, do: node, who: {role: leader}, up_mbit: 2}
  - {at: 3s, do: link, between: [west, east], rtt: 1s}`))
	if got := w.Line(0); got != (LineState{2, 20, 5 * time.Millisecond}) {
		t.Errorf("with both events: %+v", got)
	}
	undo(w, changes[0])
	if got := w.Line(0); got != (LineState{2, 20, 0}) || w.Line(1).UpMbit != 10 {
		t.Errorf("with the later event: %+v", got)
	}
	if got := w.Link(0, 1); got != (LinkState{RTT: time.Second, Mbit: 100}) {
		t.Errorf("link: %+v", got)
	}
	undo(w, changes[2])
	if got := w.Link(1, 0).RTT; got != 70*time.Millisecond {
		t.Errorf("link after the undoing: %v", got)
	}
}

func TestRepeatsPickAnewAmongTheRunning(t *testing.T) {
	_, changes := fire(parse(t, "events: [{at: 1s, do: kill, who: {role: core, count: 3}, every: 1s, times: 3}]"))
	all := slices.Sorted(slices.Values(slices.Concat(changes[0].Who, changes[1].Who, changes[2].Who)))
	if len(changes) != 3 || !slices.Equal(all, []ID{0, 1, 2, 3, 4, 5, 6}) {
		t.Errorf("got %+v", changes)
	}
}

func TestPartitionsTakeARegionsClientsAlong(t *testing.T) {
	w, changes := fire(parse(t, `
events:
  - {at: 1s, do: partition, who: {role: any, region: west}}
  - {at: 2s, do: partition, who: {role: leader}, one_way: true}`))
	const eastCore, westCore, eastClient, westClient = 1, 3, 27, 28
	if !w.Cut(eastClient, westCore) || !w.Cut(westClient, eastCore) || w.Cut(westClient, westCore) {
		t.Error("the clients are on the wrong sides")
	}
	undo(w, changes[0])
	if !w.Cut(0, westClient) || w.Cut(westClient, 0) {
		t.Error("a one-way cut must lose only what the leader sends")
	}
}

func TestJoinersGetLinesAndRunOnlyOnceJoined(t *testing.T) {
	s := parse(t, `
nodes: [{who: {role: receiver, share: 0.5}, up_mbit: 50}]
events: [{at: 1s, do: join, region: west, count: 4}]`)
	w, changes := fire(s)
	weak := slices.DeleteFunc(slices.Clone(changes[0].Who), func(id ID) bool { return w.Line(id).UpMbit != 50 })
	if len(weak) != 2 || !w.Running(weak[0]) || NewWorld(s).Running(weak[0]) {
		t.Errorf("joined %v, of which %v are weak", changes[0].Who, weak)
	}
}

func TestMachinesShareTheBusiest(t *testing.T) {
	s := parse(t, "events: [{at: 1s, do: kill, who: {role: receiver, count: 5, pick: busiest}}]")
	w := NewWorld(s)
	view := View{Sent: func(id ID) uint64 { return uint64(id) }}
	if got := w.Resolve(s.Firings()[0], view).Who; !slices.Equal(got, []ID{22, 23, 24, 25, 26}) {
		t.Errorf("one machine picked %v", got)
	}
	for _, m := range w.Members() {
		view.Host = append(view.Host, int(m.ID)%3)
	}
	var all []ID
	for view.Here = range 3 {
		all = append(all, w.Resolve(s.Firings()[0], view).Who...)
	}
	if !slices.Equal(all, []ID{24, 22, 25, 23, 26}) {
		t.Errorf("three machines picked %v", all)
	}
}
