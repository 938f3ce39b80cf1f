package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/loopback"
	"tidewater.example/tidewater/internal/rigs/process"
	"tidewater.example/tidewater/internal/storage/store"
)

// asProgram is set for a node, so that a test's binary knows to act as the program.
const asProgram = "AUDIT_AS_PROGRAM"

// embedded names the receiver that runs inside the recorder.
const embedded = "embedded"

type clusterFlags struct {
	Cores     int           `default:"7" enum:"3,5,7" help:"How many cores to run."`
	Receivers int           `default:"3" help:"How many receivers to run, from 3 to 40. From about 10 on, they feed each other more than the cores feed them."`
	RetainAge time.Duration `help:"Give the cores this retention. It must be longer than any outage."`
	Earlier   string        `type:"existingdir" help:"A folder with the programs audit and tidewater of the last release. The cluster begins as that, and each node is upgraded at one of its restarts."`
	Program   string        `type:"existingfile" help:"The tidewater program of this version. Default: build it, which takes a clone."`
	Liars     bool          `help:"Let a third of the receivers forge, withhold and repeat what they relay."`
	Far       time.Duration `help:"Put half of the receivers this round trip away from all other nodes. With --heavy, their links fill and open second connections."`
}

// cluster is a cluster of processes on this machine, behind a switchboard.
type cluster struct {
	clusterFlags
	program          program
	dir              string
	cores, receivers []string
	board            *switchboard
	seed             uint64
	randomUntil      time.Time
	// embeddedAt is where the embedded receiver listens, behind its proxies.
	embeddedAt string
	// wrongClock is the core whose clock is wrong, if any. One nemesis at a time uses it.
	wrongClock string
	// noViews is for drills that trim with no regard for them.
	noViews bool
	// forger is nil without liars.
	forger *forger
	// members is fixed once the cluster is made.
	members map[string]*member

	mu       sync.Mutex // guards troubles
	troubles []string
}

// member is one node. Only one goroutine at a time may start or stop it.
type member struct {
	process *process.Process
	// exited is closed once the end of the process has been noted.
	exited  chan struct{}
	told    atomic.Int64 // the signal that it was stopped with, or 0
	mayFail atomic.Bool  // whether its disk gives it a reason to exit
	former  bool         // whether it starts with the disk and the credentials that a spare has replaced
	starts  uint64
	// upgradeAt is until when it is started as the earlier release.
	upgradeAt time.Time
}

func numbered(prefix string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint(prefix, "-", i+1))
	}
	return names
}

// foundCluster makes the credentials and the logs as an operator does, and starts no node.
func foundCluster(ctx context.Context, dir string, flags clusterFlags, seed uint64) (*cluster, error) {
	c := &cluster{
		clusterFlags: flags, dir: dir, seed: seed, program: program(filepath.Join(dir, "tidewater")),
		cores: numbered("core", flags.Cores), receivers: numbered("receiver", flags.Receivers), members: map[string]*member{},
	}
	if c.Program != "" {
		c.program = program(c.Program)
	} else if out, err := exec.CommandContext(ctx, "go", "build", "-o", string(c.program), "tidewater.example/tidewater/cmd/tidewater").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("building the program, which takes a clone of its source: %w: %s", err, out)
	}
	steps := [][]string{
		append([]string{"init", "--authority", dir, "--name", "audit"}, c.cores...),
		append([]string{"issue", "--authority", dir, "receiver", embedded}, c.receivers...),
	}
	if c.Earlier == "" {
		steps = append(steps, []string{"issue", "--authority", dir, "client", east, "--allow", eastKeys}, []string{"issue", "--authority", dir, "client", depot, "--publish", viewSnapshots})
	}
	for _, name := range c.cores {
		steps = append(steps, []string{"format", "--credentials", c.credentials(name), "--data-dir", c.path(name, "data")})
	}
	for _, step := range steps {
		if _, err := c.firstProgram().run(ctx, step...); err != nil {
			return nil, err
		}
	}
	for _, name := range c.nodes() {
		c.members[name] = new(member)
	}
	reserved, release, err := loopback.Reserve(1, 0)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, release)
	c.embeddedAt = reserved[0]
	c.board, err = newSwitchboard(ctx, slices.Concat(c.peers(), sites, []string{outside}), c.peers(), c.note)
	if err != nil {
		return nil, err
	}
	c.board.update(func() { c.board.listens[embedded] = c.embeddedAt })
	c.board.update(func() {
		for _, l := range c.longLinks() {
			c.board.lengths[l] = c.Far / 2
		}
	})
	if c.Liars {
		c.forger = &forger{cluster: c, liars: c.receivers[:len(c.receivers)/3], lies: map[string]lie{}, told: map[string]int{}}
		c.board.update(func() { c.board.tap = c.forger.tap })
	}
	return c, nil
}

// found begins the history that the running cores wait for.
func (c *cluster) found(ctx context.Context, p program) {
	_, err := p.run(ctx, append([]string{"found", "--authority", c.dir}, c.target().reach(embedded)...)...)
	if ctx.Err() == nil {
		c.note(err)
	}
}

// close ends all nodes, and then the context that the cluster was founded with.
func (c *cluster) close(cancel context.CancelFunc) {
	c.cutPower(c.cores...) // which leaves no mark behind
	c.stop(syscall.SIGKILL, c.receivers...)
	cancel()
	c.board.running.Wait()
}

func (c *cluster) nodes() []string { return slices.Concat(c.cores, c.receivers) }

// peers are the nodes and the embedded receiver. A cut that left it out would have it for a bridge.
func (c *cluster) peers() []string { return append(c.nodes(), embedded) }

// advertised is where a peer tells others to dial it. A node maps each such address to
// a proxy of its own. The embedded receiver cannot, so they are its proxies.
func (c *cluster) advertised(peer string) string {
	if peer == embedded {
		return c.board.address(outside, peer)
	}
	return c.board.address(embedded, peer)
}

func (c *cluster) path(name, kind string) string { return filepath.Join(c.dir, name+"."+kind) }

func (c *cluster) credentials(name string) string {
	return filepath.Join(c.dir, "credentials", name+".pem")
}

func (c *cluster) backupDir() string { return filepath.Join(c.dir, "backup") }

// firstProgram founds the cluster, and stays its users' program through a rolling upgrade.
func (c *cluster) firstProgram() program {
	if c.Earlier != "" {
		return program(filepath.Join(c.Earlier, "tidewater"))
	}
	return c.program
}

// depots are none in a rolling upgrade. None is a liar, since callers trust theirs, and the forger calls the cores in a liar's own name.
func (c *cluster) depots() []string {
	if c.Earlier != "" || c.noViews {
		return nil
	}
	honest := c.receivers
	if c.Liars {
		honest = honest[len(honest)/3:]
	}
	return honest[:min(3, len(honest))]
}

func (c *cluster) target() target {
	limited := ""
	if c.Earlier == "" {
		limited = c.credentials(east)
	}
	return target{
		limited: limited, depots: c.depots(),
		mixed: c.Earlier != "", program: c.firstProgram(), operator: c.credentials("operator"), cores: c.cores, receivers: c.receivers, address: c.board.address,
		embed: tidewater.ReceiverConfig{Credentials: c.credentials(embedded), Listen: c.embeddedAt, Advertise: c.advertised(embedded)},
	}
}

// note keeps err, if any, for the record.
func (c *cluster) note(err error) {
	if err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.troubles = append(c.troubles, err.Error())
	}
}

// each does something to several nodes at the same moment.
func (c *cluster) each(names []string, do func(name string) error) {
	var all sync.WaitGroup
	for _, name := range names {
		all.Go(func() { c.note(do(name)) })
	}
	all.Wait()
}

func (c *cluster) start(names ...string) { c.each(names, c.startOne) }

func (c *cluster) startOne(name string) error {
	m := c.members[name]
	m.starts++
	program, err := os.Executable()
	if err != nil {
		return err
	}
	place := uint64(slices.Index(c.nodes(), name))
	// Zones say nothing true here. Some nodes have none, and some spools are soon full.
	argv := []string{
		program, "node", "--retain-age", c.RetainAge.String(),
		"--zone=" + []string{"", "east", "central", "west"}[(place+c.seed)%4], "--spool-bytes", fmt.Sprint([]int{256 << 20, 256 << 20, 8 << 20}[place%3]),
	}
	if time.Now().Before(m.upgradeAt) {
		argv = []string{filepath.Join(c.Earlier, "audit"), "node"}
	}
	if slices.Contains(c.depots(), name) {
		argv = append(argv, "--submit-as", c.credentials(depot))
	}
	credentials, data := c.credentials(name), c.path(name, "data")
	if m.former {
		credentials, data = c.path(name, "former.pem"), c.path(name, "former")
	}
	argv = append(argv, "--supervised", "--credentials", credentials,
		"--listen", "127.0.0.1:0", "--advertise", c.advertised(name),
		"--cores", strings.Join(c.target().addresses(embedded, c.cores), ","),
		"--data-dir", data,
		// Disks of different speeds leave some with unsynced writes at any moment.
		"--sync-delay", fmt.Sprint(1+(place+m.starts)%4*5, "ms"),
		"--random-until", fmt.Sprint(max(0, c.randomUntil.Unix())), "--seed", fmt.Sprint(c.seed<<24+m.starts<<8+place))
	for _, l := range between([]string{name}, c.peers()) {
		argv = append(argv, "--via", c.advertised(l.to)+"="+c.board.address(name, l.to))
	}
	listening := make(chan struct{})
	p, err := process.Start(process.Config{
		Name: name, Argv: argv, Env: append(os.Environ(), asProgram+"=1", "GORACE=halt_on_error=1 atexit_sleep_ms=0"), Log: c.path(name, "log"),
		Read: func(out io.Reader) {
			defer close(listening)
			address, _ := bufio.NewReader(out).ReadString('\n') // if it died, the wait below says so
			c.board.update(func() { c.board.listens[name] = strings.TrimSpace(address) })
		},
	})
	if err != nil {
		return err
	}
	<-listening
	exited := make(chan struct{})
	m.process, m.exited = p, exited
	m.told.Store(0)
	m.mayFail.Store(false)
	go func() {
		defer close(exited)
		code := p.ExitCode()
		c.board.update(func() { delete(c.board.listens, name) })
		if told := syscall.Signal(m.told.Load()); !m.mayFail.Load() && (told == 0 || told != syscall.SIGQUIT && code > 0) {
			text, _ := os.ReadFile(c.path(name, "log")) // only to explain
			c.note(fmt.Errorf("%s exited by itself (%w); its log ends:\n%s", name, p.Exited(), text[max(0, len(text)-2000):]))
		}
	}()
	return nil
}

// signal ignores nodes that have died, since their deaths are noted.
func (c *cluster) signal(signal syscall.Signal, names ...string) {
	for _, name := range names {
		if m := c.members[name]; m.process != nil {
			m.process.Signal(signal)
		}
	}
}

// stop ends nodes with a signal, and waits for that.
func (c *cluster) stop(signal syscall.Signal, names ...string) {
	for _, name := range names {
		c.members[name].told.Store(int64(signal))
	}
	c.signal(signal, names...)
	c.each(names, func(name string) error {
		m := c.members[name]
		if m.process == nil {
			return nil
		}
		stopped := m.process.Await(patience)
		if <-m.exited; !stopped {
			return fmt.Errorf("%s did not stop on %v", name, signal)
		}
		return nil
	})
}

// dumpStacks ends every node so that its log shows where it stood, and saves the same
// for this process.
func (c *cluster) dumpStacks() {
	var stacks bytes.Buffer
	c.note(errors.Join(pprof.Lookup("goroutine").WriteTo(&stacks, 2), os.WriteFile(c.path("recorder", "log"), stacks.Bytes(), 0o600)))
	c.stop(syscall.SIGQUIT, c.nodes()...)
}

// cutPower kills cores, and drops their unsynced writes and what a reboot clears.
func (c *cluster) cutPower(names ...string) {
	c.stop(syscall.SIGKILL, names...)
	c.each(names, func(name string) error {
		return errors.Join(faultfs.PowerCut(c.path(name, "data")), os.RemoveAll(c.markFile(name)))
	})
}

// markFile is where a core keeps its mark.
func (c *cluster) markFile(name string) string {
	credentials, err := identity.Load(c.credentials(name))
	if c.note(err); err != nil {
		return ""
	}
	return store.MarkFile(store.DefaultMarkDir(), credentials.Cluster(), credentials.Self().Core)
}

// ail changes the disks of nodes, running or not.
func (c *cluster) ail(a ailment, names ...string) {
	for _, name := range names {
		if a == full || a == failing {
			c.members[name].mayFail.Store(true)
		}
		c.note(os.WriteFile(ailmentFile(c.path(name, "data")), []byte(a), 0o600))
	}
}

// snapshot copies the disks of cores as a crash leaves them, and starts the cores again.
func (c *cluster) snapshot(names ...string) {
	c.stop(syscall.SIGKILL, names...)
	c.each(names, c.copyDisk)
	c.start(names...)
}

func (c *cluster) copyDisk(name string) error {
	return errors.Join(os.RemoveAll(c.path(name, "old")), os.CopyFS(c.path(name, "old"), os.DirFS(c.path(name, "data"))))
}

// swapDisk gives a stopped core its snapshot if it has one, or else an empty disk.
func (c *cluster) swapDisk(name string) error {
	data, old := c.path(name, "data"), c.path(name, "old")
	return errors.Join(os.RemoveAll(data), os.MkdirAll(old, 0o700), syscall.Rename(old, data))
}
