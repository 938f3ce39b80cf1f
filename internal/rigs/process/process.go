// Package process runs a node as a child process, for local clusters, the lab,
// the audit and the benchmarks.
package process

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"tidewater.example/tidewater/internal/base/bounded"
)

// stopGrace is how long a node may take to hand over before it is killed.
const stopGrace = 4 * time.Second

// Config says what to run.
type Config struct {
	// Name stands for the process in errors.
	Name string
	Argv []string
	// Env is its whole environment, or nil for this process's.
	Env []string
	// Log is the file to which what it prints is appended.
	Log string
	// Read, if set, takes its standard output instead, on a goroutine of its own.
	// The process does not count as ended before Read has returned.
	Read func(io.Reader)
}

// Process is a child process.
type Process struct {
	// Input is its standard input, which ends with this process at the latest.
	Input io.WriteCloser

	config  Config
	command *exec.Cmd
	done    chan struct{}
}

// Start starts a process.
func Start(config Config) (*Process, error) {
	log, err := os.OpenFile(config.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }() // the child has its own descriptor
	p := &Process{config: config, command: exec.Command(config.Argv[0], config.Argv[1:]...), done: make(chan struct{})}
	p.command.Env, p.command.Stderr, p.command.SysProcAttr = config.Env, log, childAttributes()
	var output io.Reader
	var outputErr error
	if config.Read == nil {
		p.command.Stdout = log
	} else {
		output, outputErr = p.command.StdoutPipe()
	}
	p.Input, err = p.command.StdinPipe()
	if err = errors.Join(err, outputErr); err == nil {
		err = p.command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("starting %s: %w", config.Name, err)
	}
	go func() {
		if config.Read != nil {
			config.Read(output)
		}
		_ = p.command.Wait() // ExitCode and Exited report the state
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

// ExitCode waits for the process. The code is -1 if a signal ended it.
func (p *Process) ExitCode() int {
	<-p.done
	return p.command.ProcessState.ExitCode()
}

// Exited returns nil while the process runs, and then how it ended.
func (p *Process) Exited() error {
	select {
	case <-p.done:
	default:
		return nil
	}
	why := "see " + p.config.Log
	if log, err := bounded.ReadFile(p.config.Log, bounded.Text); err == nil && p.ExitCode() > 0 {
		why = fmt.Sprintf("%s (%s)", lastWords(string(log)), why)
	}
	return fmt.Errorf("%s ended with %v: %s", p.config.Name, p.command.ProcessState, why)
}

// lastWords finds the line of a log that says why its process ended.
func lastWords(log string) (words string) {
	for line := range strings.Lines(strings.TrimSpace(log)) {
		if words = strings.TrimSpace(line); strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			break
		}
	}
	return words
}

// Kill ends the process at once, and waits for it.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.done
}

// Await gives the process some time to end, and then kills it. It reports whether
// the process ended by itself.
func (p *Process) Await(grace time.Duration) bool {
	select {
	case <-p.done:
		return true
	case <-time.After(grace):
		p.Kill()
		return false
	}
}

// Stop asks the process to end, even if it is paused, and waits for it.
func (p *Process) Stop() {
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT)
	p.Await(stopGrace)
}
