package history

import (
	"slices"
)

// Publication is one attempt to publish a snapshot. Its outcome is Committed, Refused, Unknown or Lost.
type Publication struct {
	Index   uint64
	Content Content
	// Core was asked, if the publisher chose one.
	Core         string
	Call, Return Time
	Outcome      Outcome
}

// Loading is a snapshot as a reader got it. The commands after it are a Reading.
type Loading struct {
	Reader  string
	Index   uint64
	Content Content
	At      Time
}

// Census is the newest snapshot that any core had, at some time after Call when all were ready.
type Census struct {
	Call   Time
	Newest uint64
}

// Published returns the highest index of a snapshot that was acknowledged before a time.
func (h *History) Published(before Time) (index uint64) {
	for _, p := range h.Publications {
		if p.Outcome == Committed && p.Return < before {
			index = max(index, p.Index)
		}
	}
	return index
}

// mayStand reports whether a publication may have taken effect by a time.
func (p Publication) mayStand(at Time) bool {
	return p.Call <= at && (p.Outcome == Committed || p.Outcome == Unknown)
}

func (c *checker) checkSnapshots() {
	for _, l := range c.Loadings {
		c.Loaded++
		if !slices.ContainsFunc(c.Publications, func(p Publication) bool { return p.Index == l.Index && p.Content == l.Content && p.mayStand(l.At) }) {
			c.breach(TrueSnapshot, "%s loaded %d bytes as index %d at %s, which nobody had published in this history", l.Reader, l.Content.Size, l.Index, clock(l.At))
		}
	}
	for _, census := range c.Censuses {
		if owed := c.History.Published(census.Call); census.Newest < owed {
			c.breach(KeptSnapshot, "the snapshot at index %d was acknowledged before %s, and then the cores' newest was at %d", owed, clock(census.Call), census.Newest)
		}
	}
	for _, p := range c.Publications {
		if p.Outcome != Committed {
			continue
		}
		c.Report.Published++
		for _, f := range c.History.Faults {
			if slices.Contains(f.Minority, p.Core) && f.From < p.Call && p.Return < f.To {
				c.breach(NoMinority, "%s acknowledged the snapshot at index %d at %s, during %s", p.Core, p.Index, clock(p.Return), f.Kind)
			}
		}
	}
}

// snapshotAllows reports whether a trim could delete all before an index, by some time,
// without passing the newest snapshot.
func (c *checker) snapshotAllows(t Trim, before uint64, at Time) bool {
	return c.History.Published(t.Call) == 0 ||
		slices.ContainsFunc(c.Publications, func(p Publication) bool { return p.mayStand(at) && p.Index+1 >= before })
}

// restoredPublications keeps those that a backup may hold. It surely holds the one that its core had.
func (h *History) restoredPublications(b Backup) (kept []Publication) {
	for _, p := range h.Publications {
		switch {
		case !p.mayStand(b.To) || p.Index > b.Last:
			p.Outcome = Lost
		case p.Index == b.Snapshot:
			p.Outcome = Committed
		default:
			p.Outcome = Unknown
		}
		kept = append(kept, p)
	}
	return kept
}
