package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
)

// Line returns an application's line of snapshots, or nil.
func (r Report) Line(application string) *v1.SnapshotLine {
	for _, line := range r.SnapshotLines() {
		if line.GetApplication() == application {
			return line
		}
	}
	return nil
}

// LostByRetiring says what is lost for good with an application's line. It is empty if the log can stand in for that.
func (r Report) LostByRetiring(application string) string {
	if r.Line(application).GetHoldsRetention() {
		return fmt.Sprintf("the retention keeps old commands only for %s, and will delete them; "+
			"no new replica or depot of it can start after that", metadata.LineName(application))
	}
	return r.lostWith(application, func(uint64) bool { return true })
}

// LostByWithdrawing says what is lost for good with a snapshot. It is empty if the log, from its start or from
// the line's other snapshot, can stand in for that.
func (r Report) LostByWithdrawing(application string, index uint64) string {
	return r.lostWith(application, func(at uint64) bool { return at == index })
}

func (r Report) lostWith(application string, goes func(index uint64) bool) string {
	if r.Voting == 0 {
		return "no core that votes has answered, so it is not known whether this deletes the only copy of a state"
	}
	oldest := r.oldestIndex()
	var deleted []string
	followed := []uint64{0} // the states that stay, of which the empty one is at index 0
	for _, s := range r.Line(application).GetSnapshots() {
		if goes(s.GetIndex()) {
			deleted = append(deleted, fmt.Sprintf("at index %d (%s)", s.GetIndex(), humanize.Bytes(s.GetSize())))
		} else {
			followed = append(followed, s.GetIndex())
		}
	}
	if len(deleted) == 0 || slices.Max(followed)+1 >= oldest {
		return ""
	}
	return fmt.Sprintf("the commands before index %d are trimmed, so this deletes the only record of them in %s: the state %s. "+
		"No new replica or depot of it can start until a running one publishes",
		oldest, metadata.LineName(application), strings.Join(deleted, " and "))
}

// oldestIndex returns the index from which all cores that answered have the log.
func (r Report) oldestIndex() uint64 {
	oldest := uint64(1)
	for _, n := range r.Nodes {
		if n.Role == identity.Core {
			oldest = max(oldest, n.Detail.GetOldestIndex())
		}
	}
	return oldest
}
