package intake

import (
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

// applied is the core's history up to its last finished block.
type applied struct {
	lineage     history.Lineage
	next        uint64
	takesGroups bool
	// changed, if somebody waits on it, is closed when these or the core's state change.
	changed chan struct{}
}

func (a *applied) announce() {
	if a.changed != nil {
		close(a.changed)
		a.changed = nil
	}
}

// SetLast tells the intake of the core's last finished block. It is cheap if nothing changes.
func (in *Intake) SetLast(epoch stream.Epoch, last stream.Header) {
	lineage, takesGroups := history.Lineage{Epoch: epoch, Branch: last.Branch}, last.Format >= stream.Format7
	in.mu.Lock()
	defer in.mu.Unlock()
	a := &in.applied
	if a.takesGroups != takesGroups {
		for s := range in.callers {
			s.response()
		}
	}
	if a.next != last.NextIndex() || a.lineage != lineage || a.takesGroups != takesGroups {
		a.lineage, a.next, a.takesGroups = lineage, last.NextIndex(), takesGroups
		a.announce()
	}
}
