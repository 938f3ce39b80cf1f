package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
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
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/loopback"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/vfs"
	"tidewater.example/tidewater/internal/vfs/faultfs"
)

// asProgram is set for a node, so that a test's binary knows to act as the program.
const asProgram = "AUDIT_AS_PROGRAM"

// embedded names the receiver that runs inside the recorder.
const embedded = "embedded"

// cluster is a cluster of processes on this machine, behind a switchboard.
type cluster struct {
	dir              string
	cores, receivers []string
	board            *switchboard
	seed             uint64
	randomUntil      time.Time
	// embeddedAt is where the embedded receiver listens, behind its proxies.
	embeddedAt string
	// members is fixed once the cluster is made.
	members map[string]*member

	mu       sync.Mutex // guards troubles
	troubles []string
}

// member is one node. Only one goroutine at a time may start or stop it.
type member struct {
	process *os.Process
	exited  chan struct{}
	told    atomic.Int64 // the signal that it was stopped with, or 0
	starts  uint64
}

func numbered(prefix string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint(prefix, "-", i+1))
	}
	return names
}

// foundCluster makes the credentials and the logs, and starts no node.
func foundCluster(ctx context.Context, dir string, seed uint64, receivers int) (*cluster, error) {
	c := &cluster{dir: dir, seed: seed, cores: numbered("core", 7), receivers: numbered("receiver", receivers), members: map[string]*member{}}
	authority, err := identity.NewAuthority("audit", c.cores)
	if err != nil {
		return nil, err
	}
	for role, names := range map[identity.Role][]string{
		identity.Core: c.cores, identity.Receiver: append([]string{embedded}, c.receivers...), identity.Operator: {"operator"},
	} {
		for _, name := range names {
			file, err := authority.Issue(identity.Request{Name: name, Role: role})
			if err = errors.Join(err, vfs.WriteFile(c.path(name, "pem"), file)); err != nil {
				return nil, err
			}
		}
	}
	for _, name := range c.cores {
		credentials, err := identity.Load(c.path(name, "pem"))
		if err != nil {
			return nil, err
		}
		whose := store.Identity{Cluster: credentials.Cluster(), Core: credentials.Self().Core, Cores: len(c.cores)}
		if err := store.Format(vfs.OS{}, c.path(name, "data"), whose); err != nil {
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
	return c, nil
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

func (c *cluster) target() target {
	return target{
		operator: c.path("operator", "pem"), cores: c.cores, receivers: c.receivers, address: c.board.address,
		embed: tidewater.ReceiverConfig{Credentials: c.path(embedded, "pem"), Listen: c.embeddedAt, Advertise: c.advertised(embedded)},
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
	command := exec.Command(program, "node", "--supervised", "--credentials", c.path(name, "pem"),
		"--listen", "127.0.0.1:0", "--advertise", c.advertised(name),
		"--cores", strings.Join(c.target().addresses(embedded, c.cores), ","),
		"--data-dir", c.path(name, "data"), "--mark-dir", c.path(name, "mark"),
		// Disks of different speeds leave some with unsynced writes at any moment.
		"--sync-delay", fmt.Sprint(1+(place+m.starts)%4*5, "ms"),
		"--random-until", fmt.Sprint(max(0, c.randomUntil.Unix())), "--seed", fmt.Sprint(c.seed<<24+m.starts<<8+place))
	for _, l := range between([]string{name}, c.peers()) {
		command.Args = append(command.Args, "--via", c.advertised(l.to)+"="+c.board.address(name, l.to))
	}
	log, err := os.OpenFile(c.path(name, "log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }() // the node has its own descriptor
	command.Env, command.Stderr = append(os.Environ(), asProgram+"=1", "GORACE=halt_on_error=1 atexit_sleep_ms=0"), log
	_, inErr := command.StdinPipe()
	out, outErr := command.StdoutPipe()
	if err := errors.Join(inErr, outErr, command.Start()); err != nil {
		return err
	}
	address, _ := bufio.NewReader(out).ReadString('\n') // if it died, the wait below says so
	c.board.update(func() { c.board.listens[name] = strings.TrimSpace(address) })
	exited := make(chan struct{})
	m.process, m.exited = command.Process, exited
	m.told.Store(0)
	go func() {
		defer close(exited)
		err := command.Wait()
		c.board.update(func() { delete(c.board.listens, name) })
		if told := syscall.Signal(m.told.Load()); told == 0 || told != syscall.SIGQUIT && command.ProcessState.ExitCode() > 0 {
			text, _ := os.ReadFile(c.path(name, "log")) // only to explain
			c.note(fmt.Errorf("%s exited by itself (%w); its log ends:\n%s", name, err, text[max(0, len(text)-2000):]))
		}
	}()
	return nil
}

// signal ignores nodes that have died, since their deaths are noted.
func (c *cluster) signal(signal syscall.Signal, names ...string) {
	for _, name := range names {
		if m := c.members[name]; m.process != nil {
			_ = m.process.Signal(signal)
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
		select {
		case <-m.exited:
			return nil
		case <-time.After(patience):
			c.signal(syscall.SIGKILL, name)
			<-m.exited
			return fmt.Errorf("%s did not stop on %v", name, signal)
		}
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
		return errors.Join(faultfs.PowerCut(c.path(name, "data")), os.RemoveAll(c.path(name, "mark")))
	})
}

// snapshot copies the disks of cores as a crash leaves them, and starts the cores again.
func (c *cluster) snapshot(names ...string) {
	c.stop(syscall.SIGKILL, names...)
	c.each(names, func(name string) error {
		return errors.Join(os.RemoveAll(c.path(name, "old")), os.CopyFS(c.path(name, "old"), os.DirFS(c.path(name, "data"))))
	})
	c.start(names...)
}

// swapDisk gives a stopped core its snapshot if it has one, or else an empty disk.
func (c *cluster) swapDisk(name string) error {
	data, old := c.path(name, "data"), c.path(name, "old")
	return errors.Join(os.RemoveAll(data), os.MkdirAll(old, 0o700), syscall.Rename(old, data))
}
