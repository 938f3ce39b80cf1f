package paxos

// An operator's requests to change the list of cores. members.go carries them out.

import (
	"fmt"
	"strings"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/quorum"
	"tidewater.example/tidewater/internal/consensus/record"
)

// Amend returns the metadata change that puts a seat in a place: a new learner, or the seat that is there with
// another address or Leaving. It refuses one that would leave too few live cores once all that leave are gone, and a removal
// until enough of those are able and level, or if it would give up commands. It refuses to move a core that runs, lest two processes run as one, unless no other could decide that.
func (n *Node) Amend(list metadata.Cores, place record.Core, seat metadata.Seat) (metadata.Reseat, error) {
	// A policy may be patient with a core that has just stopped.
	running := n.view.All.Where(func(c record.Core) bool {
		p := &n.view.Peers[c]
		return c == n.view.Self || p.Run != 0 && n.view.Now-p.HeardAt < returnGrace
	})
	if was := list.Seats[place]; was.Role != "" && was.Address != seat.Address && running.Has(place) && n.view.Others() != 0 {
		return metadata.Reseat{}, fmt.Errorf("%s still runs; stop it first, so that it hands over, and never runs in two places", seat.Name)
	}
	// While another removal waits, the cores may only be rereading. This one then waits too.
	first := leavers(&list) == 0
	list.Seats[place] = seat
	list.Generation++
	staying := rolesOf(&list).members().Where(func(c record.Core) bool { return !list.Seats[c].Leaving })
	live, majority := staying&running&n.live(), quorum.Majority(staying.Len())
	level := live & n.level()
	switch {
	case staying == 0:
		return metadata.Reseat{}, fmt.Errorf("%s is the last core; add another first", seat.Name)
	case live.Len() < majority:
		return metadata.Reseat{}, fmt.Errorf("that would leave no live majority: %d of %d cores must vote, and without %s only %d can",
			majority, staying.Len(), namesOf(&list, staying&^live), live.Len())
	case seat.Leaving && (live&n.view.Able()).Len() < majority && n.view.Quorum(n.view.Able()):
		return metadata.Reseat{}, fmt.Errorf("that would stop the commits: %d of the %d cores that would stay must store each, and the disk of %s hangs or is nearly full",
			majority, staying.Len(), namesOf(&list, live&n.view.Impaired()))
	case seat.Leaving && first && level.Len() < majority:
		return metadata.Reseat{}, fmt.Errorf("%d of the %d cores that would stay must have the whole log and every snapshot; try again when %s has caught up",
			majority, staying.Len(), namesOf(&list, live&^level))
	}
	if err := n.checkLastCopies(place, live); seat.Leaving && err != nil {
		return metadata.Reseat{}, err
	}
	return metadata.Reseat{Cores: list}, nil
}

func namesOf(list *metadata.Cores, cores Set) string {
	var names []string
	for c := range cores.All() {
		names = append(names, list.Seats[c].Name)
	}
	return strings.Join(names, ", ")
}
