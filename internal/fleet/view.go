package fleet

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/health"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/progress"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/wake"
)

// ViewConfig describes a core's view.
type ViewConfig struct {
	// Cores are the addresses of all cores, by place.
	Cores []string
	// DataDir keeps the roster across restarts.
	DataDir string
	// Progress knows how far the stream reaches, and the core's own subscriptions.
	Progress *progress.Board
}

// View is a core's part: it polls the receivers that dial it, and keeps the roster.
type View struct {
	node   *node.Node
	config ViewConfig

	saving sync.Mutex // orders writes of the roster's file, and guards saved
	saved  uint64     // the roster's count of changes, as in the file

	mu     sync.Mutex // guards the fields below, and each source
	roster roster
	// sources has, by name, each process that is connected, or else the last that was.
	sources map[string][]*source
	history []*v1.LagSample // the newest first
	saveErr error
}

// source is one connection of a receiver.
type source struct {
	last    *v1.Sighting // nobody writes to it
	heardAt time.Time
	host    string
	live    bool
	// peak is the worst lag since the last sample, and recent has those before, the newest first.
	peak   float32
	recent []float32
}

// NewView serves the fleet's protocol and calls on a core's node.
func NewView(n *node.Node, config ViewConfig) *View {
	v := &View{node: n, config: config, roster: newRoster(), sources: map[string][]*source{}}
	v.load()
	n.Handle(node.Fleet, v.serve)
	n.Describe(v.describe)
	v.mount()
	return v
}

// Run follows the other cores' rosters, saves this one and samples the lag, until ctx ends.
func (v *View) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	for place, address := range v.config.Cores {
		if place != int(v.node.Credentials().Self().Core) {
			tasks.Go(func() { v.follow(ctx, address) })
		}
	}
	tasks.Go(func() {
		for wake.After(ctx, SampleEvery) == nil {
			v.sample()
		}
	})
	for stopped := false; !stopped; {
		stopped = wake.After(ctx, pollEvery) != nil
		_ = v.save() // status has the error
	}
	tasks.Wait()
}

func (v *View) serve(conn *transport.Conn) {
	l := newLine(conn)
	defer l.close()
	if conn.Peer().Role == identity.Core {
		v.share(l)
	} else {
		v.poll(l)
	}
}

// poll asks a receiver for one report after another. The first come sooner, since
// a receiver's state changes fastest just after its start.
func (v *View) poll(l line) {
	src := &source{}
	src.host, _, _ = net.SplitHostPort(l.RemoteAddr().String())
	defer v.lose(l.Peer().Name, src)
	var next atomic.Pointer[v1.Poll] // nil while a report is due
	next.Store(&v1.Poll{Cores: v.config.Cores})
	timer := time.AfterFunc(0, func() { _ = l.send(next.Swap(nil)) }) // a failure ends the next receive
	defer timer.Stop()
	for wait := pollEvery / 16; ; wait = min(2*wait, pollEvery) {
		report := new(v1.Sighting)
		if l.receive(report) != nil || next.Load() != nil || report.GetStatus() == nil {
			return
		}
		distrust(report, l.Peer())
		v.addUnknownLag(report.GetStatus())
		report.Status.State = string(health.StateOf(report.GetStatus()))
		next.Store(v.take(src, report))
		timer.Reset(wait)
	}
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
	s.Name, s.Role, s.CertificateExpiry = from.Name, string(from.Role), timestamppb.New(from.Expiry)
	s.Agreement, s.Fleet, s.Readings, s.Decisions = nil, nil, nil, nil
	if !s.GetStarted().IsValid() {
		s.Started = nil
	}
	report.UptimeSeconds, s.LagSeconds = sane(report.GetUptimeSeconds()), sane(s.GetLagSeconds())
	for _, p := range s.GetProgress() {
		p.LagSeconds = sane(p.GetLagSeconds())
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

// take keeps a report, and returns the next poll.
func (v *View) take(src *source, report *v1.Sighting) *v1.Poll {
	v.mu.Lock()
	defer v.mu.Unlock()
	s := report.GetStatus()
	if !src.live { // it replaces those that have ended, and an earlier connection of its own
		others := slices.DeleteFunc(v.sources[s.GetName()], func(other *source) bool {
			return !other.live || other.last.GetProcess() == report.GetProcess()
		})
		v.sources[s.GetName()] = append(others, src)
	}
	src.last, src.heardAt, src.live, src.peak = report, time.Now(), true, max(src.peak, float32(s.GetLagSeconds()))
	return v.roster.note(s)
}

// lose notes the end of a connection. Its last report stays, if there is no other.
func (v *View) lose(name string, src *source) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if src.live = false; len(v.sources[name]) > 1 {
		v.sources[name] = slices.DeleteFunc(v.sources[name], func(other *source) bool { return other == src })
	}
}

func (v *View) describe(s *v1.NodeStatus) {
	v.mu.Lock()
	defer v.mu.Unlock()
	counts := &v1.FleetCounts{Expected: v.roster.expectedReceivers()}
	for src := range v.eachSource {
		if !src.live {
			continue
		}
		reported := src.last.GetStatus()
		counts.Reporting++
		counts.WorstLagSeconds = max(counts.WorstLagSeconds, reported.GetLagSeconds())
		if !health.State(reported.GetState()).Good() {
			counts.Troubled++
		}
		if len(reported.GetWarnings()) > 0 {
			counts.Warning++
		}
	}
	if s.Fleet = counts; v.saveErr != nil {
		s.Warnings = append(s.Warnings, fmt.Sprintf("the roster of receivers is not saved: %v; repair the data folder", v.saveErr))
	}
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
