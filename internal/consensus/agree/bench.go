package agree

import (
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// Setting a core aside takes two commits, and so does its return. So it must have been away
// for this many commits' time, within these multiples of the promise.
const (
	absenceCommits            = 512
	leastAbsence, mostAbsence = 2 * stream.DeliveryDeadline, 15 * stream.DeliveryDeadline
)

// longAbsence returns the absence after which a core is set aside.
func (t *Tuner) longAbsence() time.Duration {
	return min(max(absenceCommits*(t.lastDetail.majorityTrip+t.sync.Quantile(0.5)), leastAbsence), mostAbsence)
}

// setAside returns the member to set aside, if any, and the region to cover against a power cut meanwhile.
// The price is that those together cannot commit should all the others die. So it is paid only while that core
// has long been the only one away, and it ends as soon as that core can vote or one of the witnesses is absent or impaired.
func (t *Tuner) setAside(v *paxos.View, w *ways) (aside, covered paxos.Set) {
	// A core whose disk hangs or is full still talks, but can store no vote, and no answer to a core that has rebooted.
	hung := v.Counted() & v.Hung()
	away := v.Counted()&^w.voters | hung
	absent := hung | away.Where(func(c record.Core) bool { return c != v.Self && v.Now-v.Peers[c].HeardAt > outage })
	overdue := (w.voters & v.Witnesses()).Where(func(c record.Core) bool { return t.votes[c].overdue(v, c) })
	if absent.Len() != 1 || overdue != 0 {
		t.loneSince = v.Now
	}
	impaired := v.Impaired() &^ absent
	switch {
	case v.Aside != 0 && (absent|impaired|overdue)&v.Witnesses() == 0:
		return v.Aside & away, v.Covered
	case away == absent && v.Now-t.loneSince > t.longAbsence():
		if region := w.region(v.Counted(), w.voters&^absent); region != 0 && impaired&^region == 0 {
			return absent, region
		}
	}
	return 0, 0
}

// voteWatch finds a witness's hung disk sooner than that core says so.
type voteWatch struct {
	vote    paxos.Prefix
	movedAt time.Duration
}

// overdue reports whether, with a core set aside, a vote has stood behind the decisions for the time of an outage.
func (w *voteWatch) overdue(v *paxos.View, c record.Core) bool {
	if vote := v.Peers[c].Vote; v.Aside == 0 || vote != w.vote || vote.To >= v.Me().Applied {
		w.vote, w.movedAt = vote, v.Now
	}
	return v.Now-w.movedAt > outage
}

// region returns the voters that are likely to lose power together, if that would leave too few to vouch for them
// and the rest are not as likely to die together. Where round trips show no sites, it is the first of the members.
func (w *ways) region(members, voters paxos.Set) paxos.Set {
	size := (members.Len() - 1) / 2
	if voters.Len()-size < paxos.MinWitnesses {
		return 0
	}
	sited := false
	for site := (voters - 1) & voters; site != 0; site = (site - 1) & voters {
		rest := voters &^ site
		_, width := w.span(site, site)
		if gap, _ := w.span(site, rest); site.Len() < 2 || !besides(width, gap) {
			continue
		}
		if _, spread := w.span(rest, rest); site.Len() == size && besides(width, spread) {
			return site
		}
		sited = true
	}
	first := members.Where(func(c record.Core) bool { return (members & (paxos.Only(c) - 1)).Len() < size })
	if sited || first&^voters != 0 {
		return 0
	}
	return first
}

// span returns the shortest and the longest round trip between two sets of cores.
func (w *ways) span(from, to paxos.Set) (shortest, longest time.Duration) {
	shortest = noWay
	for a := range from.All() {
		for b := range to.All() {
			shortest, longest = min(shortest, w.apart[a][b]), max(longest, w.apart[a][b])
		}
	}
	return shortest, longest
}

// unready returns the learners that have yet to catch up, also on the snapshots that others have.
func unready(v *paxos.View, w *ways) paxos.Set {
	stocked := w.voters.Where(func(c record.Core) bool { return v.Peers[c].Disk.Stocked || !v.Peers[c].Disk.Fetching }) != 0
	return v.Learners.Where(func(c record.Core) bool {
		p := &v.Peers[c]
		return !w.alive.Has(c) || !p.Recovered || p.Opinion.Late || p.Opinion.Parent != 0 || p.Disk.Fetching && (stocked || p.Disk.Stocked)
	})
}
