package paxos

// A history begins with a bootstrap record from the authority: see record.Past.Next.
//
// Format and restore leave a log Drafted, and a draft does nothing. A bootstrap record names the logs that the authority has met.
// Each of those stores it, which is its pledge, and takes it from the authority or from another core. A bootstrap record that a
// majority has pledged is Founded once all cores have met. If too few can still take it, or an address in it is wrong, the
// authority signs a higher one, which replaces the pledges.
// A Founded log takes no other, and only a majority of those commits, so the drafts commit in one history at most.
//
// A log that was drafted later is not among the founders, so it never passes for a whole log of an epoch in which its core may
// have voted. No draft stores a signature, so copies of drafts need another bootstrap record, and that has another number.
// Copies of pledges need none, so they begin with a branch, as after a blackout.

import (
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// founding is the state by which a core comes to share an epoch with the others.
type founding struct {
	// bootstrap record is this core's, and told what its statuses say of it.
	bootstrap, told record.Bootstrap
	draw            uint64
	// bootstrap records has the latest word of each core that was heard.
	bootstraps [record.MaxCores]record.Bootstrap
	heard      Set
	// sure are those of them that were sure by that word.
	recovered Set
	// latest is the highest history that is known to count.
	latest    record.History
	listenFor time.Duration
}

// Founding says what a core that has no epoch yet waits for.
type Founding struct {
	Stage record.Stage
	// Silent are the cores that it has not heard, and Blank those with empty logs. Unmet are those that a pledge waits for.
	Silent, Blank, Unmet Set
}

// Founding returns the state of the founding, as far as this core is concerned.
func (n *Node) Founding() Founding {
	f := &n.founding
	return Founding{Stage: f.bootstrap.Stage, Silent: n.view.Others() &^ f.heard, Blank: n.inStage(record.Blank), Unmet: n.unmet()}
}

// Strangers returns the cores that hold another history than this one, which is
// not Blank, and will not come to share it.
func (n *Node) Strangers() Set {
	own := n.founding.bootstrap
	return n.heardWhere(func(c record.Core, theirs record.Bootstrap) bool {
		switch {
		case own.Stage == record.Blank || theirs.Stage == record.Blank:
			return false
		case own.Stage == record.Founded && theirs.Stage == record.Founded:
			return own.Epoch != theirs.Epoch
		case theirs.Stage == record.Founded:
			return !own.SameLog(theirs, n.view.Self)
		case own.Stage == record.Founded:
			return !own.SameLog(theirs, c)
		default:
			return !own.DraftedLike(theirs)
		}
	})
}

func (n *Node) founded() bool { return n.founding.bootstrap.Stage == record.Founded }

func (n *Node) heardWhere(keep func(record.Core, record.Bootstrap) bool) Set {
	return n.founding.heard.Where(func(c record.Core) bool { return keep(c, n.founding.bootstraps[c]) })
}

func (n *Node) inStage(stage record.Stage) Set {
	return n.heardWhere(func(_ record.Core, theirs record.Bootstrap) bool { return theirs.Stage == stage })
}

// shareEpoch notes the sender's bootstrap record, and reports whether its status is of use:
// it is if both are in one epoch or in none, unless its log is undone. That of a Blank core always is.
func (n *Node) shareEpoch(s *Status) bool {
	f := &n.founding
	switch theirs := &f.bootstraps[s.From]; {
	case s.Bootstrap != nil:
		*theirs = *s.Bootstrap
	case n.founded():
		*theirs = record.Bootstrap{Stage: record.Founded, Epoch: s.Epoch}
	default:
		return false // It sends its bootstrap record once it hears that this core lacks one.
	}
	if f.heard, f.recovered = f.heard|Only(s.From), f.recovered&^Only(s.From); s.Recovered {
		f.recovered |= Only(s.From)
	}
	if s.Epoch == n.me.Epoch && !n.undone(s.last()) || f.bootstraps[s.From].Stage == record.Blank {
		return true
	}
	n.view.Peers[s.From] = Peer{}
	return false
}

// bootstrapToTell returns the bootstrap record for a status, or nil if no core is known to need it.
func (n *Node) bootstrapToTell() *record.Bootstrap {
	if n.founded() && n.inStage(record.Founded) == n.founding.heard {
		return nil
	}
	told := n.founding.told
	return &told
}

// found moves this core's bootstrap record on as far as the others' allow.
func (n *Node) found() {
	f := &n.founding
	if f.bootstrap.Stage == record.Blank {
		if bootstrap, ok := n.foundedByOthers(); ok {
			n.setBootstrap(bootstrap)
		}
		return
	}
	for c := range f.heard.All() {
		theirs := f.bootstraps[c]
		if theirs.Stage == record.Founded && f.bootstrap.Stage == record.Pledged && theirs.Epoch == f.bootstrap.Epoch {
			n.setBootstrap(theirs)
		}
		n.Pledge(theirs)
	}
	pledged := n.heardWhere(func(_ record.Core, theirs record.Bootstrap) bool { return theirs == f.told })
	if next := f.told; next == f.bootstrap && next.Stage == record.Pledged && n.unmet() == 0 && n.view.majorityIn(pledged|Only(n.view.Self)) {
		next.Stage = record.Founded
		n.setBootstrap(next)
	}
	if !n.founded() {
		n.joinLate()
	}
}

// presumeEarlierRun is for a process that begins with a signed bootstrap record, before its epoch's first recovery. Its disk may be a copy of one
// that has served since. So it gives each founder an earlier incarnation, and whoever recovers with its answer draws a branch.
func (n *Node) presumeEarlierRun() {
	bootstrap := n.founding.bootstrap
	if bootstrap.Stage < record.Pledged || n.me.Recovered || n.me.Incarnations[n.view.Self] > 0 {
		return
	}
	for c, log := range bootstrap.Founders {
		if log != 0 {
			n.me.Incarnations[c] = max(n.me.Incarnations[c], 1)
		}
	}
}

// unmet returns the cores that have not told this one, which has no epoch, that they hear it. The first
// commit needs them all, and only until the founding can the authority mend an address.
func (n *Node) unmet() Set {
	return n.othersAsked().Where(func(c record.Core) bool { return n.view.Peers[c].Echo[n.view.Self] == 0 })
}

// Offer returns what the authority needs to know of this core, but for its name and its own address. clock is this core's.
func (n *Node) Offer(clock stream.Time) record.Offer {
	f, list := &n.founding, &n.members.applied
	o := record.Offer{
		Place: n.view.Self, Bootstrap: f.bootstrap, Generation: list.Generation, Voters: uint64(rolesOf(list).members()),
		Latest: f.latest.ID(), Draw: stream.DrawEpoch(clock.UTC(), f.draw), LeastClient: n.seq.LeastClientAfterRestore(),
	}
	if f.bootstrap.Waits() && n.Seated() {
		o.Founder, o.Damaged = f.bootstrap.Founders[n.view.Self], !n.disk.whole
	}
	for place, seat := range list.With(n.me.Spares).Seats {
		if seat.Role != "" {
			o.Cores[place] = record.Hint{Name: seat.Name, Address: seat.Address, Since: seat.Since}
		}
	}
	return o
}

// Pledge takes a bootstrap record that the authority has signed, if that names this log. The caller checks the signature.
func (n *Node) Pledge(c record.Bootstrap) {
	if n.founding.bootstrap.Takes(c, n.view.Self) {
		n.setBootstrap(c)
	}
}

// foundedByOthers returns the bootstrap record of a majority, that of this core's witnesses, or that of all cores that have
// one, unless it is known to be replaced. The first that this core hears of may be that of a core which missed a restore.
func (n *Node) foundedByOthers() (record.Bootstrap, bool) {
	for c := range n.inStage(record.Founded).All() {
		bootstrap := n.founding.bootstraps[c]
		alike := n.heardWhere(func(_ record.Core, theirs record.Bootstrap) bool { return theirs == bootstrap })
		enough := n.view.majorityIn(alike) || n.witnessedBy(alike, bootstrap) || alike|n.inStage(record.Blank) == n.view.Others()
		if enough && !n.founding.latest.ID().After(bootstrap.ID()) {
			return bootstrap, true
		}
	}
	return record.Bootstrap{}, false
}

// witnessedBy reports whether some cores of an epoch are sure, and are all the witnesses of a list that covers this core.
// A later founding met each of them with another log. So if they had missed one, their disks and this core's
// would all be lost at once, and those are half or more. Whether the list is current is for the recovery to find out.
func (n *Node) witnessedBy(cores Set, bootstrap record.Bootstrap) bool {
	m, r := &n.members, rolesOf(&n.members.known)
	return m.knownIn == bootstrap.ID() && m.known.Frozen && r.covered.Has(n.view.Self) && r.witnesses&^(cores&n.founding.recovered) == 0
}

// joinLate is for a draft that was away while its core met the authority with an empty disk, or whose pledge another has beaten.
// It holds a true start of the founders' history, but perhaps none of the core's votes. So it joins as a Blank log
// would, once it has stored that it is not whole.
func (n *Node) joinLate() {
	own, self := n.founding.bootstrap, n.view.Self
	bootstrap, ok := n.foundedByOthers()
	if !ok || !own.DraftedLike(bootstrap) || bootstrap.Founders[self] != 0 && !own.SameLog(bootstrap, self) {
		return
	}
	if n.disk.whole {
		n.disk.whole = false
		n.storeVoter()
	} else if !n.disk.voter.Whole {
		n.setBootstrap(bootstrap)
	}
}

// draw returns Config.Draw. Numbers never come down again, and must stay below 2^53. So one from
// the upper half of that range, which begins in 2059, needs the word of most clocks.
func (n *Node) draw() uint64 {
	const doubtedFrom = 1 << 52
	own := n.founding.draw
	if own < doubtedFrom {
		return own
	}
	return min(own, stream.DrawEpoch(n.medianClock().UTC(), own))
}

// ClientFloor returns an id above all that a lost history may have handed out. Formatted disks and old copies
// know nothing of those, so ids follow the clocks, as the numbers of epochs do, and that is faster than clients can
// register. It keeps the bootstrap record's lead over the clocks. clock is this core's.
func (n *Node) ClientFloor(clock stream.Time) stream.ClientID {
	if n.medianClock() != 0 { // else it has yet to read most clocks
		clock = n.agreedTime()
	}
	return n.founding.bootstrap.ClientLeadIn(n.seq.Last().Format) + stream.ClientID(stream.DrawEpoch(clock.UTC(), n.founding.draw))
}

// setBootstrap stores a bootstrap record. A pledge is told only once it is on disk, while a
// founding is true whether this core remembers it or not.
func (n *Node) setBootstrap(c record.Bootstrap) {
	f := &n.founding
	f.bootstrap, n.out.Bootstrap = c, &c
	n.storeVoter()
	if c.Stage == record.Pledged {
		n.afterSync(func() {
			if f.bootstrap == c {
				f.told, n.gossip.due = c, true
			}
		})
		n.enterGeneration() // for the manifest's addresses
		return
	}
	f.told, n.me.Epoch, n.gossip.due = c, c.Epoch, true
	for p := range n.view.Others().All() {
		n.view.Peers[p] = Peer{} // What it said was of no epoch.
	}
	n.enterGeneration()
	if n.members.knownIn != c.ID() {
		n.know(n.members.applied)
	}
	n.endIfReplaced()
}

// openEpoch has a restored log go on with the block that all cores know from the bootstrap record.
func (n *Node) openEpoch() {
	if opener := n.founding.bootstrap.Opener; opener.Number == n.seq.Last().Number+1 {
		n.transfer.keep(stream.Block{Header: opener})
	}
}
