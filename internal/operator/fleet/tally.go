package fleet

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

// Why a receiver is a straggler.
const (
	reasonBehind     = "behind"
	reasonSilent     = "silent"
	reasonUnattended = "unattended"
	reasonShort      = "short"
	reasonAnonymous  = "anonymous"
	reasonCrowded    = "crowded"
	reasonUnknown    = "unknown"
	reasonDiverged   = "diverged"
	reasonForeign    = "foreign"
	reasonGuest      = "guest"
)

// tally has what the receivers have answered during one call of Await.
type tally struct {
	current.Arrival
	news wake.Signal

	mu     sync.Mutex // guards the fields below, and the informants
	cores  []*informant
	depots map[string]*depot
	// elsewhere has those that run in other zones than the one that is awaited.
	elsewhere map[string]*depot
	// guestKeys has, by badge, the prefixes that each guest was last said to read.
	guestKeys map[uint64][]string
}

// informant is a core that passes answers on.
type informant struct {
	tally *tally
	name  string // folded
	// heard says that it has told whom it asks, or has failed. telling says that it has not failed since it told.
	heard, telling bool
}

// depot is all that runs under one receiver's name.
type depot struct {
	processes map[uint64]word
	// subscribed is the last word that showed the subscription to run there, or nil.
	subscribed *v1.Standing
	// answered says that some process has, during this call.
	answered bool
	// formerWorkers is how many a process that has gone had, if the roster lacked that.
	formerWorkers uint32
	formerPosts   facts.Posts
	// running is the most workers that have shown life during this call, if it asks for that.
	running uint32
}

// hasAnswered allows for a nil depot.
func (d *depot) hasAnswered() bool { return d != nil && d.answered }

// shows reports whether the depot's words show it to have the subscription, whose generation is on record.
func (d *depot) shows(onRecord facts.Generation) bool {
	for _, w := range d.processes {
		if w.GetPresent() || w.GetCrowded() || onRecord.Expected() { // the last for one that has moved into the zone
			return true
		}
	}
	return d.subscribed != nil && (!onRecord.Retired() || d.subscribed.GetUnrecorded())
}

type word struct {
	*v1.Standing
	via *informant
	// counted says that it was judged to have applied the index.
	counted bool
}

func newTally(a current.Arrival) *tally {
	return &tally{Arrival: a, news: wake.New(), depots: map[string]*depot{}, elsewhere: map[string]*depot{}, guestKeys: map[uint64][]string{}}
}

func (t *tally) addCore(name string) *informant {
	t.mu.Lock()
	defer t.mu.Unlock()
	core := &informant{tally: t, name: name}
	t.cores = append(t.cores, core)
	return core
}

func (core *informant) take(news []*v1.Standing) error {
	t := core.tally
	t.mu.Lock()
	defer t.mu.Unlock()
	defer t.news.Raise()
	core.heard, core.telling = true, true
	for _, s := range news {
		for _, guest := range s.GetGuests() {
			if len(guest.GetPrefixes()) > 0 {
				t.guestKeys[guest.GetBadge()] = guest.GetPrefixes()
			}
		}
		depots := t.depots
		if t.Zone != "" && s.GetZone() != t.Zone {
			depots = t.elsewhere
		}
		d := depots[s.GetReceiver()]
		if d == nil {
			d = &depot{processes: map[uint64]word{}}
			depots[s.GetReceiver()] = d
		}
		d.answered, d.running = d.answered || s.GetAnswered(), max(d.running, s.GetRunning())
		if s.GetPresent() || s.GetUnrecorded() || s.GetNextIndex() > 0 {
			d.subscribed = s
		}
		if s.GetLost() {
			d.formerWorkers, d.formerPosts = max(d.formerWorkers, s.GetMostWorkers()), d.formerPosts.Join(s.GetPosts())
		}
		old, known := d.processes[s.GetProcess()]
		switch {
		case s.GetLost() && core.voids(old):
			delete(d.processes, s.GetProcess())
		case !s.GetLost() && (s.GetAnswered() || !known):
			d.processes[s.GetProcess()] = word{Standing: s, via: core}
		}
	}
	return nil
}

// voids reports whether a word ends with its connection through this core. What is applied stays so.
func (core *informant) voids(w word) bool { return w.via == core && !w.counted }

func (core *informant) fail() {
	t := core.tally
	t.mu.Lock()
	defer t.mu.Unlock()
	news := !core.heard
	core.heard, core.telling = true, false
	for _, d := range slices.AppendSeq(slices.Collect(maps.Values(t.depots)), maps.Values(t.elsewhere)) {
		before := len(d.processes)
		maps.DeleteFunc(d.processes, func(_ uint64, w word) bool { return core.voids(w) })
		news = news || len(d.processes) < before
	}
	if news {
		t.news.Raise()
	}
}

// judge returns the answer as of now, and whether all that were asked have said something.
func (t *tally) judge(
	roster facts.Roster, restores uint64, epoch stream.Epoch, branch stream.Branch,
) (answer *v1.AwaitResponse, heardAll bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	answer = &v1.AwaitResponse{}
	counted := make(map[string]bool, len(t.depots))
	countAs := func(name string, late *v1.Straggler) {
		counted[name] = true
		answer.Expected = uint32(len(counted))
		if late != nil {
			late.Receiver = strings.TrimPrefix(name, corePrefix)
			answer.Stragglers = append(answer.Stragglers, late)
		}
	}
	count := func(name string) {
		m := roster[name]
		late := t.judgeDepot(t.depots[name], m, epoch, branch)
		if late == nil && m.Generation.Expected() && m.Vouched < restores { // it may have had more workers
			late = &v1.Straggler{Reason: reasonUnknown}
		}
		countAs(name, late)
	}
	for name, m := range roster {
		if m.Subscriptions[t.Name].Expected() && t.inZone(m) {
			count(name)
		}
	}
	heardAll = t.heardAllCores()
	for name, d := range t.depots {
		for _, w := range d.processes {
			heardAll = heardAll && w.GetAnswered()
		}
		if !counted[name] && d.shows(roster[name].Subscriptions[t.Name]) {
			count(name)
		}
	}
	for name := range roster {
		if len(counted) == 0 || counted[name] {
			continue
		}
		if reason := t.mayHave(roster, name, restores); reason != "" {
			countAs(name, &v1.Straggler{Reason: reason})
		}
	}
	if isYes(answer) {
		for name, late := range t.lastDoubts(doubtsCores(roster, restores), epoch, branch) {
			countAs(name, late)
		}
	}
	slices.SortFunc(answer.Stragglers, func(a, b *v1.Straggler) int {
		return cmp.Compare(a.GetReceiver(), b.GetReceiver())
	})
	answer.Applied = isYes(answer)
	return answer, heardAll
}

func isYes(answer *v1.AwaitResponse) bool {
	return answer.GetExpected() > 0 && len(answer.GetStragglers()) == 0
}

// lastDoubts returns the nodes that prevent a yes although all that are expected have applied the index. It needs the mutex.
func (t *tally) lastDoubts(ofCores bool, epoch stream.Epoch, branch stream.Branch) map[string]*v1.Straggler {
	late := t.judgeGuests(epoch, branch)
	if ofCores {
		for _, core := range t.cores {
			late[corePrefix+core.name] = &v1.Straggler{Reason: reasonUnknown}
		}
	}
	return late
}

// heardAllCores needs the mutex.
func (t *tally) heardAllCores() bool {
	return !slices.ContainsFunc(t.cores, func(core *informant) bool { return !core.heard })
}

// awaitsCore reports whether one that is not on record as missing has yet to say anything.
func (t *tally) awaitsCore(roster facts.Roster) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.cores, func(core *informant) bool { return !core.heard && roster[core.name].Heard == 0 })
}

// inZone takes a receiver whose zone is not on record to be in every zone.
func (t *tally) inZone(m facts.Member) bool {
	return t.Zone == "" || m.Zone == nil || *m.Zone == t.Zone
}

// mayHave returns why a depot that is not known to have the subscription prevents a yes, or "".
func (t *tally) mayHave(roster facts.Roster, name string, restores uint64) (reason string) {
	switch doubted := t.doubts(roster, name, restores); {
	case doubted && t.depots[name].hasAnswered():
		return reasonUnknown
	case doubted:
		return reasonSilent
	case roster[name].IsFull() && t.inZone(roster[name]):
		return reasonCrowded
	}
	return ""
}

// doubts reports whether a receiver may have told of the subscription, although the roster lacks that.
// After a restore, its zone on record may be an old one too.
func (t *tally) doubts(roster facts.Roster, name string, restores uint64) bool {
	m, answered := roster[name], t.depots[name].hasAnswered()
	switch {
	case !m.Generation.Expected():
		return false
	case m.Vouched < restores && (answered || t.inZone(m)):
		return true
	case answered:
		return false
	}
	// By when a core is on record as missing, its receivers have turned to others.
	justFailed := func(core *informant) bool {
		return core.name == m.ReportsTo && !core.telling && roster[core.name].Heard == 0
	}
	return m.Restores < restores || (t.inZone(m) && slices.ContainsFunc(t.cores, justFailed))
}

func (t *tally) isReachedAt(at subscribe.Position) bool { return at.Index > t.Index && at.Epoch != 0 }

// judgeDepot returns nil if every process of a depot has applied the index. d may be nil.
func (t *tally) judgeDepot(d *depot, m facts.Member, epoch stream.Epoch, branch stream.Branch) *v1.Straggler {
	if d == nil || len(d.processes) == 0 {
		return &v1.Straggler{Reason: reasonSilent}
	}
	holder, held := m.Holders[t.Name]
	for process, w := range d.processes {
		at := subscribe.Position{Index: w.GetNextIndex(), Epoch: w.GetEpoch()}
		late := &v1.Straggler{AppliedIndex: max(at.Index, 1) - 1}
		reached, posts := t.isReachedAt(at), facts.Posts(w.GetPosts())
		switch {
		case !w.GetAnswered():
			late.Reason = reasonSilent
		case at.Index > 0 && held && w.GetHolder() != holder:
			late.Reason = reasonForeign
		case at.Prove(epoch, branch) != nil:
			late.Reason = reasonDiverged
		case w.GetCrowded():
			late.Reason = reasonCrowded
		case w.GetAnonymous() && (reached || w.GetPresent()):
			late.Reason = reasonAnonymous
		case reached && w.GetWorkers() < max(w.GetMostWorkers(), m.Workers[t.Name], d.formerWorkers),
			reached && (w.GetVacant() && !t.guestsFill(w.GetVacancies()) || posts.Lacks(m.Posts[t.Name]) || posts.Lacks(d.formerPosts)):
			late.Reason = reasonShort
		case reached:
			w.counted = true
			d.processes[process] = w
			continue
		case w.GetPresent():
			late.Reason = reasonBehind
		default:
			late.Reason = reasonUnattended
		}
		return late
	}
	return nil
}

// unrecorded returns what the roster lacks of the subscriptions that were counted, other than retired ones.
func (t *tally) unrecorded(roster facts.Roster) (generations, details) {
	t.mu.Lock()
	defer t.mu.Unlock()
	names, about := generations{}, details{}
	for name, d := range t.depots {
		key := keyOf(name, t.Name)
		if d.subscribed == nil || !roster.IsNews(key, 1) {
			continue
		}
		names[key], about[name] = 1, d.subscribed.GetZone()
		if !isAtCore(name) {
			names[name] = 1
		}
		if d.subscribed.GetPresent() {
			about[key] = d.subscribed.GetHolder()
		}
	}
	return names, about
}
