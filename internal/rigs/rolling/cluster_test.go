package rolling

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/internal/stream"
)

func TestMain(m *testing.M) { processtest.Main(m) }

// upgrade leads from one program to another, whose latest format is the next.
type upgrade struct {
	older, newer string
	format       uint32 // the older one's
}

// forEachUpgrade runs a test of the upgrade to the program as it is, and of the one from it.
func forEachUpgrade(t *testing.T, processors int, test func(*testing.T, upgrade)) {
	t.Parallel()
	for _, u := range []struct {
		name         string
		older, newer func(testing.TB) string
		format       stream.Format
	}{
		{"from the last release", processtest.LastRelease, processtest.Program, stream.Format6},
		{"to the next", processtest.Program, processtest.TrialProgram, stream.Latest},
	} {
		t.Run(u.name, func(t *testing.T) {
			if *timedRate == 0 {
				processtest.Parallel(t, processors)
			}
			test(t, upgrade{u.older(t), u.newer(t), uint32(u.format)})
		})
	}
}

// cluster is a local one, each of whose nodes runs either program.
type cluster struct {
	*testing.T
	*devcluster.Cluster
	upgrade
	// ctx ends a test that hangs.
	ctx           context.Context
	administrator admin.Client
	// dead is the name of a node that no survey asks.
	dead string
}

// startCluster returns once all nodes are ready, on the older program.
func startCluster(t *testing.T, u upgrade, cores, receivers int, coreFlags ...string) *cluster {
	c := &cluster{T: t, upgrade: u}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	t.Cleanup(cancel)
	started, err := devcluster.Start(devcluster.Config{
		Dir: t.TempDir(), Program: c.older, Cores: cores, Receivers: &receivers,
		CoreFlags: append([]string{"--mark-dir", t.TempDir()}, coreFlags...), Format: stream.FormatOf(u.format),
	})
	c.must(err)
	c.ctx, c.Cluster = ctx, started
	t.Cleanup(c.showLogs)
	t.Cleanup(c.Stop)
	c.administrator.Credentials, err = identity.Load(c.credentials(devcluster.Operator))
	c.must(err)
	c.must(c.Ready(ctx))
	c.awaitHealth()
	return c
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) credentials(holder string) string { return devcluster.CredentialsFile(c.Dir, holder) }

func (c *cluster) logFile(name string) string { return filepath.Join(c.Dir, "logs", name+".log") }

func (c *cluster) showLogs() {
	paths, _ := filepath.Glob(c.logFile("*")) // The pattern is good.
	for _, path := range paths {
		if log, err := os.ReadFile(path); err == nil && c.Failed() {
			c.Logf("%s ends:\n%s", path, log[max(len(log)-1500, 0):])
		}
	}
}

// await waits until a function finds nothing wrong.
func (c *cluster) await(problems func() []string) {
	c.Helper()
	for wrong := problems(); len(wrong) > 0; wrong = problems() {
		if wake.After(c.ctx, 50*time.Millisecond) != nil {
			c.Fatal(wrong)
		}
	}
}

func (c *cluster) survey() admin.Report {
	var targets []admin.Target
	for _, n := range c.Nodes {
		if n.Name != c.dead {
			targets = append(targets, admin.Target{Name: n.Name, Role: n.Role, Address: n.Address()})
		}
	}
	return c.administrator.Survey(c.ctx, targets, false)
}

// awaitHealth is the guide's "status --check", but for warnings, which may be about this machine.
func (c *cluster) awaitHealth() {
	c.Helper()
	c.await(func() (problems []string) {
		for _, n := range c.survey().Nodes {
			if !n.State.Good() {
				problems = append(problems, fmt.Sprintln(n.Name, n.State, n.Problems))
			}
			for _, peer := range n.Detail.GetAgreement().GetCores() {
				if !peer.GetConnected() && peer.GetName() != n.Name {
					problems = append(problems, n.Name+" lacks "+peer.GetName())
				}
			}
		}
		c.checkRunning()
		return problems
	})
}

func (c *cluster) checkRunning() {
	c.Helper()
	for node, p := range c.Processes {
		if c.Nodes[node].Name != c.dead {
			c.must(p.Exited())
		}
	}
}

func (c *cluster) hasFormat(want uint32) {
	c.Helper()
	c.await(func() (problems []string) {
		for _, n := range c.survey().Nodes {
			if got := n.Detail.GetFormat(); got != want {
				problems = append(problems, fmt.Sprint(n.Name, " has format ", got))
			}
		}
		return problems
	})
}

// restart stops a node as a service manager does, if it runs, and starts a program in its place.
func (c *cluster) restart(node int, program string) {
	c.Helper()
	c.Processes[node].Stop()
	c.Nodes[node].Argv[0] = program
	started, err := devcluster.Launch(c.Dir, c.Nodes[node])
	c.must(err)
	c.Processes[node] = started
}

// roll restarts some nodes one at a time, or else all.
func (c *cluster) roll(program string, nodes ...int) {
	c.Helper()
	for node := range c.Nodes {
		if len(nodes) == 0 || slices.Contains(nodes, node) {
			c.restart(node, program)
			c.awaitHealth()
		}
	}
}

// background starts a command of the cluster's, which prints into the log of that name.
func (c *cluster) background(name, program string, args ...string) *process.Process {
	c.Helper()
	argv := slices.Concat([]string{program}, args, []string{"--dir", c.Dir})
	started, err := process.Start(process.Config{Name: name, Argv: argv, Log: c.logFile(name)})
	c.must(err)
	c.Cleanup(started.Kill)
	return started
}

func (c *cluster) archive() string { return filepath.Join(c.Dir, "history") }

func (c *cluster) follow(program string) *process.Process {
	return c.background("writer", program, "archive", "--to", c.archive(), "--register", "main", "--follow")
}

func (c *cluster) run(program string, args ...string) (stdout, stderr string, err error) {
	var out, errs bytes.Buffer
	command := exec.CommandContext(c.ctx, program, args...)
	command.Stdout, command.Stderr = &out, &errs
	err = command.Run()
	return out.String(), errs.String(), err
}

func (c *cluster) succeeds(program string, args ...string) (stdout string) {
	c.Helper()
	stdout, stderr, err := c.run(program, args...)
	if err != nil {
		c.Fatalf("%s: %v: %s", args[0], err, stderr)
	}
	return stdout
}

func (c *cluster) fails(cause, program string, args ...string) (stdout string) {
	c.Helper()
	stdout, stderr, err := c.run(program, args...)
	if err == nil || !strings.Contains(stderr, cause) || strings.Contains(stderr, "damaged") {
		c.Fatalf("%s: got %v and %q, want a failure that says %q and claims no damage", args, err, stderr, cause)
	}
	return stdout
}

// awaitUnready waits until "finalize --check" lists just these lines. Reports take a moment to reach the cores.
func (c *cluster) awaitUnready(want ...string) {
	c.Helper()
	slices.Sort(want)
	c.await(func() []string {
		_, stderr, err := c.run(c.newer, "finalize", "--check", "--credentials", c.credentials(devcluster.Operator),
			"--cores", c.Nodes[0].Address())
		var got []string
		for line := range strings.Lines(stderr) {
			if strings.HasPrefix(line, "  ") {
				got = append(got, strings.TrimSpace(line))
			}
		}
		slices.Sort(got)
		if !slices.Equal(got, want) || (err == nil) != (len(want) == 0) {
			return []string{stderr}
		}
		return nil
	})
}
