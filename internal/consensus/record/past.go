package record

// Only the authority begins a history. Past.Next is the whole rule: it meets every core, and writes the bootstrap record that
// their logs may take. The authority records that bootstrap record, and then signs it.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/quorum"
	"tidewater.example/tidewater/internal/stream"
)

// maxPast is how many bootstrap records a Past keeps, the latest.
const maxPast = 64

// Past has the bootstrap records that the authority has signed, oldest first, without their manifests. A backup knows
// nothing of the histories that came after it, so each new bootstrap record takes from here what it must pass or recall.
type Past []Bootstrap

var (
	// ErrNoDraft says that no core waits for a history to begin.
	ErrNoDraft = errors.New("no core is formatted or restored")
	// ErrUnlike says that the drafts can never be founded together.
	ErrUnlike = errors.New("were not restored from the same backup")
)

// Next returns the bootstrap record for the cores that have made some offers, or says what stands in the way. Its manifest has a
// rank above the one given, and no signature. But if enough cores can still take a bootstrap record that was signed before, it returns that.
func (p Past) Next(offers []Offer, rank uint64) (Bootstrap, error) {
	drafts := slices.DeleteFunc(slices.Clone(offers), func(o Offer) bool { return o.Founder == 0 })
	if len(drafts) == 0 {
		return Bootstrap{}, ErrNoDraft
	}
	for _, other := range drafts {
		if !other.Bootstrap.DraftedLike(drafts[0].Bootstrap) {
			return Bootstrap{}, unlike(drafts[0], other)
		}
	}
	m, err := meet(drafts, offers)
	if err != nil {
		return Bootstrap{}, err
	}
	for _, draft := range drafts {
		if m.canFinish(draft.Bootstrap) {
			return draft.Bootstrap, nil
		}
	}
	if err := m.checkMajority(); err != nil {
		return Bootstrap{}, err
	}

	latest := HistoryID{Rank: rank}
	for _, o := range offers {
		latest.Rank = max(latest.Rank, o.Latest.Rank, o.Bootstrap.Manifest.Rank)
		latest.Epoch = max(latest.Epoch, o.Latest.Epoch, o.Bootstrap.Epoch.Number)
	}
	next := p.following(drafts[0], latest.Epoch, m.draw())
	for _, o := range m.cores {
		next.Founders[o.Place] = o.Founder
	}
	next.Manifest = m.manifest
	next.Manifest.Rank, next.Manifest.Origin = latest.Rank+1, next.Origin()
	assert.That(next.ID().After(latest) && !p.Replaces(next.Epoch), "a new history comes after all that are known")
	return next, nil
}

// following returns a draft's bootstrap record with a number above a floor and all earlier ones.
func (p Past) following(draft Offer, floor, draw uint64) Bootstrap {
	next := Bootstrap{Stage: Pledged, Epoch: draft.Bootstrap.Epoch, Opener: draft.Bootstrap.Opener}
	floor = max(floor, next.Epoch.Parent, next.Opener.Branch.Number, next.Opener.Restores)
	lead := p.leadFor(draft.Bootstrap)
	for _, earlier := range slices.Backward(p) {
		floor = max(floor, earlier.Epoch.Number)
		if next.IsRestore() && earlier.IsRestore() && earlier.Epoch.Number != 0 {
			next.Epoch = next.Epoch.Recalling(next.Opener.Branch, earlier.Epoch, earlier.Opener.Branch)
		}
	}
	next.Epoch.Number = stream.DrawAbove(floor, draw)
	if !next.IsRestore() {
		next.lead = lead
		return next
	}
	// Epochs' numbers rise faster than clients can register, so these ids are above those of every earlier history.
	next.Opener.LastClient = max(stream.ClientID(next.Epoch.Number)+lead, draft.LeastClient)
	next.Opener.Restores = next.Epoch.Number
	return next
}

// With returns p with one more bootstrap record.
func (p Past) With(c Bootstrap) Past {
	c.Manifest = Manifest{}
	return slices.Concat(p[max(len(p)+1-maxPast, 0):], Past{c})
}

// Replaces reports whether the authority has begun a later history than that of an epoch.
func (p Past) Replaces(epoch stream.Epoch) bool {
	return slices.ContainsFunc(p, func(c Bootstrap) bool { return c.Epoch.Number > epoch.Number })
}

// Append appends the encoding of p: the first part of each bootstrap record.
func (p Past) Append(b []byte) []byte {
	for _, c := range p {
		b = c.AppendFounding(b)
	}
	return b
}

// ReadPast reads all that Past.Append wrote.
func ReadPast(r *codec.Reader) (p Past) {
	for r.Len() > 0 && r.Err() == nil {
		p = append(p, ReadFounding(r))
	}
	return p
}

func unlike(a, b Offer) error {
	ours, theirs := a.Bootstrap.Epoch, b.Bootstrap.Epoch
	how := fmt.Sprintf("their logs go on at index %d of epoch %d, and at %d of %d", ours.FirstIndex, ours.Parent, theirs.FirstIndex, theirs.Parent)
	if ours.Parent == theirs.Parent && ours.FirstIndex == theirs.FirstIndex {
		how = fmt.Sprintf("their logs differ, although both go on at index %d of epoch %d", ours.FirstIndex, ours.Parent)
	}
	return fmt.Errorf("%s and %s %w: %s. Format them all again, or restore them all from the same sources", a.Name, b.Name, ErrUnlike, how)
}

// meeting has an offer of each core in the drafts' list. Each of those is a draft, or has an empty log.
type meeting struct {
	cores  []Offer
	voters uint64
	// manifest says where the cores of a restore are.
	manifest Manifest
}

// meet needs every core. One that is silent may hold another history, or a bootstrap record that was signed before.
func meet(drafts, offers []Offer) (meeting, error) {
	m := meeting{voters: drafts[0].Voters, manifest: listOf(drafts)}
	var silent, others []string
	for place, hint := range m.manifest.Cores {
		if hint.Name == "" {
			continue
		}
		o, answered := offerOf(offers, Core(place), hint)
		switch {
		case !answered:
			silent = append(silent, hint.Name)
		case o.Founder == 0 && o.Bootstrap.Stage != Blank:
			others = append(others, hint.Name)
		case o.At != "" && o.At != hint.Address:
			m.manifest.Cores[place].Address = o.Address
			m.manifest.Moved = m.manifest.Moved || o.Address != hint.Address
		}
		m.cores = append(m.cores, o)
	}
	if len(others) > 0 {
		return m, fmt.Errorf("the log of %s is of another history. To replace only some cores, empty their data folders; "+
			"to start the cluster over, format every core, or restore every core from one backup", strings.Join(others, ", "))
	}
	if len(silent) > 0 {
		return m, fmt.Errorf("every core must answer, if need be with an empty folder; start or reconnect %s", strings.Join(silent, ", "))
	}
	if !drafts[0].Bootstrap.IsRestore() {
		m.manifest = Manifest{} // No backup has brought old addresses, so the configurations hold.
	}
	return m, nil
}

// listOf returns the drafts' list of cores, with the address of the latest spare that any knows of.
func listOf(drafts []Offer) Manifest {
	m := Manifest{Cores: drafts[0].Cores, Generation: drafts[0].Generation}
	for _, draft := range drafts {
		for place, hint := range draft.Cores {
			known := m.Cores[place]
			m.Moved = m.Moved || (hint.Since != known.Since && hint.Address != known.Address)
			if hint.Since > known.Since {
				m.Cores[place] = hint
			}
		}
	}
	return m
}

// offerOf returns the offer for a seat. A core's former machine may still answer beside its new one.
// So a draft comes first, then an empty log, and among equals the one at the seat's address.
func offerOf(offers []Offer, place Core, seat Hint) (best Offer, found bool) {
	merit := func(o Offer) (points int) {
		for _, good := range []bool{o.Founder != 0, o.Bootstrap.Stage == Blank, o.At == seat.Address} {
			points *= 2
			if good {
				points++
			}
		}
		return points
	}
	for _, o := range offers {
		if o.Place == place && o.Name == seat.Name && (!found || merit(o) > merit(best)) {
			best, found = o, true
		}
	}
	return best, found
}

func (m meeting) votes(o Offer) bool { return m.voters&(1<<o.Place) != 0 }

func (m meeting) names(keep func(Offer) bool) (names []string) {
	for _, o := range m.cores {
		if keep(o) {
			names = append(names, o.Name)
		}
	}
	return names
}

func (m meeting) majority() int { return quorum.Majority(len(m.names(m.votes))) }

// canFinish reports whether a majority has taken a bootstrap record or can still take it, and is where that says.
func (m meeting) canFinish(c Bootstrap) bool {
	behind := m.names(func(o Offer) bool {
		return m.votes(o) && (o.Bootstrap == c || o.Bootstrap.Takes(c, o.Place))
	})
	return c.Stage == Pledged && c.Manifest.Cores == m.manifest.Cores && len(behind) >= m.majority()
}

func (m meeting) checkMajority() error {
	drafted := m.names(func(o Offer) bool { return m.votes(o) && o.Founder != 0 })
	damaged := m.names(func(o Offer) bool { return m.votes(o) && o.Founder != 0 && o.Damaged })
	if len(drafted)-len(damaged) >= m.majority() {
		return nil
	}
	if len(damaged) > 0 {
		return fmt.Errorf("the log of %s is damaged, or is a copy of one that has served since; format or restore those cores again",
			strings.Join(damaged, ", "))
	}
	empty := strings.Join(m.names(func(o Offer) bool { return m.votes(o) && o.Founder == 0 }), ", ")
	if learners := m.names(func(o Offer) bool { return !m.votes(o) && o.Founder != 0 }); len(learners) > 0 {
		return fmt.Errorf("%d voters must be restored, and the backup has %s as a learner; empty the folders of %s, and restore it there too",
			m.majority(), strings.Join(learners, ", "), empty)
	}
	return fmt.Errorf("only %s were formatted or restored, and %d cores must be; empty the folders of %s, and do the same there",
		strings.Join(drafted, ", "), m.majority(), empty)
}

// draw returns the median of the cores' draws, so that no minority of wrong clocks sets an epoch's number.
func (m meeting) draw() uint64 {
	sorted := slices.SortedFunc(slices.Values(m.cores), func(a, b Offer) int { return cmp.Compare(a.Draw, b.Draw) })
	return sorted[(len(sorted)-1)/2].Draw
}
