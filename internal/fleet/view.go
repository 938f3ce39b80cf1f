package fleet

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/health"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/stream"
)

// ViewConfig describes a core's view.
type ViewConfig struct {
	// DataDir holds the record of the last hour, and maybe the roster of format 2.
	DataDir string
	// Progress knows how far the stream reaches, and the core's own subscriptions.
	Progress *progress.Board
	// Metadata returns the cluster's, and Decide returns once they show a metadata change's effect.
	Metadata func() (metadata.State, <-chan struct{})
	Decide   func(context.Context, metadata.Change) error
	// ReadIndex also brings the metadata up to date. Lineage returns the history that the log is in.
	ReadIndex current.ReadFunc
	Lineage   func() (stream.Epoch, stream.Branch)
	// RestoredBefore returns the index after the log that the history was restored from, or 0.
	RestoredBefore func() uint64
	// Restores returns how many the log has had. It may be nil, for none.
	Restores func() uint64
}

// View is a core's part: it polls the receivers that dial it, and proposes changes to the roster.
type View struct {
	node    *node.Node
	config  ViewConfig
	cores   atomic.Pointer[Cores]
	name    string // folded
	started time.Time
	// news is raised when a report shows something that the roster lacks.
	news       wake.Signal
	formerFile string
	// knowsIssued says that there was such a file at the start.
	knowsIssued bool
	// coreClient calls the other cores, until hangUp.
	coreClient *http.Client
	hangUp     context.CancelFunc
	// ending returns the holders whose certificates end soon, or have.
	ending  func() []identity.Peer
	hour    *hour
	pulse   pulse
	hearing hearing

	mu sync.Mutex // guards the fields below, and each source
	// sources has, by folded name, each process that is connected, or else the last that was.
	sources   map[string][]*source
	contacts  map[string]*contact
	inherited generations
	// restores is as of the last look for changes to the roster.
	restores uint64
	// resting says that the last such look put off what it found.
	resting bool
	// arrivals has, by folded name, the first that is not settled yet.
	arrivals map[string]arrival
	// sampleFrom is the Unix time at which the open sample begins.
	sampleFrom int64
	// inquiries has the open ones by their numbers.
	inquiries   map[uint64]*inquiry
	lastInquiry uint64
}

// Cores describes the list of cores.
type Cores struct {
	Names, Addresses []string
	// Listed says that the addresses are those in the log.
	Listed bool
}

// SetCores is to be called before the node serves, and at each change.
func (v *View) SetCores(cores Cores) { v.cores.Store(&cores) }

// source is one connection of a receiver.
type source struct {
	line    line
	last    *v1.Sighting // nobody writes to it
	heardAt time.Time
	host    string
	live    bool
	// peak is the worst lag since the last sample, and recent has those before, the newest first.
	peak   float32
	recent []float32
	// unrecorded has the names that it runs and the roster lacks.
	unrecorded generations
	// crews has what it has shown of its workers' sharing and keys, until the roster does.
	crews map[string]metadata.Crew
	// announced has, for each worker that it calls new, the generation that it got or gets for that.
	announced generations
	// generation is the receiver's own, as of its last report.
	generation metadata.Generation
	// recallsMore says that it has outlived a restore, so that a retirement on record may be older than its workers.
	recallsMore bool
	// cores is the last list that it was told.
	cores *Cores
	// claimed says that the roster has shown it to report here.
	claimed bool
	// closed has the inquiries whose end it has yet to be told.
	closed []uint64
}

// NewView serves the fleet's protocol and calls on a core's node.
func NewView(n *node.Node, config ViewConfig) *View {
	v := &View{node: n, config: config, name: identity.FoldName(n.Name()), started: time.Now(), news: wake.New(), sources: map[string][]*source{}}
	life, hangUp := context.WithCancel(context.Background())
	v.coreClient, v.hangUp = transport.HTTPClientUntil(life, n.Credentials(), n.Network(), identity.Core), hangUp
	v.inquiries, v.arrivals = map[uint64]*inquiry{}, map[string]arrival{}
	v.hour, v.sampleFrom = newHour(), sampleOf(v.started)
	v.ending = n.Renewals().Ending
	v.loadHour()
	v.inherited = generations{}
	v.inherit()
	v.SetCores(Cores{})
	n.Handle(node.Fleet, v.serve)
	v.config.Progress.SetUninformed(true) // until recordOwn has the roster
	n.Describe(v.describe)
	v.mount()
	v.mountAwait()
	return v
}

// Run keeps the roster true and records the last hour, until ctx ends.
func (v *View) Run(ctx context.Context) {
	defer v.hangUp()
	var tasks sync.WaitGroup
	tasks.Go(func() { v.record(ctx) })
	tasks.Go(func() { v.recordOwn(ctx) })
	tasks.Go(func() { v.watchTwins(ctx) })
	tasks.Go(func() {
		for wake.After(ctx, time.Until(time.Now().Truncate(SampleEvery).Add(SampleEvery))) == nil {
			v.sample()
		}
	})
	tasks.Go(func() {
		for wake.After(ctx, beatEvery) == nil {
			v.pulse.beat()
			if len(v.cores.Load().Names) == 1 { // it has only itself to hear
				v.hearing.confirm()
			}
		}
	})
	tasks.Go(func() { v.saveHour(ctx) })
	tasks.Go(func() { v.copyHours(ctx) })
	for wake.After(ctx, pollEvery) == nil {
		v.noteContacts(v.node.Status().GetAgreement().GetCores())
	}
	tasks.Wait()
}

func (v *View) serve(conn *transport.Conn) {
	l := newLine(conn)
	defer l.close()
	if conn.Peer().Role == identity.Receiver {
		v.poll(l)
	} else {
		v.giveHour(l)
	}
}

// poll asks a receiver for one report after another. The first come sooner, since
// a receiver's state changes fastest just after its start.
func (v *View) poll(l line) {
	src := &source{line: l, unrecorded: generations{}, crews: map[string]metadata.Crew{}}
	src.host, _, _ = net.SplitHostPort(l.RemoteAddr().String())
	defer v.lose(identity.FoldName(l.Peer().Name), src)
	var due atomic.Bool // says that a poll awaits its report
	timer := time.AfterFunc(0, func() {
		poll := v.nextPoll(src)
		due.Store(true)
		_ = l.send(poll) // a failure ends the next receive
	})
	defer timer.Stop()
	heardAt, wait, asked := time.Now(), promptEvery, false
	for {
		frame := new(v1.Sighting)
		if l.receive(frame) != nil {
			return
		}
		if len(frame.GetStandings())+len(frame.GetNames()) > 0 {
			v.takeAnswers(src, frame.GetStandings())
			if len(frame.GetNames()) > 0 {
				asked = !hasten(timer, heardAt.Add(promptEvery)) // A report that is on its way may be older than the news.
			}
			time.Sleep(answerEvery / 2) // no faster than a receiver should send them
			continue
		}
		wasDue := due.Swap(false)
		if !wasDue || frame.GetStatus() == nil {
			return
		}
		distrust(frame, l.Peer())
		if !v.pulse.hungSince(heardAt) { // or else the report is as old as this core's hang
			v.addUnknownLag(frame.GetStatus())
		}
		heardAt = time.Now()
		frame.Status.State = string(health.StateOf(frame.GetStatus()))
		v.take(src, frame)
		if asked {
			wait, asked = promptEvery, false
		}
		timer.Reset(wait)
		wait = min(2*wait, pollEvery)
	}
}

// hasten moves a timer to a time, and reports whether it was yet to fire.
func hasten(timer *time.Timer, to time.Time) bool {
	waiting := timer.Stop()
	if waiting {
		timer.Reset(time.Until(to))
	}
	return waiting
}

// nextPoll returns one that brings a receiver in line with the roster, and with the list of cores.
func (v *View) nextPoll(src *source) *v1.Poll {
	settled := v.isSettled(src)
	roster, restores := v.roster(), v.countRestores()
	v.mu.Lock()
	defer v.mu.Unlock()
	poll := &v1.Poll{}
	if m := roster[identity.FoldName(src.line.Peer().Name)]; settled {
		poll = src.pollFor(m)
		poll.Complete = m.Vouched >= restores
	}
	if cores := v.cores.Load(); cores != src.cores {
		src.cores, poll.Cores, poll.CoresListed = cores, cores.Addresses, cores.Listed
	}
	poll.Closed, src.closed = src.closed, nil
	return poll
}

// distrust keeps a report from speaking for another node, or from spoiling an answer that holds it.
func distrust(report *v1.Sighting, from identity.Peer) {
	const century = 100 * 365 * 86400
	sane := func(seconds float64) float64 {
		if math.IsNaN(seconds) {
			return century
		}
		return min(max(seconds, 0), century)
	}
	s := report.GetStatus()
	s.Name, s.Role = from.Name, string(from.Role)
	// A renewal since the handshake can only have moved the date on.
	if end := s.GetCertificateExpiry(); !end.IsValid() || end.AsTime().Before(from.Expiry) {
		s.CertificateExpiry = timestamppb.New(from.Expiry)
	}
	s.Agreement, s.Fleet, s.Readings, s.Decisions = nil, nil, nil, nil
	if identity.CheckZone(s.GetZone()) != nil {
		s.Zone = from.Zone
	}
	if !s.GetStarted().IsValid() {
		s.Started = nil
	}
	report.UptimeSeconds, s.LagSeconds = sane(report.GetUptimeSeconds()), sane(s.GetLagSeconds())
	if r := report.GetRoom(); r != nil {
		for _, figure := range []*float32{&r.UplinkBytesPerSecond, &r.StreamBytesPerSecond, &r.NearestSeconds, &r.ParentSeconds} {
			*figure = float32(sane(float64(*figure))) // the bound is also beyond any line's rate
		}
	}
	for _, p := range s.GetProgress() {
		p.LagSeconds = sane(p.GetLagSeconds())
	}
	report.Spells = report.GetSpells()[:min(len(report.GetSpells()), maxSpells)]
	for _, spell := range report.GetSpells() {
		spell.UntilMs = min(max(spell.GetUntilMs(), 0), millis(report.GetUptimeSeconds()))
		spell.FromMs = min(max(spell.GetFromMs(), 0), spell.GetUntilMs())
		spell.WorstLagSeconds = float32(sane(float64(spell.GetWorstLagSeconds())))
	}
}

// addUnknownLag adds the commands that a receiver has not even heard of. On a line
// that delays everything alike, it takes what comes for news, and sees no lag itself.
func (v *View) addUnknownLag(s *v1.NodeStatus) {
	commands, age := v.config.Progress.Beyond(s.GetLastIndex())
	if s.GetWaitingFor() != "" || !health.Late(age.Seconds()) {
		return
	}
	s.LagSeconds = max(s.GetLagSeconds(), age.Seconds())
	for _, p := range s.GetProgress() {
		if p.GetNextIndex() > 0 && p.GetNextIndex() <= s.GetLastIndex()+1 {
			p.LagCommands, p.LagSeconds, p.Cause = p.GetLagCommands()+commands, max(p.GetLagSeconds(), age.Seconds()), cmp.Or(p.GetCause(), health.Line)
		}
	}
}

// take keeps a report.
func (v *View) take(src *source, report *v1.Sighting) {
	roster, restores := v.roster(), v.countRestores()
	v.mu.Lock()
	defer v.mu.Unlock()
	s := report.GetStatus()
	v.noteSpells(src, report)
	if name := identity.FoldName(s.GetName()); !src.live { // it replaces those that have ended, and an earlier connection of its own
		for _, other := range v.sources[name] {
			maps.Copy(src.unrecorded, other.unrecorded)
			maps.Copy(src.crews, other.crews)
		}
		others := slices.DeleteFunc(v.sources[name], func(other *source) bool {
			return !other.live || other.last.GetProcess() == report.GetProcess()
		})
		v.sources[name] = append(others, src)
	}
	first := !src.live
	src.last, src.heardAt, src.live, src.peak = report, time.Now(), true, max(src.peak, float32(s.GetLagSeconds()))
	if first {
		for _, q := range v.inquiries {
			q.ask(src)
		}
	}
	m := roster[identity.FoldName(s.GetName())]
	doubtPlaces(m, report)
	src.recallsMore = m.Vouched < restores && (m.Restores < restores || report.GetComplete())
	src.noteWorkers(roster)
	if len(src.unrecorded)+len(src.crews) > 0 || lacksDetails(m, report) {
		v.news.Raise()
	}
}

// lose notes the end of a connection. Its last report stays, if there is no other.
func (v *View) lose(name string, src *source) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if src.live = false; len(v.sources[name]) > 1 {
		v.sources[name] = slices.DeleteFunc(v.sources[name], func(other *source) bool { return other == src })
	}
	if src.last != nil {
		for _, q := range v.inquiries {
			q.note(src, &v1.Standing{})
		}
	}
}

func (v *View) describe(s *v1.NodeStatus) {
	roster := v.roster()
	counts := &v1.FleetCounts{Expected: expectedReceivers(roster)}
	v.mu.Lock()
	defer v.mu.Unlock()
	for src := range v.eachSource {
		if !src.live {
			continue
		}
		reported := src.last.GetStatus()
		counts.Reporting++
		counts.WorstLagSeconds = max(counts.WorstLagSeconds, reported.GetLagSeconds())
		if !health.State(reported.GetState()).Good() || v.doubled(roster, src) {
			counts.Troubled++
		}
		if len(reported.GetWarnings()) > 0 {
			counts.Warning++
		}
	}
	s.Fleet = counts
}

// doubled reports whether another process runs under a source's name: one that reports here, or
// one that has since turned to another running core. It needs the mutex.
func (v *View) doubled(roster metadata.Roster, src *source) bool {
	name := identity.FoldName(src.last.GetStatus().GetName())
	elsewhere := v.contacts[roster[name].ReportsTo]
	return len(v.sources[name]) > 1 || src.claimed && elsewhere != nil && !elsewhere.lost
}

// eachSource needs the mutex.
func (v *View) eachSource(yield func(*source) bool) {
	for _, sources := range v.sources {
		for _, src := range sources {
			if !yield(src) {
				return
			}
		}
	}
}
