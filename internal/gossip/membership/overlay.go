package membership

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

const (
	// LeastPlaces is how many lasting links any node has room for.
	LeastPlaces = 128
	// PassingLinks more are taken, and stay only while their other ends catch up. So children that
	// have nowhere else to go cannot keep out for good one that needs what only this node has.
	PassingLinks = 16
	maxDials     = 16
	// A node may open dialBurst links at once, and one more for each dialEvery.
	// Handshakes are dear, so a fleet in trouble must not make itself busier.
	dialBurst = 32
	dialEvery = stream.DeliveryDeadline
	// A start uses up the burst. So many more are kept for referrals, and one more for a node in need to call a seed.
	reservedDials = 6

	// probation is how long a new link may take to prove its use, and how long
	// a dial counts as a link to be.
	probation = stream.DeliveryDeadline / 4
	shunFor   = 30 * stream.DeliveryDeadline
	// indifference is the round trip below which all neighbors are equally near.
	indifference = stream.DeliveryDeadline / 1000
	// mostThinning is how many times rarer the calls to seeds get in a long need.
	mostThinning = 8
	// seedOdds is how many explorations there are for each that goes to a seed,
	// which is what joins the halves of an overlay that has split.
	seedOdds = 32
)

// Reach says whether calls to a node's address get through. If not, it may be private and lead into the caller's
// own network, so it is not passed on.
type Reach int

const (
	// Reached is also what a node counts as while it has no cause for doubt, or if its release does not tell.
	Reached Reach = iota
	// Untried has asked for a call, and awaits it.
	Untried
	// Unreachable has asked for one in vain, and can link only to those whom it dials.
	Unreachable
)

// Link is one open connection, as membership sees it.
type Link struct {
	// Contact's Distance is the shortest round trip measured, or Unknown.
	Contact
	// Holder is the name in the other end's certificate. An address alone does not tell a node:
	// those behind NAT often have the same.
	Holder string
	// Dialed is the address that this node called, if it did.
	Dialed string
	Since  time.Duration
	// Reach is that of its Address. After Add, only SetReach changes it.
	Reach Reach
	// InUse and WantedByPeer keep a link open; the owner maintains them.
	InUse, WantedByPeer bool
	// CatchingUp says that the other end is being sent what it has missed. The owner maintains that too.
	CatchingUp bool
	// Sole says that the other end takes the whole stream from this node. The owner maintains that too.
	Sole bool
	// Weak says that the other end can hardly relay. The owner maintains that too.
	Weak bool
	// Wanted says that this node counts on the link.
	Wanted bool

	random bool
}

// Goal is the view that a policy wants.
type Goal struct {
	// Near links are picked by distance. Random ones are never optimized away.
	Near, Random int
	// Most is the number of links above which idle ones are closed.
	Most int
	// MostGuests is the same for links to nodes that have not been reached, and have few others to turn to.
	MostGuests int
	// ExploreEvery is how often a random link is replaced.
	ExploreEvery time.Duration
	// SeedEvery is how often a node in need calls one more seed or source.
	SeedEvery time.Duration
	// Standby is how many links to sources are wanted, wherever they are.
	Standby int
	// AllSeeds asks for a link to every seed besides.
	AllSeeds bool
	// Content makes do with the near and random links that there are.
	Content bool
	// Guest is for a node that is Unreachable. It leaves the sources to those who know no relay,
	// and does not soon call again where it has lost a link that it wanted.
	Guest bool
}

type dial struct {
	address string
	at      time.Duration
	random  bool
}

// Overlay decides which links a node has.
type Overlay struct {
	self, holder string
	zone         Zone
	book         book
	random       *rand.Rand
	links        []*Link
	// linksAt counts them by their Address, and by what was Dialed.
	linksAt map[string]int
	// places is how many lasting links there is room for.
	places int
	// guest is that of the latest Goal. wary says that this node or a neighbor was Unreachable then.
	guest, wary bool
	// unanswered is how many more calls to receivers have failed than have got through.
	unanswered           int
	dials                []dial
	exploredAt, seededAt time.Duration
	// neededAt is when the present need began. Calls to seeds thin out from there.
	neededAt time.Duration
	// paidUntil is when the dials so far will have been paid for.
	paidUntil time.Duration
}

// New returns the Overlay of a holder's node at the address self.
func New(now time.Duration, self, holder string, zone Zone, seeds []string, random *rand.Rand) *Overlay {
	o := &Overlay{self: self, holder: holder, zone: zone, random: random, linksAt: map[string]int{}, places: LeastPlaces, book: book{index: map[string]*entry{}, random: random}}
	o.book.seeds, o.exploredAt, o.seededAt, o.neededAt = len(seeds), now, now-shunFor, now
	for _, address := range seeds {
		if address != self {
			o.book.add(now, address).seed = true
		}
	}
	return o
}

// SetPlaces says how many lasting links there is room for, if that is more than LeastPlaces.
func (o *Overlay) SetPlaces(places int) { o.places = max(places, LeastPlaces) }

// MaxLinks bounds the node's links whatever its Goal says.
func (o *Overlay) MaxLinks() int { return o.places + PassingLinks }

// Full reports that a further link would have no lasting place.
func (o *Overlay) Full() bool { return len(o.links) >= o.places }

// MostCallsFail reports that of those to receivers. It is a sign of a fleet behind firewalls.
func (o *Overlay) MostCallsFail() bool { return o.unanswered > 0 }

// MayBeSource reports the address of a seed, or one that is said to be a source's.
func (o *Overlay) MayBeSource(address string) bool {
	e := o.book.index[address]
	return e != nil && e.pinned()
}

// SetReach notes what a link's other end says of its address.
func (o *Overlay) SetReach(now time.Duration, link *Link, reach Reach) {
	if link.Reach != Reached && reach == Reached {
		o.book.add(now, link.Address)
	}
	link.Reach = reach
}

// SetSeeds replaces the seeds. Those before stay as ordinary contacts.
func (o *Overlay) SetSeeds(now time.Duration, seeds []string) {
	for _, e := range o.book.entries {
		if !slices.Contains(seeds, e.Address) {
			e.seed, e.Source = false, false
		}
	}
	o.book.seeds = len(seeds)
	for _, address := range seeds {
		if address != o.self {
			o.book.add(now, address).seed = true
		}
	}
}

// Learn takes the contacts that a neighbor sent. Nearness is taken to be
// transitive: a near neighbor's near neighbors are near.
func (o *Overlay) Learn(now time.Duration, via *Link, contacts []Contact) {
	for _, c := range contacts {
		if c.Address == o.self {
			continue
		}
		if e := o.book.add(now, c.Address); !e.measured {
			e.Distance = min(e.Distance, max(via.Distance, c.Distance))
			e.promising = via.Distance < Unknown && 8*((via.Distance-c.Distance).Abs()+indifference) < via.Distance
			e.Zone, e.Source = c.Zone, e.Source || c.Source && o.book.sources() < maxSources
		}
	}
}

// Meet is Learn for contacts that are wanted as neighbors now. It returns the
// addresses to dial: at most so many, and none known to be farther than within.
func (o *Overlay) Meet(now time.Duration, via *Link, contacts []Contact, most int, within time.Duration) []string {
	o.Learn(now, via, contacts)
	var dials []string
	for _, i := range o.random.Perm(len(contacts)) {
		e := o.book.index[contacts[i].Address]
		if e == nil || len(o.dials) >= most {
			continue
		}
		// Two that are about as far from a third may well be near each other.
		least := (via.Distance - contacts[i].Distance).Abs()
		if e.measured {
			least = e.Distance
		}
		if least <= within && o.callable(now, e) && o.dial(now, e, referred) {
			dials = append(dials, e.Address)
		}
	}
	return dials
}

// Sample returns contacts to tell a neighbor of: some links, and some of the book. Where some
// nodes cannot be dialed it passes on no hearsay, so that their addresses die out.
func (o *Overlay) Sample() []Contact {
	const each = MaxContacts / 4
	contacts := make([]Contact, 0, 3*each)
	links := slices.DeleteFunc(slices.Clone(o.links), func(l *Link) bool { return l.Reach != Reached })
	for _, i := range o.random.Perm(len(links))[:min(each, len(links))] {
		contacts = append(contacts, links[i].Contact)
	}
	for _, i := range o.random.Perm(len(o.book.entries))[:min(2*each, len(o.book.entries))] {
		if e := o.book.entries[i]; e.failures == 0 && e.shunnedUntil == 0 && !o.doubts(e) {
			contacts = append(contacts, e.Contact)
		}
	}
	return contacts
}

// doubts reports an address that may well be private.
func (o *Overlay) doubts(e *entry) bool { return o.wary && !e.answered && !e.pinned() }

// Add takes a link whose other end has said who it is. It returns a link that
// must be closed, which may be that one, or nil.
func (o *Overlay) Add(now time.Duration, link *Link) *Link {
	link.Since, link.random = now, o.EndDial(link.Dialed)
	if link.Address == o.self && link.Holder == o.holder {
		if link.Dialed != "" {
			o.book.add(now, link.Dialed).retryAt = now + shunFor
		}
		return link
	}
	// A certificate proves a source. An address is only what the other end says.
	e := o.book.add(now, link.Address)
	e.answered = e.answered || link.Dialed == link.Address
	if link.Dialed != "" && !link.Source {
		o.unanswered--
	}
	if e.shunnedUntil > now && e.shunnedHolder == link.Holder && (!link.Source || e.shunnedSource) {
		return link
	}
	var displaced *Link
	if len(o.links) >= o.MaxLinks() {
		if displaced = o.oldestIdle(now); displaced == nil {
			return link
		}
	}
	if link.Source && !slices.ContainsFunc(o.links, func(l *Link) bool { return l.Source }) {
		for _, other := range o.book.entries { // the sources may all have been behind one cut
			if other.pinned() && other.failures > 0 {
				other.retryAt = min(other.retryAt, now)
			}
		}
	}
	if link.Source || link.Dialed != "" {
		e.Source, e.failures = link.Source, 0
	}
	var twin *Link
	if i := slices.IndexFunc(o.links, func(l *Link) bool { return l.Address == link.Address && l.Holder == link.Holder }); i >= 0 {
		if twin = o.links[i]; !o.replaces(link, twin) {
			return link
		}
	}
	o.links = append(o.links, link)
	o.countLink(link, 1)
	return cmp.Or(twin, displaced)
}

func (o *Overlay) countLink(link *Link, change int) {
	for _, address := range [...]string{link.Address, link.Dialed} {
		o.linksAt[address] += change
		if o.linksAt[address] == 0 {
			delete(o.linksAt, address)
		}
	}
}

// oldestIdle returns a link whose other end has had the time to ask for something and has not, or nil.
func (o *Overlay) oldestIdle(now time.Duration) *Link {
	for _, l := range o.links {
		if !l.InUse && !l.Wanted && !l.Source && now-l.Since > probation/10+4*l.Distance {
			return l
		}
	}
	return nil
}

// replaces settles which of two links to one node stays, alike at both ends.
// If the two called each other at once, the lower address's call stays.
// Otherwise the other node has restarted, and the old link is dead.
func (o *Overlay) replaces(link, twin *Link) bool {
	if twin.Source && !link.Source {
		return false
	}
	outgoing := link.Dialed != ""
	if crossed := outgoing != (twin.Dialed != "") && link.Since-twin.Since < probation; crossed {
		return outgoing == (o.self < link.Address)
	}
	return true
}

// Remove forgets a link, whether or not Add took it.
func (o *Overlay) Remove(now time.Duration, link *Link) {
	if i := slices.Index(o.links, link); i >= 0 {
		o.links = slices.Delete(o.links, i, i+1)
		o.countLink(link, -1)
	}
	if link.Address == "" && link.Dialed != "" {
		o.DialFailed(now, link.Dialed)
	}
	o.measure(link)
	for _, address := range [...]string{link.Address, link.Dialed} {
		if e := o.book.index[address]; e != nil {
			e.retryAt = max(e.retryAt, now+o.jitter(probation))
			if o.guest && link.Wanted && !link.InUse {
				e.spurnedUntil = now + o.jitter(shunFor)
			}
		}
	}
}

// measure puts a link's distance in the book, or takes out an address that cannot be called. A shun stays.
func (o *Overlay) measure(link *Link) {
	switch e := o.book.index[link.Address]; {
	case e == nil:
	case link.Reach != Reached && !e.pinned() && e.shunnedUntil == 0:
		o.book.remove(e)
	case link.Distance < Unknown:
		e.Distance, e.Zone, e.measured = link.Distance, link.Zone, true
	}
}

// Shun keeps a link's other end away for a while.
func (o *Overlay) Shun(now time.Duration, link *Link) {
	if address := cmp.Or(link.Address, link.Dialed); address != "" {
		e := o.book.add(now, address)
		e.shunnedUntil, e.shunnedSource, e.shunnedHolder = now+shunFor, link.Source, link.Holder
	}
}

// DialFailed reports that a dial came to nothing.
func (o *Overlay) DialFailed(now time.Duration, address string) {
	o.EndDial(address)
	o.paidUntil -= dialEvery // there was no handshake
	e := o.book.index[address]
	if e == nil || !e.pinned() {
		o.unanswered++
	}
	if e != nil {
		e.failures++
		e.retryAt = now + o.jitter(probation/4<<min(e.failures, 3))
		if e.failures >= forgetAfter && !e.pinned() || o.doubts(e) {
			o.book.remove(e)
		}
	}
}

// EndDial forgets a dial, and reports whether it was for a random link.
func (o *Overlay) EndDial(address string) bool {
	i := slices.IndexFunc(o.dials, func(d dial) bool { return d.address == address })
	if i < 0 {
		return false
	}
	random := o.dials[i].random
	o.dials = slices.Delete(o.dials, i, i+1)
	return random
}

func (o *Overlay) jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(o.random.Int64N(int64(d)))
}

// Review sets Wanted on every link, and returns the addresses to dial and the
// links to close. A node that is in need, because its stream has stopped or no
// neighbor has what it lacks, goes back to the seeds even if its view is full.
func (o *Overlay) Review(now time.Duration, goal Goal, inNeed bool) (dials []string, closes []*Link) {
	o.wary = goal.Guest || slices.ContainsFunc(o.links, func(l *Link) bool { return l.Reach == Unreachable })
	if goal.Guest && !o.guest { // those that it has heard of so far are probably behind firewalls too
		o.book.removeAll(func(e *entry) bool { return o.doubts(e) && e.shunnedUntil == 0 })
	}
	o.guest = goal.Guest
	for _, l := range o.links {
		o.measure(l)
	}
	before := len(o.dials)
	near, random, farthest := o.choose(goal)
	for _, d := range o.dials {
		if now-d.at < probation && d.random {
			random++
		} else if now-d.at < probation {
			near++
		}
	}
	if !inNeed && len(o.links) > 0 {
		o.neededAt = now
	} else if now-o.seededAt >= max(goal.SeedEvery, min(o.seededAt-o.neededAt, mostThinning*goal.SeedEvery)) {
		o.seededAt = now
		o.dial(now, o.nextSeed(now), lastResort)
	}
	if now-o.exploredAt >= goal.ExploreEvery {
		o.exploredAt = now - o.jitter(probation) // so that nodes drift apart
		toSeed := o.random.IntN(seedOdds) == 0
		o.dial(now, o.book.pick(func(e *entry) bool { return e.seed == toSeed && o.callable(now, e) }), atRandom)
	}
	if goal.AllSeeds {
		o.dial(now, o.book.pick(func(e *entry) bool { return e.seed && o.callable(now, e) }), nearby)
	}
	ordinary := func(e *entry) bool { return !e.seed && e.spurnedUntil <= now && o.callable(now, e) }
	for !goal.Content && random < goal.Random && o.dial(now, o.book.pick(ordinary), atRandom) {
		random++
	}
	o.seekSources(now, goal.Standby)
	if !goal.Content {
		o.seekNear(now, goal, near, farthest)
	}
	for _, d := range o.dials[before:] {
		dials = append(dials, d.address)
	}
	return dials, o.surplus(now, goal)
}

// nextSeed returns the nearest seed or source to call. While a call to one goes
// unanswered its whole region may be out of reach, so then any will do.
func (o *Overlay) nextSeed(now time.Duration) *entry {
	next := o.nearest(now, (*entry).pinned)
	if o.callingSeeds(0) > 0 {
		next = o.book.pick(func(e *entry) bool { return e.pinned() && o.callable(now, e) })
	}
	if next == nil && o.callingSeeds(now-probation) == 0 { // a call that began during a cut is lost, even if the cut has ended
		next = o.book.pick(func(e *entry) bool { return e.pinned() && e.shunnedUntil <= now && !o.linked(e) })
	}
	return next
}

// callingSeeds counts the open dials to seeds and sources that began after some time.
func (o *Overlay) callingSeeds(after time.Duration) (count int) {
	for _, d := range o.dials {
		if e := o.book.index[d.address]; e != nil && e.pinned() && d.at > after {
			count++
		}
	}
	return count
}

// seekSources marks links to the nearest sources as Wanted, and dials to have enough
// of them, or a clearly nearer one.
func (o *Overlay) seekSources(now time.Duration, wanted int) {
	if wanted == 0 {
		return
	}
	sources := slices.DeleteFunc(slices.Clone(o.links), func(l *Link) bool { return !l.Source })
	slices.SortStableFunc(sources, func(a, b *Link) int { return cmp.Compare(o.span(a.Contact), o.span(b.Contact)) })
	var farthest time.Duration
	for _, l := range sources[:min(wanted, len(sources))] {
		l.Wanted, farthest = true, o.span(l.Contact)
	}
	for calling := o.callingSeeds(now - probation); ; calling++ {
		e := o.nearest(now, func(e *entry) bool { return e.pinned() && (!e.measured || e.Source) })
		better := e != nil && calling == 0 && e.failures == 0 && (nearer(o.span(e.Contact), farthest) || !e.measured && farthest > 8*indifference)
		if len(sources)+calling >= wanted && !better || !o.dial(now, e, nearby) {
			return
		}
	}
}

// seekNear dials to fill the near part of the view, and to improve it.
func (o *Overlay) seekNear(now time.Duration, goal Goal, near int, farthest time.Duration) {
	// A few at a time, since each new link may tell of nearer ones.
	for range 3 {
		e := o.nearest(now, func(e *entry) bool { return (!e.seed || e.Distance < Unknown) && e.spurnedUntil <= now })
		if e == nil && near < goal.Random { // nobody has told of anybody yet
			e = o.nearest(now, (*entry).pinned)
		}
		if e == nil || near >= goal.Near && !nearer(o.span(e.Contact), farthest) || !o.dial(now, e, nearby) {
			break
		}
		near++
	}
	// In a small, remote region no neighbor is near enough to know of nearer ones.
	if farthest > 8*indifference {
		o.dial(now, o.book.pick(func(e *entry) bool { return e.promising && !e.measured && o.callable(now, e) }), nearby)
	}
}

// span is a contact's distance, with all in another zone beyond all in this one.
// To a guest, a relay that is as far as a source is clearly nearer.
func (o *Overlay) span(c Contact) time.Duration {
	if o.guest && c.Source {
		c.Distance = 3*c.Distance + 2*indifference
	}
	if o.zone.Apart(c.Zone) {
		return 4*Unknown + 4*c.Distance
	}
	return c.Distance
}

// nearer reports that a is clearly shorter than b.
func nearer(a, b time.Duration) bool { return 2*a+indifference < b }

// choose marks the newest random links and the nearest others as Wanted. It
// returns how many of each there are, and the distance of the farthest near one.
func (o *Overlay) choose(goal Goal) (near, random int, farthest time.Duration) {
	ranked := make([]*Link, 0, len(o.links))
	for _, l := range slices.Backward(o.links) {
		if l.random = l.random && random < goal.Random; l.random {
			l.Wanted = true
			random++
		} else if l.Reach == Unreachable && l.Weak { // it could neither feed this node, nor be called again
			l.Wanted = false
		} else {
			ranked = append(ranked, l)
		}
	}
	rank := func(l *Link) time.Duration {
		switch {
		case l.Weak: // a relay that is as near unseats it
			return 2*o.span(l.Contact) + 2*indifference
		case l.Wanted: // only a clearly nearer link does
			return o.span(l.Contact)
		}
		return 2*o.span(l.Contact) + indifference
	}
	slices.SortStableFunc(ranked, func(a, b *Link) int { return cmp.Compare(rank(a), rank(b)) })
	for _, l := range ranked {
		if l.Wanted = near < goal.Near; l.Wanted {
			near, farthest = near+1, max(farthest, o.span(l.Contact))
		}
	}
	return near, random, farthest
}

// surplus returns the idle links that neither end wants, those that cannot last and, in
// a view that is too large, the farthest of those that only the other end wants.
func (o *Overlay) surplus(now time.Duration, goal Goal) []*Link {
	var unwanted, tolerated, idleGuests []*Link
	guests := 0
	for i, l := range o.byClaim() {
		if l.Reach != Reached {
			guests++
		}
		switch {
		case now-l.Since < probation+2*l.Distance:
		case i >= o.places && !l.CatchingUp && !l.Source:
			unwanted = append(unwanted, l)
		case l.Wanted || l.InUse:
		case l.WantedByPeer && l.Reach != Reached:
			idleGuests = append(idleGuests, l)
		case l.WantedByPeer:
			tolerated = append(tolerated, l)
		default:
			unwanted = append(unwanted, l)
		}
	}
	others := len(o.links) - guests
	for _, l := range unwanted {
		if l.Reach == Reached {
			others--
		} else {
			guests--
		}
	}
	return slices.Concat(unwanted, farthest(tolerated, others-goal.Most), farthest(idleGuests, guests-goal.MostGuests))
}

// farthest returns up to so many of some links.
func farthest(links []*Link, count int) []*Link {
	if count <= 0 {
		return nil
	}
	slices.SortStableFunc(links, func(a, b *Link) int { return cmp.Compare(b.Distance, a.Distance) })
	return links[:min(count, len(links))]
}

// byClaim orders the links by their claim to a lasting place: by age, but first those that may have no other parent.
func (o *Overlay) byClaim() []*Link {
	if len(o.links) <= o.places {
		return o.links
	}
	sole := slices.DeleteFunc(slices.Clone(o.links), func(l *Link) bool { return !l.Sole })
	others := slices.DeleteFunc(slices.Clone(o.links), func(l *Link) bool { return l.Sole })
	return append(sole, others...)
}

// nearest returns one of the nearest callable entries that fit, or nil.
func (o *Overlay) nearest(now time.Duration, fits func(*entry) bool) *entry {
	var best *entry
	o.book.pick(func(e *entry) bool {
		if (best == nil || nearer(o.span(e.Contact), o.span(best.Contact)) || e.failures < best.failures) &&
			(best == nil || e.failures <= best.failures) && fits(e) && o.callable(now, e) {
			best = e
		}
		return false
	})
	return best
}

func (o *Overlay) callable(now time.Duration, e *entry) bool {
	return e.retryAt <= now && (e.shunnedUntil <= now || e.Source && !e.shunnedSource) && !o.calling(e.Address) && !o.linked(e)
}

func (o *Overlay) calling(address string) bool {
	return slices.ContainsFunc(o.dials, func(d dial) bool { return d.address == address })
}

func (o *Overlay) linked(e *entry) bool { return o.linksAt[e.Address] > 0 }

// purpose is what a dial is for.
type purpose int

const (
	nearby purpose = iota
	atRandom
	referred
	lastResort
)

func (o *Overlay) dial(now time.Duration, e *entry, why purpose) bool {
	// Dials to dead nodes linger, and must leave room for a seed.
	if e == nil || len(o.dials) >= maxDials && !e.pinned() || len(o.dials)+len(o.links) >= o.places {
		return false
	}
	burst := dialBurst * dialEvery
	switch {
	case why == lastResort:
		burst += (reservedDials + 1) * dialEvery
	case why == referred:
		burst += reservedDials * dialEvery
	case e.pinned():
		burst += dialEvery // so that other dials cannot use up its turn
	}
	if o.paidUntil > now+burst && len(o.links) > 0 {
		return false
	}
	o.paidUntil = max(o.paidUntil, now) + dialEvery
	o.dials = append(o.dials, dial{e.Address, now, why == atRandom})
	return true
}
