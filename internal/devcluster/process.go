package devcluster

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"tidewater.example/tidewater/internal/bounded"
)

// stopGrace is how long a node may take to hand over before it is killed.
const stopGrace = 4 * time.Second

// Process is a node's process.
type Process struct {
	name, log string
	command   *exec.Cmd
	done      chan struct{}
}

// Launch starts a node of the cluster in dir, and appends what it prints to its log.
func Launch(dir string, n Node) (*Process, error) {
	p := &Process{name: n.Name, log: filepath.Join(dir, "logs", n.Name+".log"), done: make(chan struct{})}
	log, err := os.OpenFile(p.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	p.command = exec.Command(n.Argv[0], n.Argv[1:]...)
	p.command.Stdout, p.command.Stderr, p.command.SysProcAttr = log, log, ChildAttributes()
	// Nodes share the machine. With a thread for each of its processors, a core
	// spends a fifth more on waking them. The caller's own setting comes later, and wins.
	p.command.Env = append([]string{fmt.Sprintf("GOMAXPROCS=%d", max(runtime.GOMAXPROCS(0)/8, 2))}, os.Environ()...)
	if err := p.command.Start(); err != nil {
		return nil, fmt.Errorf("starting %s: %w", n.Name, err)
	}
	go func() {
		_ = p.command.Wait() // Exited reports the state
		close(p.done)
	}()
	return p, nil
}

// PID returns the process id.
func (p *Process) PID() int { return p.command.Process.Pid }

// Signal signals the process, unless it has exited.
func (p *Process) Signal(s syscall.Signal) { _ = p.command.Process.Signal(s) }

// Done is closed once the process has exited.
func (p *Process) Done() <-chan struct{} { return p.done }

// Exited returns nil while the process runs, and then how it ended.
func (p *Process) Exited() error {
	select {
	case <-p.done:
	default:
		return nil
	}
	lastWords := "see " + p.log
	if log, err := bounded.ReadFile(p.log, bounded.Text); err == nil && p.command.ProcessState.ExitCode() > 0 {
		log = bytes.TrimSpace(log)
		lastWords = fmt.Sprintf("%s (%s)", log[bytes.LastIndexByte(log, '\n')+1:], lastWords)
	}
	return fmt.Errorf("%s ended with %v: %s", p.name, p.command.ProcessState, lastWords)
}

// Stop asks the process to end, even if it is paused, and waits for it.
func (p *Process) Stop() {
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT)
	select {
	case <-p.done:
	case <-time.After(stopGrace):
		p.Signal(syscall.SIGKILL)
		<-p.done
	}
}
