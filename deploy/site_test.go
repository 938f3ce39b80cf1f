// Package deploy_test follows the operations guide, on one machine.
package deploy_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/node/health"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/loopback"
	"tidewater.example/tidewater/internal/rigs/process"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// patience only ends a test that hangs; nothing here measures speed.
const patience = 2 * time.Minute

var (
	cores  = []string{"east-1", "east-2", "central-1", "central-2", "central-3", "west-1", "west-2"}
	depots = []string{"depot-0001", "depot-0042"}
	nodes  = append(cores[:len(cores):len(cores)], depots...)
)

func TestMain(m *testing.M) { processtest.Main(m) }

// site is the guide's cluster. Each machine is a folder, a port and a process.
type site struct {
	t         *testing.T
	dir       string
	guide     string
	addresses map[string]string
	processes map[string]*process.Process
	// variables are set in every shell.
	variables []string

	mu    sync.Mutex        // guards acked
	acked map[uint64]string // each acknowledged command, by index
}

// adminMachine is the name of the machine that has the authority.
const adminMachine = "admin"

func newSite(t *testing.T) *site {
	s := &site{t: t, dir: t.TempDir(), addresses: map[string]string{}, processes: map[string]*process.Process{}, acked: map[uint64]string{}}
	s.guide = readGuide(t)
	// A link of its own lets other users run it, where a test opens the site's folder to them.
	s.check(errors.Join(os.Mkdir(s.path("bin"), 0o755), os.Link(processtest.Program(t), s.path("bin", "tidewater"))))
	addresses, release, err := loopback.Reserve(len(nodes), 0)
	s.check(errors.Join(err, os.Mkdir(s.path("logs"), 0o700)))
	for i, name := range nodes {
		s.addresses[name] = addresses[i]
	}
	t.Cleanup(func() {
		s.powerOff(nodes...)
		release()
		for _, name := range nodes {
			if log, _ := os.ReadFile(s.path("logs", name+".log")); t.Failed() {
				t.Logf("%s:\n%s", name, log)
			}
		}
	})
	return s
}

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) read(path string) string {
	s.t.Helper()
	text, err := os.ReadFile(path)
	s.check(err)
	return string(text)
}

func (s *site) path(parts ...string) string {
	return filepath.Join(s.dir, filepath.Join(parts...))
}

func (s *site) credentials(name string) string {
	return s.path("keelhaul", "credentials", name+".pem")
}

// asNodeUser begins a command of root's that the nodes' user is to run.
const asNodeUser = "runuser -u tidewater -- "

// local turns the paths and addresses of the guide into those of a machine here.
func (s *site) local(machine, text string) string {
	pairs := []string{" -o tidewater", "", asNodeUser, "", "/etc/tidewater", s.path(machine), "/var/lib/tidewater", s.path(machine, "data"), "/mnt/backup", s.path("backup"),
		"/run/tidewater", s.path(machine + "-run")}
	for name, address := range s.addresses {
		pairs = append(pairs, name+":7400", address)
	}
	return strings.NewReplacer(pairs...).Replace(text)
}

func (s *site) coreAddresses() (addresses []string) {
	for _, name := range cores {
		addresses = append(addresses, s.addresses[name])
	}
	return addresses
}

// try runs a shell command on a machine.
func (s *site) try(machine, line string) (output string, err error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	command := exec.CommandContext(ctx, "sh", "-c", "exec "+s.local(machine, line))
	command.Dir = s.dir
	command.Env = []string{"PATH=" + s.path("bin") + ":" + os.Getenv("PATH"), "TMPDIR=" + os.TempDir()}
	if machine == adminMachine {
		command.Env = append(command.Env, "TIDEWATER_AUTHORITY="+s.path("keelhaul"),
			"TIDEWATER_CREDENTIALS="+s.credentials("operator"), "TIDEWATER_CORES="+strings.Join(s.coreAddresses(), ","))
	}
	command.Env = append(command.Env, s.variables...)
	text, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %s: %w:\n%s", machine, line, err, text)
	}
	return string(text), err
}

// follow runs lines that must stand in the guide, and returns the last one's output.
func (s *site) follow(machine string, lines ...string) (output string) {
	s.t.Helper()
	for _, line := range lines {
		if !strings.Contains(s.guide, line) {
			s.t.Fatalf("the guide no longer has %q", line)
		}
		var err error
		output, err = s.try(machine, line)
		s.check(err)
	}
	return output
}

const installFiles = "install -m 600 -o tidewater node.pem tidewater.yaml /etc/tidewater/"

// install gives a machine the guide's configuration and its latest credentials.
func (s *site) install(machine string) {
	_, config, _ := strings.Cut(s.guide, "```yaml\n")
	config, _, _ = strings.Cut(config, "```")
	config = s.local(machine, config) + "listen: " + s.addresses[machine] + "\n"
	s.check(os.MkdirAll(s.path(machine, "data"), 0o700))
	s.check(os.WriteFile(s.path("tidewater.yaml"), []byte(config), 0o600))
	s.check(os.WriteFile(s.path("node.pem"), []byte(s.read(s.credentials(machine))), 0o600))
	s.follow(machine, installFiles)
}

// start runs the command of the systemd unit.
func (s *site) start(machines ...string) {
	_, line, _ := strings.Cut(s.read("tidewater@.service"), "ExecStart=/usr/bin/")
	line, _, _ = strings.Cut(line, "\n")
	_, environment, _ := strings.Cut(s.read("tidewater@.service"), "\nEnvironment=")
	environment, _, _ = strings.Cut(environment, "\n")
	for _, machine := range machines {
		instance := "core"
		if strings.HasPrefix(machine, "depot") {
			instance = "receiver"
		}
		argv := strings.Fields(s.local(machine, strings.ReplaceAll(line, "%i", instance)))
		argv[0] = filepath.Join(s.path("bin"), argv[0])
		argv = append([]string{"env", s.local(machine, environment)}, argv...)
		p, err := devcluster.Launch(s.dir, devcluster.Node{Name: machine, Argv: argv})
		s.check(err)
		s.processes[machine] = p
	}
}

// stop is systemd's: SIGTERM, after which the node must exit cleanly by itself.
func (s *site) stop(machines ...string) {
	s.t.Helper()
	for _, machine := range machines {
		s.processes[machine].Signal(syscall.SIGTERM)
	}
	for _, machine := range machines {
		s.await(machine+" exits", s.processes[machine].Exited, func(err error) bool { return err != nil })
		if err := s.processes[machine].Exited(); !strings.Contains(err.Error(), "exit status 0") {
			s.t.Fatal(err)
		}
	}
}

// powerOff kills the machines' processes, and clears what a reboot clears.
func (s *site) powerOff(machines ...string) {
	for _, machine := range machines {
		if p := s.processes[machine]; p != nil {
			p.Signal(syscall.SIGKILL)
		}
	}
	for _, machine := range machines {
		if p := s.processes[machine]; p != nil {
			<-p.Done()
		}
		s.check(os.RemoveAll(s.local(machine, "/run/tidewater")))
	}
}

// await repeats try until its result is wanted.
func (s *site) await(what string, try func() error, wanted func(error) bool) {
	s.t.Helper()
	deadline := time.Now().Add(patience)
	for err := try(); !wanted(err); err = try() {
		if time.Now().After(deadline) {
			s.t.Fatalf("never saw that %s: %v", what, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// report is the part of the status command's JSON that the tests read.
type report struct {
	Leader    string
	LastIndex uint64 `json:"last_index"`
	Voting    int
	Problems  []string
	Nodes     []nodeReport
}

type nodeReport struct {
	State     health.State
	LastIndex uint64 `json:"last_index"`
	Detail    struct {
		Revocations int
		Epoch       string
		Expiry      time.Time `json:"certificate_expiry"`
	}
}

// awaitStatus returns the first status of all nodes of which something holds.
func (s *site) awaitStatus(what string, holds func(report) bool) (r report) {
	s.t.Helper()
	s.await(what, func() error {
		r = report{}
		output, err := s.try(adminMachine, "tidewater status --json --receivers depot-0001:7400,depot-0042:7400")
		if err == nil && (json.Unmarshal([]byte(output), &r) != nil || !holds(r)) {
			err = fmt.Errorf("%+v", r)
		}
		return err
	}, func(err error) bool { return err == nil })
	return r
}

func (r report) count(states ...health.State) (n int) {
	for _, node := range r.Nodes {
		if slices.Contains(states, node.State) {
			n++
		}
	}
	return n
}

// awaitHealth looks at states and not at problems, since this machine may lack BBR.
func (s *site) awaitHealth() report {
	s.t.Helper()
	return s.awaitStatus("all is well", func(r report) bool {
		return r.Leader != "" && r.count(health.Ready, health.Leading) == len(nodes)
	})
}

// underLoad runs work while a client submits. Every command must commit, and
// then every depot must deliver all that was ever acknowledged.
func (s *site) underLoad(work func()) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*patience)
	defer cancel()
	client, err := tidewater.Dial(ctx, s.credentials("dispatcher"), s.coreAddresses())
	s.check(err)
	defer client.Close()
	submit := func(n int) error {
		command := fmt.Sprintf("%d of %d", n, client.ID())
		index, err := client.Submit(ctx, []byte(command))
		if err == nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.acked[index] = command
		}
		return err
	}
	s.check(submit(0))
	done, failed := make(chan struct{}), make(chan error, 1)
	go func() {
		for n := 1; ; n++ {
			select {
			case <-done:
				failed <- submit(n)
				return
			case <-time.After(5 * time.Millisecond):
				if err := submit(n); err != nil {
					failed <- err
					return
				}
			}
		}
	}()
	work()
	close(done)
	s.check(<-failed)
	for _, depot := range depots {
		s.check(s.compare(ctx, depot))
	}
}

// compare reads a node's stream as far as anything was acknowledged.
func (s *site) compare(ctx context.Context, machine string) error {
	subscriber, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: s.credentials("dispatcher"), Addresses: []string{s.addresses[machine]}})
	if err != nil {
		return err
	}
	defer func() { _ = subscriber.Close() }()
	s.mu.Lock()
	defer s.mu.Unlock()
	left := len(s.acked)
	for command, err := range subscriber.Subscribe(ctx, tidewater.From(1)) {
		if err != nil {
			return fmt.Errorf("%s, with %d commands to go: %w", machine, left, err)
		}
		if want := s.acked[command.Index]; string(command.Data) != want {
			return fmt.Errorf("%s has %q at index %d, want %q", machine, command.Data, command.Index, want)
		}
		if left--; left == 0 {
			break
		}
	}
	return nil
}
