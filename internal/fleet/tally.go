package fleet

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/stream"
)

// tally has what the receivers have answered during one call of Await.
type tally struct {
	current.Arrival
	news wake.Signal

	mu     sync.Mutex // guards the fields below, and the informants
	cores  []*informant
	depots map[string]*depot
}

// informant is a core that passes answers on.
type informant struct {
	tally *tally
	name  string // folded
	// heard says that it has told whom it asks, or has failed.
	heard bool
}

// depot is all that runs under one receiver's name.
type depot struct {
	processes map[uint64]word
	// subscribed is the last word that showed the subscription to run there, or nil.
	subscribed *v1.Standing
	// answered says that some process has, during this call.
	answered bool
}

// hasAnswered allows for a nil depot.
func (d *depot) hasAnswered() bool { return d != nil && d.answered }

// runs reports whether a process of the depot has a worker that runs. d may be nil.
func (d *depot) runs() bool {
	if d == nil {
		return false
	}
	for _, w := range d.processes {
		if w.GetPresent() {
			return true
		}
	}
	return false
}

// isCrowded reports whether a process of the depot may have a worker for which it has no room.
func (d *depot) isCrowded() bool {
	for _, w := range d.processes {
		if w.GetCrowded() {
			return true
		}
	}
	return false
}

// shows reports whether the depot's words show it to have a worker, beside the name's generation on record. d may be nil.
func (d *depot) shows(onRecord metadata.Generation) bool {
	switch {
	case d == nil:
		return false
	case d.runs() || d.hasOnlyStrays() || d.isCrowded() || (onRecord.Expected() && len(d.processes) > 0): // the last for one that has moved into the zone
		return true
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
	return &tally{Arrival: a, news: wake.New(), depots: map[string]*depot{}}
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
	core.heard = true
	for _, s := range news {
		d := t.depots[s.GetReceiver()]
		if d == nil {
			d = &depot{processes: map[uint64]word{}}
			t.depots[s.GetReceiver()] = d
		}
		d.answered = d.answered || s.GetAnswered()
		if s.GetUnrecorded() || (s.GetNextIndex() > 0 && !s.GetUnlisted() && !onlyStrays(s)) {
			d.subscribed = s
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
	core.heard = true
	for _, d := range t.depots {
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
	roster metadata.Roster, restores uint64, epoch stream.Epoch, branch stream.Branch,
) (answer *v1.AwaitResponse, heardAll bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	answer = &v1.AwaitResponse{WholeRoster: !t.Declared}
	count := func(name string, late *v1.Straggler) {
		answer.Expected++
		if late != nil {
			late.Receiver = strings.TrimPrefix(name, corePrefix)
			answer.Stragglers = append(answer.Stragglers, late)
		}
	}
	var doubted []string
	consider := func(name string) {
		switch m := roster[name]; {
		case t.counts(name, m):
			count(name, t.judgeDepot(name, m, restores, epoch, branch))
		case t.mayCount(name, m, restores):
			doubted = append(doubted, name)
		}
	}
	for name := range roster {
		consider(name)
	}
	heardAll = t.heardAllCores()
	for name, d := range t.depots {
		if _, listed := roster[name]; !listed {
			consider(name)
		}
		for _, w := range d.processes {
			heardAll = heardAll && w.GetAnswered()
		}
	}
	if answer.GetExpected() == 0 {
		return answer, heardAll
	}
	for _, name := range doubted {
		count(name, &v1.Straggler{Reason: t.depots[name].doubt()})
	}
	if len(answer.GetStragglers()) == 0 && doubtsCores(roster, restores) {
		for _, core := range t.cores {
			if name := corePrefix + core.name; t.counts(name, roster[name]) {
				answer.Expected-- // It counts once.
			}
			count(core.name, &v1.Straggler{Reason: reasonUnknown})
		}
	}
	slices.SortFunc(answer.Stragglers, func(a, b *v1.Straggler) int {
		return cmp.Compare(a.GetReceiver(), b.GetReceiver())
	})
	answer.Applied = len(answer.GetStragglers()) == 0
	return answer, heardAll
}

// counts reports whether a node must apply the index. It needs the mutex.
func (t *tally) counts(name string, m metadata.Member) bool {
	return t.depots[name].shows(m.Subscriptions[t.Name]) || declaresStray(m, t.Name) || t.needsOwn(name, m)
}

// needsOwn reports whether a node must have a worker that is no stray. It needs the mutex.
func (t *tally) needsOwn(name string, m metadata.Member) bool {
	d, onRecord := t.depots[name], m.Subscriptions[t.Name]
	switch {
	case onRecord.Expected() && t.inZone(m):
		return true
	case t.Declared || onRecord.Excused() || isAtCore(name):
		return false
	}
	return (m.Generation.Expected() && t.inZone(m)) || (d != nil && len(d.processes) > 0)
}

// mayCount reports whether a restore may have taken from the roster what makes a depot count: a worker, or its zone.
// It needs the mutex.
func (t *tally) mayCount(name string, m metadata.Member, restores uint64) bool {
	answered := t.depots[name].hasAnswered()
	return m.Generation.Expected() && (m.Vouched < restores && (answered || t.inZone(m)) || m.Restores < restores && !answered)
}

// doubt returns the reason of a depot that may count. d may be nil.
func (d *depot) doubt() string {
	if d.hasAnswered() {
		return reasonUnknown
	}
	return reasonSilent
}

// heardAllCores needs the mutex.
func (t *tally) heardAllCores() bool {
	return !slices.ContainsFunc(t.cores, func(core *informant) bool { return !core.heard })
}

// awaitsCore reports whether one that is not on record as missing has yet to say anything.
func (t *tally) awaitsCore(roster metadata.Roster) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.cores, func(core *informant) bool { return !core.heard && roster[core.name].Heard == 0 })
}

// inZone takes a receiver whose zone is not on record to be in every zone.
func (t *tally) inZone(m metadata.Member) bool {
	return t.Zone == "" || m.Zone == nil || *m.Zone == t.Zone
}

// judgeDepot returns nil if every process of a depot has applied the index. It needs the mutex.
func (t *tally) judgeDepot(name string, m metadata.Member, restores uint64, epoch stream.Epoch, branch stream.Branch) *v1.Straggler {
	d := t.depots[name]
	switch unheard := d == nil || len(d.processes) == 0; {
	case unheard && !t.inZone(m) && declaresStray(m, t.Name): // It is not asked, and a stray may belong to any zone.
		return &v1.Straggler{Reason: reasonUnknown}
	case unheard:
		return &v1.Straggler{Reason: reasonSilent}
	}
	for process, w := range d.processes {
		at := subscribe.Position{Index: w.GetNextIndex(), Epoch: w.GetEpoch()}
		reason := verdict(m, t.Name, t.Index, w.Standing, at.Prove(epoch, branch) != nil)
		if reason == "" && onlyStrays(w.Standing) && t.needsOwn(name, m) {
			return &v1.Straggler{Reason: reasonAbsent}
		}
		if reason != "" {
			return &v1.Straggler{Reason: reason, AppliedIndex: max(at.Index, 1) - 1}
		}
		w.counted = true
		d.processes[process] = w
	}
	if m.Generation.Expected() && m.Vouched < restores { // it may have had more workers
		return &v1.Straggler{Reason: reasonUnknown}
	}
	return nil
}
