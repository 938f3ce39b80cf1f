package history

import "slices"

// Backup is a copy of a running core's log, made between From and To.
type Backup struct {
	Core     string
	From, To Time
	// Owed is an index that the core had reached before, and Last is the copy's last.
	Owed, Last uint64
	// Snapshot is the index of the one that the core had before.
	Snapshot uint64
	// Empty says that the copy holds no command, and goes on after Last.
	Empty bool
}

func (c *checker) checkBackups() {
	for _, b := range c.History.Backups {
		c.Report.Backups++
		if b.Last < b.Owed {
			c.breach(WholeBackup, "the backup of %s at %s ends at %d, though the core had had %d", b.Core, clock(b.From), b.Last, b.Owed)
		}
		// The last command may have been tried for long, so its age says nothing of the others'.
		for index := b.Last; b.Empty && index > 0 && !c.trimAsked(index+1, b.To); index-- {
			if !c.aged(index, b.To) {
				c.breach(WholeBackup, "the backup of %s at %s is empty, though %d was not to be trimmed", b.Core, clock(b.From), index)
				break
			}
		}
	}
}

// Restored returns what is left of h in a cluster that is restored from its last backup.
// The commands after the backup are Lost, and the trims after it are undone.
func (h *History) Restored(at Time) History {
	backup := h.Backups[len(h.Backups)-1]
	next := History{Cores: h.Cores, RetainAge: h.RetainAge, RestoredAt: at, Kept: backup.Last}
	next.Trims = slices.DeleteFunc(slices.Clone(h.Trims), func(t Trim) bool { return t.Call > backup.To })
	next.Publications = h.restoredPublications(backup)
	for i := range next.Trims {
		next.Trims[i].Guarded = false // the snapshot that allowed one may be lost
	}
	for _, r := range h.Readings {
		if r.From <= next.Kept {
			kept := min(len(r.Deliveries), int(next.Kept+1-r.From))
			next.Readings = append(next.Readings, Reading{Reader: r.Reader, From: r.From, Deliveries: r.Deliveries[:kept]})
		}
	}
	commands := check(h, false).commands
	for _, a := range h.Attempts {
		if index := commands[a.Command].index; index == 0 || index > next.Kept {
			a.Outcome, a.Rejection = Lost, Rejection{}
		} else if a.Outcome == Expired { // the commands that pushed it out may be lost
			a.Outcome = Unknown
		}
		next.Attempts = append(next.Attempts, a)
	}
	return next
}
