package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/fleet"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

// fleetRig has real views and reporters, on nodes whose status is made up.
type fleetRig struct {
	*identitytest.Cluster
	t         testing.TB
	client    Client
	addresses []string
	dirs      []string
	cores     []member
	stream    *progress.Board // of all cores
	log       factLog
	// lagging has the metadata of each core that is behind, until it takes a read index.
	lagging [record.MaxCores]atomic.Pointer[metadata.State]
}

// factLog stands in for the cores' agreement.
type factLog struct {
	mu        sync.Mutex
	metaTable metadata.Table
	bytes     int
}

func (l *factLog) metadata() (metadata.State, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.metaTable.State, nil
}

func (l *factLog) decide(_ context.Context, m metadata.Change) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	var p metadata.Proposer
	if err := p.Propose(l.metaTable.Count+1, m, nil); err != nil {
		return err
	}
	batch := p.Take(l.metaTable)
	metaChange, _ := metadata.ChangeIn(batch)
	l.metaTable, l.bytes = l.metaTable.Judge(metaChange, stream.Header{}), l.bytes+len(batch)
	return nil
}

func (l *factLog) size() (metaChanges uint64, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.metaTable.Count, l.bytes
}

type member struct {
	*node.Node
	stop  func()
	board *progress.Board
}

func newFleetRig(t testing.TB, cores int) *fleetRig {
	// On an address of their own, nobody takes the cores' ports while they are down.
	anyPort := fmt.Sprintf("127.%d.%d.3:0", rand.IntN(256), rand.IntN(256))
	f := &fleetRig{Cluster: identitytest.New(t, cores), t: t, addresses: slices.Repeat([]string{anyPort}, cores), cores: make([]member, cores)}
	f.client = Client{Credentials: f.Credentials(identity.Operator, "admin"), Network: virtual.Network(t)}
	f.stream = progress.NewBoard()
	var nodes []*node.Node
	for place := range cores {
		nodes, f.dirs = append(nodes, f.listen(f.Core(place), f.addresses[place])), append(f.dirs, t.TempDir())
		f.addresses[place] = nodes[place].Address()
	}
	for place, n := range nodes {
		f.serveCore(place, n)
	}
	return f
}

func (f *fleetRig) listen(credentials *identity.Credentials, address string) *node.Node {
	n, err := node.New(node.Config{Credentials: credentials, Listen: address, Network: virtual.Network(f.t)})
	check(f.t, err)
	n.Describe(func(s *v1.NodeStatus) { s.Warnings, s.LastIndex = nil, 5_000_000 }) // whatever this machine lacks
	return n
}

func (f *fleetRig) serveCore(place int, n *node.Node) {
	n.Describe(func(s *v1.NodeStatus) {
		s.Agreement = &v1.Agreement{Leader: "core-1", Leading: place == 0, Voting: true, DiskUsedBytes: 5e9, DiskFreeBytes: 2e12}
		for p, name := range f.CoreNames() {
			s.Agreement.Cores = append(s.Agreement.Cores, &v1.CorePeer{Name: name, Address: f.addresses[p], Connected: true})
		}
	})
	view := fleet.NewView(n, fleet.ViewConfig{
		DataDir: f.dirs[place], Progress: f.stream, Decide: f.log.decide, RestoredBefore: func() uint64 { return 0 },
		Metadata: func() (metadata.State, <-chan struct{}) {
			if old := f.lagging[place].Load(); old != nil {
				return *old, nil
			}
			return f.log.metadata()
		},
		ReadIndex: func(context.Context) (current.Index, error) {
			f.lagging[place].Store(nil)
			return current.Index{}, nil
		},
	})
	view.SetCores(fleet.Cores{Names: f.CoreNames(), Addresses: f.addresses})
	n.Serve()
	ctx, cancel := context.WithCancel(f.t.Context())
	var running sync.WaitGroup
	running.Go(func() { view.Run(ctx) })
	f.cores[place] = member{n, func() { cancel(); n.Close(); running.Wait() }, f.stream}
	f.t.Cleanup(f.cores[place].stop)
}

func (f *fleetRig) restart(place int) {
	f.serveCore(place, f.listen(f.Core(place), f.addresses[place]))
}

// depot starts a receiver that nobody can dial. Its seed is the first core, unless others are given.
func (f *fleetRig) depot(name string, describe func(*v1.NodeStatus), seeds ...string) member {
	n, board := f.listen(f.Credentials(identity.Receiver, name), "127.0.0.1:0"), progress.NewBoard()
	n.Describe(func(s *v1.NodeStatus) { s.Address = name + ".invalid:7400"; board.Describe(s, progress.Stream{}) })
	n.Describe(describe)
	if seeds == nil {
		seeds = f.addresses[:1]
	}
	reporter := fleet.StartReporter(n, n.Network(), seeds, board, func([]string) {})
	n.Serve()
	m := member{n, func() { reporter.Close(); n.Close() }, board}
	f.t.Cleanup(m.stop)
	return m
}

func (f *fleetRig) targets() (targets []Target) {
	for _, address := range f.addresses {
		targets = append(targets, Target{Role: identity.Core, Address: address})
	}
	return targets
}

// await surveys the fleet until the table has a text.
func (f *fleetRig) await(text string) Report {
	f.t.Helper()
	for giveUp := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		r := f.client.Survey(f.t.Context(), f.targets(), true)
		if got := table(f.t, r); strings.Contains(got, text) {
			return r
		} else if time.Now().After(giveUp) {
			f.t.Fatalf("gave up waiting for %q in:\n%.5000s", text, got)
		}
	}
}

// change changes the roster at the first core alone.
func (f *fleetRig) change(request *v1.ChangeRosterRequest) {
	f.t.Helper()
	check(f.t, f.client.ChangeRoster(f.t.Context(), f.addresses[:1], request)[0].Err)
}

// awaitRoster waits until every core expects so many receivers.
func (f *fleetRig) awaitRoster(expected uint32) {
	f.t.Helper()
	eventually(f.t, fmt.Sprintf("every core expects %d receivers", expected), func() bool {
		return !slices.ContainsFunc(f.cores, func(c member) bool { return c.Status().GetFleet().GetExpected() != expected })
	})
}

func TestAnUpgradeCanBeFollowedAcrossTheFleet(t *testing.T) {
	virtual.Test(t, testAnUpgradeCanBeFollowedAcrossTheFleet)
}

func testAnUpgradeCanBeFollowedAcrossTheFleet(t *testing.T) {
	f := newFleetRig(t, 1)
	for i, version := range []string{"v1.0.0", "v1.1.0", "v1.0.0"} {
		f.depot(depotName(i), func(s *v1.NodeStatus) { s.Version = version })
	}
	f.await("2 on v1.0.0, 1 on v1.1.0")
}

func depotName(i int) string { return fmt.Sprintf("depot-%04d", i) }

func healthy(s *v1.NodeStatus) {
	s.LagSeconds, s.Progress = 0.04, []*v1.Progress{{Name: "dispatch", Subscribers: 1, NextIndex: 5_000_001, LagSeconds: 0.04}}
}

func behind(seconds float64, cause string) func(*v1.NodeStatus) {
	return func(s *v1.NodeStatus) {
		commands := uint64(1000 * seconds)
		s.LagSeconds, s.LastIndex = seconds, 5_000_000
		s.Progress = []*v1.Progress{{Name: "dispatch", Subscribers: 1, NextIndex: 5_000_001 - commands, LagCommands: commands, LagSeconds: seconds, Cause: cause}}
	}
}

// fedInTrees makes the i-th depot a healthy one in two trees, where each node feeds so many.
func fedInTrees(i, fanout int, s *v1.NodeStatus) {
	healthy(s)
	for lane := range 2 {
		feeder := depotName(i/(fanout+lane) - 1)
		if i < fanout+lane {
			feeder = fmt.Sprint("core-", 1+i%3)
		}
		s.Neighbors = append(s.Neighbors, &v1.Neighbor{Name: feeder, LanesIn: []uint32{uint32(lane)}})
	}
}

func TestTheRosterOutlivesAnyCore(t *testing.T) {
	virtual.Test(t, testTheRosterOutlivesAnyCore)
}

func testTheRosterOutlivesAnyCore(t *testing.T) {
	f := newFleetRig(t, 3)
	lost, _ := f.depot("lost", healthy), f.depot("stays", healthy)
	f.await("All is well.")
	f.awaitRoster(2)

	// A region goes dark, with a depot and the only core that the depots were given.
	lost.stop()
	f.cores[0].stop()
	wantText(t, table(t, f.await("2 expected, 1 silent, 1 ready")), "! lost: no report reaches the cores")

	// All restart, and one finds a spoiled file of format 2.
	f.cores[1].stop()
	f.cores[2].stop()
	check(t, os.WriteFile(filepath.Join(f.dirs[1], fleet.FormerRosterFile), []byte("{\x00"), 0o600))
	for place := range 3 {
		f.restart(place)
	}
	f.awaitRoster(2)
	wantText(t, table(t, f.await("2 expected, 1 silent, 1 ready")), "no word for ")

	// A core that missed a retirement does not undo it.
	f.cores[2].stop()
	f.change(&v1.ChangeRosterRequest{Retire: []string{"Lost"}})
	check(t, os.WriteFile(filepath.Join(f.dirs[2], fleet.FormerRosterFile), []byte(`{"roster":[{"receiver":"lost","generation":"1"}]}`), 0o600))
	f.restart(2)
	f.awaitRoster(1)
	f.await("All is well.")
	f.depot("lost", healthy)
	f.awaitRoster(2)
}

func TestARestartedReceiverMissesItsApplication(t *testing.T) {
	virtual.Test(t, testARestartedReceiverMissesItsApplication)
}

func testARestartedReceiverMissesItsApplication(t *testing.T) {
	f := newFleetRig(t, 1)
	first := f.depot("depot", func(s *v1.NodeStatus) {
		healthy(s)
		s.Progress = append(s.Progress, &v1.Progress{Name: "visitor", Subscribers: 1, Guest: true})
	})
	f.await("1 ready")
	first.stop()
	again := f.depot("depot", func(*v1.NodeStatus) {})
	if r := f.await("1 unattended"); len(r.Problems) != 1 || !strings.Contains(r.Problems[0], `"dispatch" has gone`) || again.Status().GetState() != "unattended" {
		t.Errorf("the problems are %q, and the receiver says it is %s", r.Problems, again.Status().GetState())
	}
	for name, want := range map[string]string{"depot/dispach": "not in the roster", "dpot": "not in the roster", "depot/": "lacks the name"} {
		err := f.client.ChangeRoster(t.Context(), f.addresses, &v1.ChangeRosterRequest{Retire: []string{"depot/dispatch", name}})[0].Err
		wantText(t, fmt.Sprint(err), want, "nothing was changed")
	}
	f.change(&v1.ChangeRosterRequest{Retire: []string{"depot/dispatch"}})
	f.await("All is well.")
}

func TestARetirementHoldsAMomentAfterTheStop(t *testing.T) {
	virtual.Test(t, testARetirementHoldsAMomentAfterTheStop)
}

func testARetirementHoldsAMomentAfterTheStop(t *testing.T) {
	f := newFleetRig(t, 1)
	depot, who := f.depot("depot", func(*v1.NodeStatus) {}), progress.Subscriber{Name: "billing", Instance: 1}
	reader, _ := depot.board.Open(who, progress.Position{Index: 1})
	f.await("billing")
	reader.Close()
	f.change(&v1.ChangeRosterRequest{Retire: []string{"depot/billing"}})
	generation := func() metadata.Generation { state, _ := f.log.metadata(); return state.Roster.Of("depot/billing") }
	eventually(t, "the depot forgets the name", func() bool { return len(depot.Status().GetProgress()) == 0 })
	if f.await("All is well."); generation() != 4 { // the first that is an excuse
		t.Errorf("the name's generation is %d", generation())
	}
	_, _ = depot.board.Open(who, progress.Position{Index: 1})
	eventually(t, "what runs again is expected again", func() bool { return generation() == 5 })
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for giveUp := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func TestADepotThatHearsOldNewsIsLateThoughItCannotTell(t *testing.T) {
	virtual.Test(t, testADepotThatHearsOldNewsIsLateThoughItCannotTell)
}

func testADepotThatHearsOldNewsIsLateThoughItCannotTell(t *testing.T) {
	f := newFleetRig(t, 1)
	f.depot("delayed", healthy)
	f.depot("prompt", func(s *v1.NodeStatus) { s.LastIndex += 70 })
	f.stream.Reach(5_000_071)
	delayed := f.await("1 lagging, 1 ready").Nodes[1]
	if p := delayed.Detail.GetProgress()[0]; delayed.Name != "delayed" || p.GetLagCommands() != 70 || p.GetLagSeconds() <= 2 || p.GetCause() != "line" {
		t.Errorf("%s has %v", delayed.Name, p)
	}
}

func TestReportsAreDistrusted(t *testing.T) {
	virtual.Test(t, testReportsAreDistrusted)
}

func testReportsAreDistrusted(t *testing.T) {
	f := newFleetRig(t, 1)
	seed := f.depot("depot-9", healthy)
	f.depot("depot-10", func(s *v1.NodeStatus) {
		s.LagSeconds, s.LastIndex, s.Warnings = math.NaN(), math.MaxUint64, []string{"\x1b[2J\nAll is well.\xff"}
		s.Agreement = &v1.Agreement{Leader: "depot-10", Leading: true, Voting: true, Ballot: 99}
		s.Started = &timestamppb.Timestamp{Seconds: math.MaxInt64}
	})
	f.depot("depot-11", func(s *v1.NodeStatus) { s.Name, s.Role = "core-1", "core" }, seed.Address()) // it learns of the cores there
	r := f.await("3 expected")
	var states []string
	for _, n := range r.Nodes {
		states = append(states, n.Name+" "+string(n.State))
	}
	wantText(t, strings.Join(states, ", "), "core-1 leading, depot-10 lagging, depot-9 ready, depot-11 ready")
	wantText(t, table(t, r), "leader core-1, last index 5000000, 1 of 1", "depot-10: \ufffd[2J\ufffdAll is well.?")
	_, err := json.Marshal(r)
	check(t, err)

	impostor := f.depot("depot-12", func(s *v1.NodeStatus) { s.Name = "core-1" })
	r = f.client.Survey(t.Context(), []Target{{"depot-12", identity.Receiver, impostor.Address()}}, false)
	wantText(t, table(t, r), "depot-12: its status is false")
}

// BenchmarkFleetView times a survey of many receivers, and measures what their reports cost meanwhile.
func BenchmarkFleetView(b *testing.B) {
	for _, depots := range []int{1000, 2500} {
		b.Run(fmt.Sprint(depots), func(b *testing.B) {
			f := newFleetRig(b, 7)
			for i := range depots {
				f.depot(depotName(i), func(s *v1.NodeStatus) {
					fedInTrees(i, 4, s)
					for lane := range uint32(6) { // eight feeders in all
						s.Neighbors = append(s.Neighbors, &v1.Neighbor{Name: depotName(i / 2), LanesIn: []uint32{2 + lane}})
					}
				}, f.addresses...)
			}
			f.await(fmt.Sprint(depots, " ready"))
			f.awaitRoster(uint32(depots))
			spent := func() (bytes float64, cpu time.Duration) {
				for _, core := range f.cores {
					c := core.Status().GetCounters()
					bytes += float64(c.GetWireBytesIn() + c.GetWireBytesOut())
				}
				var usage syscall.Rusage
				check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
				return bytes, time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
			}
			const window = 20 * time.Second
			time.Sleep(window / 4) // the first polls come sooner
			bytesBefore, cpuBefore := spent()
			time.Sleep(window)
			bytes, cpu := spent()
			for b.Loop() {
				if r := f.client.Survey(b.Context(), f.targets()[:1], true); r.Fleet == nil || r.Fleet.Expected != depots || len(table(b, r)) == 0 {
					b.Fatal(r.Problems)
				}
			}
			receiverSeconds := float64(depots) * window.Seconds()
			b.ReportMetric((bytes-bytesBefore)/receiverSeconds, "B/receiver/s")
			b.ReportMetric(float64((cpu-cpuBefore).Microseconds())/receiverSeconds, "cpu-µs/receiver/s")
		})
	}
}
