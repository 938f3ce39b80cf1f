package paxos

// A history gets its name from the cores, before any of them votes.
//
// Format and restore leave a log Drafted. Once the first of the drafted cores has heard that all others are Blank, or
// drafted alike and under its manifest, and that the drafted ones are a majority, it draws a number and stores it with
// the ids of their logs. Each of those logs stores the first number that names it, which is its pledge. A number that a
// majority has pledged is Founded. history.go has the rules for manifests.
//
// A log pledges once, so one drafting founds at most one number. A number is drawn
// by a process and not kept in a draft or a manifest, so a copy of a draft founds another. And a
// log that was drafted later is not among the founders, so it never passes for a
// whole log of an epoch in which its core may have voted.
//
// Two numbers would split the pledges for good. A second is drawn only if the first's core has turned Blank, and only
// on the others' word since. They in turn take no pledge that the lost log sent before it was lost.

import (
	"time"

	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/stream"
)

// founding is the state by which a core comes to share an epoch with the others.
type founding struct {
	// charter is this core's, and told what its statuses say of it.
	charter, told record.Charter
	draw          uint64
	// charters has the latest word of each core that was heard.
	charters [record.MaxCores]record.Charter
	heard    Set
	// sure are those of them that were sure by that word.
	sure Set
	// blankAt is when a core was last found to be Blank.
	blankAt time.Duration
	// latest is the highest history that is known to count. A draft needs a manifest above spentRank.
	latest    record.History
	spentRank uint64
	listenFor time.Duration
}

// Founding says what a core that has no epoch yet waits for.
type Founding struct {
	Stage record.Stage
	// Silent are the cores that it has not heard, and Blank those with empty logs.
	Silent, Blank Set
	// Unsigned says that a draft lacks a manifest under which it may be founded.
	Unsigned bool
}

// Founding returns the state of the founding, as far as this core is concerned.
func (n *Node) Founding() Founding {
	f := &n.founding
	return Founding{
		Stage: f.charter.Stage, Silent: n.view.Others() &^ f.heard, Blank: n.inStage(record.Blank),
		Unsigned: f.charter.Stage == record.Drafted && !n.authorized(),
	}
}

// Strangers returns the cores that hold another history than this one, which is
// not Blank, and will not come to share it.
func (n *Node) Strangers() Set {
	own := n.founding.charter
	return n.heardWhere(func(c record.Core, theirs record.Charter) bool {
		switch {
		case own.Stage == record.Blank || theirs.Stage == record.Blank:
			return false
		case own.Stage == record.Drafted && theirs.Stage == record.Drafted:
			return !own.DraftedLike(theirs)
		case own.Stage == record.Founded && theirs.Stage == record.Founded:
			return own.Epoch != theirs.Epoch
		case own.Stage < theirs.Stage:
			return !mayJoin(n.view.Self, own, theirs)
		case own.Stage > theirs.Stage:
			return !mayJoin(c, theirs, own)
		default:
			return own.Epoch != theirs.Epoch
		}
	})
}

func (n *Node) founded() bool { return n.founding.charter.Stage == record.Founded }

func (n *Node) heardWhere(keep func(record.Core, record.Charter) bool) Set {
	return n.founding.heard.Where(func(c record.Core) bool { return keep(c, n.founding.charters[c]) })
}

func (n *Node) inStage(stage record.Stage) Set {
	return n.heardWhere(func(_ record.Core, theirs record.Charter) bool { return theirs.Stage == stage })
}

// mayJoin reports whether a core's log, which has the charter own, is among another's founders.
func mayJoin(c record.Core, own, other record.Charter) bool {
	return other.Founders[c] == own.Founders[c]
}

// shareEpoch notes the sender's charter, and reports whether its status is of use:
// it is if both are in one epoch or in none, unless its log is undone. That of a Blank core always is.
func (n *Node) shareEpoch(s *Status) bool {
	f := &n.founding
	switch theirs := &f.charters[s.From]; {
	case s.Charter != nil:
		stage, wasBlank := s.Charter.Stage, n.inStage(record.Blank).Has(s.From)
		if wasBlank && (stage == record.Drafted || stage == record.Pledged) && !n.founded() && !n.sentSinceBlank(s) {
			return false
		}
		if *theirs = *s.Charter; stage == record.Blank && !wasBlank {
			f.blankAt = n.now
		}
	case n.founded():
		*theirs = record.Charter{Stage: record.Founded, Epoch: s.Epoch}
	default:
		return false // It sends its charter once it hears that this core lacks one.
	}
	if f.heard, f.sure = f.heard|Only(s.From), f.sure&^Only(s.From); s.Sure {
		f.sure |= Only(s.From)
	}
	if s.Epoch == n.me.Epoch && !n.undone(s.last()) || f.charters[s.From].Stage == record.Blank {
		return true
	}
	n.view.Peers[s.From] = Peer{}
	return false
}

// sentSinceBlank reports whether a status's echo shows that it was sent after blankAt.
func (n *Node) sentSinceBlank(s *Status) bool { return s.Echo[n.view.Self] >= n.founding.blankAt }

// charterToTell returns the charter for a status, or nil if no core is known to need it.
func (n *Node) charterToTell() *record.Charter {
	if n.founded() && n.inStage(record.Founded) == n.founding.heard {
		return nil
	}
	told := n.founding.told
	return &told
}

// found moves this core's charter on as far as the others' allow.
func (n *Node) found() {
	f := &n.founding
	if f.charter.Stage == record.Blank {
		if charter, ok := n.foundedByOthers(); ok {
			n.setCharter(charter)
		}
		return
	}
	if n.joinLate() {
		return
	}
	for c := range f.heard.All() {
		if theirs := f.charters[c]; theirs.Stage > f.charter.Stage && mayJoin(n.view.Self, f.charter, theirs) {
			n.setCharter(theirs)
		}
		n.shareManifest(f.charters[c])
	}
	if f.charter.Stage == record.Drafted {
		n.drawNumber()
	}
	pledged := n.heardWhere(func(_ record.Core, theirs record.Charter) bool { return theirs == f.told })
	if next := f.told; !n.founded() && next.Stage == record.Pledged && n.view.majorityIn(pledged|Only(n.view.Self)) {
		next.Stage = record.Founded
		n.setCharter(next)
	}
}

// foundedByOthers returns the charter of a majority, that of this core's witnesses, or that of all cores that have
// one, unless it is known to be replaced. The first that this core hears of may be that of a core which missed a restore.
func (n *Node) foundedByOthers() (record.Charter, bool) {
	for c := range n.inStage(record.Founded).All() {
		charter := n.founding.charters[c]
		alike := n.heardWhere(func(_ record.Core, theirs record.Charter) bool { return theirs == charter })
		enough := n.view.majorityIn(alike) || n.witnessedBy(alike, charter) || alike|n.inStage(record.Blank) == n.view.Others()
		if enough && !n.founding.latest.ID().After(charter.ID()) {
			return charter, true
		}
	}
	return record.Charter{}, false
}

// witnessedBy reports whether some cores of an epoch are sure, and are all the witnesses of a list that covers this core.
// A later founding met each of them with another log. So if they had missed one, their disks and this core's
// would all be lost at once, and those are half or more. Whether the list is current is for the recovery to find out.
func (n *Node) witnessedBy(cores Set, charter record.Charter) bool {
	m, r := &n.members, rolesOf(&n.members.known)
	return m.knownIn == charter.ID() && m.known.Frozen && r.covered.Has(n.view.Self) && r.witnesses&^(cores&n.founding.sure) == 0
}

// joinLate is for a draft that was away while its core met the founders with an empty
// disk. It holds a true start of their history, but none of the core's votes. So it joins
// as a Blank log would, once it has stored that it is not whole.
func (n *Node) joinLate() bool {
	own := n.founding.charter
	if own.Stage != record.Drafted {
		return false
	}
	charter, ok := n.foundedByOthers()
	draft := charter
	draft.Epoch.Number, draft.Opener.LastClient = 0, own.Opener.LastClient
	if !ok || charter.Founders[n.view.Self] != 0 || !own.DraftedLike(draft) {
		return false
	}
	if n.disk.whole {
		n.disk.whole = false
		n.storeVoter()
	} else if !n.disk.voter.Whole {
		n.setCharter(charter)
	}
	return true
}

// drawNumber tells the others which drafts this core has heard of. The first of
// the drafted cores draws once they all say the same.
func (n *Node) drawNumber() {
	f, self := &n.founding, n.view.Self
	next := f.charter
	if n.listening() || !n.authorized() {
		f.told = next
		return
	}
	alike := n.inStage(record.Drafted) &^ n.Strangers()
	for c := range alike.All() {
		next.Founders[c] = f.charters[c].Founders[c]
	}
	n.gossip.due = n.gossip.due || next != f.told
	f.told = next
	agreed := alike.Where(func(c record.Core) bool {
		latest := &n.view.Peers[c].Status
		return latest.Charter != nil && *latest.Charter == next && n.sentSinceBlank(latest)
	})
	if agreed|n.inStage(record.Blank) != n.view.Others() || !n.view.majorityIn(agreed|Only(self)) || (agreed|Only(self)).First() != self {
		return
	}
	floor := max(next.Epoch.Parent, next.Opener.Branch.Number, f.latest.Epoch.Number)
	next.Stage, next.Epoch.Number = record.Pledged, stream.DrawAbove(floor, n.draw())
	if next.Opener.Number > 0 {
		// Epochs' numbers rise faster than clients can register, so two restores of
		// one backup hand out different ids.
		next.Opener.LastClient += stream.ClientID(next.Epoch.Number - next.Epoch.Parent)
	}
	n.setCharter(next)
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
// register. It keeps the lead over the clocks that a restore has given them. clock is this core's.
func (n *Node) ClientFloor(clock stream.Time) stream.ClientID {
	if n.medianClock() != 0 { // else it has yet to read most clocks
		clock = n.agreedTime()
	}
	return n.founding.charter.ClientLead() + stream.ClientID(stream.DrawEpoch(clock.UTC(), n.founding.draw))
}

// setCharter stores a charter. A pledge is told only once it is on disk, while a
// founding is true whether this core remembers it or not.
func (n *Node) setCharter(c record.Charter) {
	f := &n.founding
	f.charter, n.out.Charter = c, &c
	n.storeVoter()
	if c.Stage == record.Pledged {
		n.afterSync(func() { f.told = f.charter })
		return
	}
	f.told, n.me.Epoch, n.gossip.due = c, c.Epoch, true
	for p := range n.view.Others().All() {
		n.view.Peers[p] = Peer{} // What it said was of no epoch.
	}
	n.enterGeneration() // for the manifest's addresses
	if n.members.knownIn != c.ID() {
		n.know(n.members.applied)
	}
	n.endIfReplaced()
}

// openEpoch has a restored log go on with the block that all cores know from the charter.
func (n *Node) openEpoch() {
	if opener := n.founding.charter.Opener; opener.Number == n.seq.Last().Number+1 {
		n.transfer.keep(stream.Block{Header: opener})
	}
}
