package paxos

// An operator's requests to change the list of cores. members.go carries them out.

import (
	"cmp"
	"fmt"
	"strings"

	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/record"
)

// Amend returns the motion that puts a seat in a place: a new learner, or the seat that is there with
// another address or Leaving. It refuses one that would leave too few live cores once all that leave are gone, and a removal
// until enough of those are level, or if it would give up commands. It refuses to move a core that runs, lest two processes run as one, unless no other could decide that.
func (n *Node) Amend(list facts.Cores, place record.Core, seat facts.Seat) (facts.Reseat, error) {
	// A policy may be patient with a core that has just stopped.
	running := n.view.All.Where(func(c record.Core) bool {
		p := &n.view.Peers[c]
		return c == n.view.Self || p.Run != 0 && n.view.Now-p.HeardAt < returnGrace
	})
	if was := list.Seats[place]; was.Role != "" && was.Address != seat.Address && running.Has(place) && n.view.Others() != 0 {
		return facts.Reseat{}, fmt.Errorf("%s still runs; stop it first, so that it hands over, and never runs in two places", seat.Name)
	}
	// While another removal waits, the cores may only be rereading. This one then waits too.
	first := leavers(&list) == 0
	list.Seats[place] = seat
	list.Generation++
	staying := rolesOf(&list).members().Where(func(c record.Core) bool { return !list.Seats[c].Leaving })
	live, majority := staying&running&n.live(), staying.Len()/2+1
	level := live & n.level()
	switch {
	case staying == 0:
		return facts.Reseat{}, fmt.Errorf("%s is the last core; add another first", seat.Name)
	case live.Len() < majority:
		return facts.Reseat{}, fmt.Errorf("that would leave no live majority: %d of %d cores must vote, and without %s only %d can",
			majority, staying.Len(), namesOf(&list, staying&^live), live.Len())
	case seat.Leaving && first && level.Len() < majority:
		return facts.Reseat{}, fmt.Errorf("%d of the %d cores that would stay must have the whole log and every snapshot; try again when %s has caught up",
			majority, staying.Len(), namesOf(&list, live&^level))
	}
	if before := n.keptOnlyBy(place, cmp.Or(level, live)); seat.Leaving && before > 0 {
		return facts.Reseat{}, fmt.Errorf("%s keeps commands before %d, or has yet to say, and no running core which would stay has them. To keep them, first add a core that keeps as much; "+
			"to give them up, trim before %[2]d, or stop %[1]s and try again after %[3]v", seat.Name, before, holderPatience)
	}
	return facts.Reseat{Cores: list}, nil
}

// keptOnlyBy returns where the longest of some cores' logs begins, if another core has earlier commands that neither
// a trim nor its own retention has passed, or else 0. One that has long been silent is left out, or it could never be replaced.
func (n *Node) keptOnlyBy(c record.Core, others Set) (before uint64) {
	keeper := &n.view.Peers[c].Status
	first := max(keeper.Disk.Oldest, n.view.TrimmedBefore(n.view.All), 1) // One that has yet to say may keep all.
	if awaited, _ := n.view.Awaited(); !(awaited | Only(n.view.Self)).Has(c) || keeper.Run != 0 && keeper.NextIndex <= first {
		return 0
	}
	for p := range others.All() {
		switch other := &n.view.Peers[p].Status; {
		case other.Disk.Oldest == 0: // It has yet to say.
		case other.Disk.Oldest <= first, keeper.wouldDelete(other):
			return 0
		default:
			before = min(cmp.Or(before, other.Disk.Oldest), other.Disk.Oldest)
		}
	}
	return before
}

func namesOf(list *facts.Cores, cores Set) string {
	var names []string
	for c := range cores.All() {
		names = append(names, list.Seats[c].Name)
	}
	return strings.Join(names, ", ")
}
