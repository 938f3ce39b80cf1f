package rolling

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process"
)

// services is what must go on during a roll, beside submits and deliveries: at each depot that lives,
// a lease service and a named worker; an archive's writer; and the retention.
type services struct {
	*load
	// depots are the places in Nodes of the receivers that live.
	depots  []int
	workers map[int]*process.Process
	writer  *process.Process
	leases  []tidewaterv1connect.LeaseServiceClient
	// held is a lease that the older program has granted, and that is never given up.
	held *v1.Lease
	// lastToken is that of the latest grant.
	lastToken uint64
}

// retentionFlags have the cores delete all that nothing holds back.
var retentionFlags = []string{"--retain-age", "2s"}

const workerName = "dispatch"

// startServices starts the load too. The cluster has the retentionFlags.
func (c *cluster) startServices(clients, perSecond int) *services {
	s := &services{workers: map[int]*process.Process{}}
	c.succeeds(c.older, "archive", "--dir", c.Dir, "--to", c.archive(), "--register", "main")
	first := c.submit(c.older)
	c.holdRetention(first)
	s.load, s.writer = c.startLoad(clients, perSecond, first), c.follow(c.older)

	http := transport.HTTPClientUntil(c.ctx, c.administrator.Credentials, nil, identity.Receiver)
	for node, n := range c.Nodes {
		if n.Role == identity.Receiver && n.Name != c.dead {
			c.Nodes[node].Argv = append(c.Nodes[node].Argv, "--leases", c.credentials(devcluster.Client), "--leases-publish-every", "1s")
			c.restart(node, c.older)
			s.depots = append(s.depots, node)
			s.leases = append(s.leases, tidewaterv1connect.NewLeaseServiceClient(http, n.API))
			s.startWorker(node, c.older)
		}
	}
	c.awaitHealth()
	var err error
	s.held, err = s.acquire(0, "held", "first", 0)
	s.must(err)
	return s
}

// submit commits a command that is not of the load, and returns its index.
func (c *cluster) submit(program string) uint64 {
	return c.number(c.succeeds(program, "submit", "--dir", c.Dir, "--key", "probe", "a"))
}

func (c *cluster) number(line string) uint64 {
	c.Helper()
	number, err := strconv.ParseUint(strings.TrimSpace(line), 10, 64)
	c.must(err)
	return number
}

// holdRetention keeps the commands after an index, by a snapshot.
func (c *cluster) holdRetention(index uint64) {
	var command struct{ Epoch uint64 }
	line := c.succeeds(c.older, "index", "--dir", c.Dir, "--json")
	c.must(json.Unmarshal([]byte(line), &command))
	state := filepath.Join(c.TempDir(), "state")
	c.must(os.WriteFile(state, fmt.Append(nil, index), 0o600))
	c.succeeds(c.older, "publish", "--dir", c.Dir, "--application", "load",
		"--index", fmt.Sprint(index), "--epoch", fmt.Sprint(command.Epoch), state)
}

// startWorker goes on from where the depot's earlier worker was, which no retention may have passed.
func (s *services) startWorker(node int, program string) {
	depot := s.Nodes[node].Name
	name, from := "worker-at-"+depot, s.first+1
	if earlier := s.workers[node]; earlier != nil {
		s.must(earlier.Exited())
		earlier.Stop()
		var last []byte
		for line := range s.linesOf(name) {
			if bytes.HasPrefix(line, []byte("{")) && bytes.HasSuffix(line, []byte("}")) {
				last = append(last[:0], line...)
			}
		}
		if last != nil {
			var command struct{ Index uint64 }
			s.must(json.Unmarshal(last, &command))
			from = command.Index + 1
		}
	}
	s.workers[node] = s.background(name, program, "tail", "--node", depot, "--name", workerName, "--json", "--from", fmt.Sprint(from))
}

// linesOf yields the lines that a log has now, each valid until the next. A worker's has hundreds of megabytes,
// and a copy of that would stop this whole process, which times the commits.
func (s *services) linesOf(name string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		log, err := os.Open(s.logFile(name))
		s.must(err)
		defer func() { s.must(log.Close()) }()
		info, err := log.Stat()
		s.must(err)
		lines := bufio.NewScanner(io.LimitReader(log, info.Size()))
		lines.Buffer(make([]byte, 1<<20), 4<<20)
		for lines.Scan() {
			if !yield(lines.Bytes()) {
				return
			}
		}
		s.must(lines.Err())
	}
}

// pass is one roll of all nodes that live.
type pass struct {
	program     string
	depotsFirst bool
	// asInTheGuide says that no depot is ever newer than a core. Otherwise await may say no.
	asInTheGuide bool
}

// rollAndCheck checks each mix of releases on the way.
func (s *services) rollAndCheck(p pass) {
	var cores []int
	for core := range s.depots[0] {
		cores = append(cores, core)
	}
	order := slices.Concat(cores, s.depots)
	if p.depotsFirst {
		order = slices.Concat(s.depots, cores)
	}
	for _, node := range order {
		s.roll(p.program, node)
		s.checkReads(s.older, s.newer)
		s.checkLeases()
		coresDiffer, depotsDiffer := node == cores[1], node == s.depots[0]
		if p.asInTheGuide && (coresDiffer || depotsDiffer) {
			s.checkAwait(p.program)
		}
		if coresDiffer {
			s.checkRetention()
		}
	}
}

// restartPrograms does so with the workers and the writer.
func (s *services) restartPrograms(program string) {
	for _, node := range s.depots {
		s.startWorker(node, program)
	}
	s.must(s.writer.Exited())
	s.writer.Stop()
	s.writer = s.follow(program)
}

// checkReads has some programs take a read index through each depot.
func (s *services) checkReads(programs ...string) {
	s.Helper()
	for _, program := range programs {
		for _, node := range s.depots {
			acked := s.lastAcked()
			index := s.number(s.succeeds(program, "index", "--dir", s.Dir, "--node", s.Nodes[node].Name, "--timeout", "1m"))
			if index < acked {
				s.Fatalf("the read index at %s is %d, after %d was acknowledged", s.Nodes[node].Name, index, acked)
			}
		}
	}
}

// checkAwait wants a yes of every depot that lives. Whether it waits for the dead one depends on the core's release.
func (s *services) checkAwait(program string) {
	s.Helper()
	index := fmt.Sprint(s.submit(program))
	s.await(func() (problems []string) {
		for _, node := range s.depots {
			s.must(s.workers[node].Exited())
		}
		stdout, stderr, err := s.run(program, "await", "--dir", s.Dir, "--index", index, "--name", workerName, "--timeout", "0s")
		onlyTheDead := strings.HasPrefix(stdout, s.dead) && strings.Count(stdout, "\n") == 1
		if err != nil && !onlyTheDead {
			return []string{stdout, stderr}
		}
		return nil
	})
	for _, node := range s.depots {
		wanted, found := []byte(`"index":`+index+","), false
		for line := range s.linesOf("worker-at-" + s.Nodes[node].Name) {
			found = found || bytes.Contains(line, wanted)
		}
		if !found {
			s.Fatalf("await has passed the worker at %s, which lacks index %s", s.Nodes[node].Name, index)
		}
	}
}

// checkRetention lets go of what all readers have, and waits until a core has deleted some of it.
func (s *services) checkRetention() {
	s.Helper()
	before := s.lastAcked()
	s.awaitMore(50)
	read := s.lastRead()
	s.holdRetention(read - 1) // The cores also keep the commands after the snapshot before the newest.
	s.holdRetention(read)
	s.await(func() []string {
		s.must(s.writer.Exited())
		if slices.ContainsFunc(s.survey().Nodes, func(n admin.Node) bool { return n.Role == identity.Core && n.Detail.GetOldestIndex() > before }) {
			return nil
		}
		return []string{fmt.Sprint("the retention has not passed index ", before)}
	})
}

// checkLeases has the depots agree on the holder of one name, and hand another over to a waiter.
func (s *services) checkLeases() {
	s.Helper()
	for depot, service := range s.leases {
		_, err := s.acquire(depot, "held", "rival", 0)
		if connect.CodeOf(err) != connect.CodeAlreadyExists {
			s.Fatalf("a rival for a held lease gets %v", err)
		}
		renewal := &v1.RenewRequest{Name: "held", Token: s.held.GetToken(), Ttl: durationpb.New(time.Hour)}
		_, err = service.Renew(s.ctx, connect.NewRequest(renewal))
		s.must(err)
	}

	first, err := s.acquire(0, "passed", "first", 0)
	s.must(err)
	var second *v1.Lease
	granted := make(chan error, 1)
	go func() {
		var err error
		second, err = s.acquire(1, "passed", "second", time.Minute)
		granted <- err
	}()
	s.awaitMore(10) // In most runs the second has joined the line by then.
	s.release(0, first)
	s.must(<-granted)
	if first.GetToken() <= s.lastToken || second.GetToken() <= first.GetToken() {
		s.Fatalf("the tokens are %d, %d and %d", s.lastToken, first.GetToken(), second.GetToken())
	}
	s.lastToken = second.GetToken()
	s.release(1, second)
}

// acquire repeats its call while the service is unavailable, as it is just after a start.
func (s *services) acquire(depot int, name, holder string, wait time.Duration) (*v1.Lease, error) {
	request := &v1.AcquireRequest{Name: name, Holder: holder, Ttl: durationpb.New(time.Hour), Wait: durationpb.New(wait), Id: rand.Text()}
	for {
		grant, err := s.leases[depot].Acquire(s.ctx, connect.NewRequest(request))
		if err == nil {
			return grant.Msg.GetLease(), nil
		}
		if connect.CodeOf(err) != connect.CodeUnavailable || wake.After(s.ctx, 50*time.Millisecond) != nil {
			return nil, err
		}
	}
}

func (s *services) release(depot int, lease *v1.Lease) {
	s.Helper()
	_, err := s.leases[depot].Release(s.ctx, connect.NewRequest(&v1.ReleaseRequest{Name: lease.GetName(), Token: lease.GetToken()}))
	s.must(err)
}
