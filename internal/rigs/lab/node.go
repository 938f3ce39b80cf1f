package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/lab/worker"
	"tidewater.example/tidewater/internal/rigs/process"
)

// fate is what the scenario wants of a node.
type fate struct {
	// killed is the event that holds the node down.
	killed         *scenario.Event
	absent, paused bool
	throttle       scenario.Cycle
	// processors is how many it is confined to, or 0.
	processors int
	order      worker.Order
	// snapshot is set from the end of the warm-up, if old disks will be needed.
	snapshot bool
}

// maxQueuedFates bounds how far a node that is slow to restart may trail the
// scenario before the director waits for it.
const maxQueuedFates = 64

// node takes one core or receiver through its fates, in order.
type node struct {
	run     *run
	spec    worker.Spec
	logFile string
	fates   chan fate
	// report is the last of the present process, or nil.
	report atomic.Pointer[worker.Report]
	// crashed is set when a process has ended unasked, until the next starts.
	crashed atomic.Bool

	// These belong to supervise.
	fate    fate
	process *process.Process
	failed  bool
	// stopped says that the last signal to the process was SIGSTOP.
	stopped bool
}

func newNode(r *run, spec worker.Spec, logFile string) *node {
	return &node{run: r, spec: spec, logFile: logFile, fates: make(chan fate, maxQueuedFates), fate: fate{absent: true}}
}

// supervise returns when ctx has ended and the node's process is gone.
func (n *node) supervise(ctx context.Context) {
	for {
		var exited <-chan struct{}
		if n.process != nil {
			exited = n.process.Done()
		}
		var err error
		select {
		case f := <-n.fates:
			err = n.meet(f)
		case <-n.followThrottle():
		case <-exited:
			n.crash()
		case <-ctx.Done():
			n.end()
			n.keepLog()
			return
		}
		if err != nil {
			n.run.abort(fmt.Errorf("%s: %w", n.spec.Member.Name, err))
		}
	}
}

// followThrottle stops or continues a process that nothing else holds, as its
// throttle says. It returns when to do so again, which may be never.
func (n *node) followThrottle() <-chan time.Time {
	if n.process == nil || n.fate.paused || n.fate.killed != nil {
		return nil
	}
	cycle, now := n.fate.throttle, time.Duration(time.Now().UnixNano())
	left := cycle.StoppedFor(now)
	switch {
	case left > 0 && !n.stopped:
		n.signal(syscall.SIGSTOP)
	case left == 0 && n.stopped:
		n.signal(syscall.SIGCONT)
	}
	if cycle.Stopped == 0 {
		return nil
	}
	return time.After(cmp.Or(left, cycle.NextStop(now)))
}

// meet does what lies between the present fate and the next. The end of a pause is
// left to followThrottle.
func (n *node) meet(next fate) (err error) {
	last, lastProcess := n.fate, n.process
	if next.snapshot && !last.snapshot {
		err = n.spec.Disk.Snapshot()
	}
	n.spec.Order = next.order
	switch {
	case next.absent:
		n.end()
	case next.killed != nil && last.killed == nil && next.killed.Silent:
		// A process that is killed has its connections reset, on every machine.
		// So it is cut off and frozen now, and killed when the power returns.
		n.run.network.setDark(n.spec.Member.ID, true)
		n.signal(syscall.SIGSTOP)
	case next.killed != nil && last.killed == nil:
		n.kill()
	case next.killed != nil:
	case last.killed != nil:
		n.kill()
		n.run.network.setDark(n.spec.Member.ID, false)
		err = errors.Join(err, n.spec.Disk.Recover(last.killed), n.start())
	case last.absent:
		err = errors.Join(err, n.start())
	case next.paused && !last.paused:
		n.signal(syscall.SIGSTOP)
	}
	if n.process != nil && next.killed == nil && !reflect.DeepEqual(last.order, next.order) {
		send(n.process, next.order)
	}
	confinedTo := last.processors
	if n.process != lastProcess {
		confinedTo = 0
	}
	if n.process != nil && next.processors != confinedTo {
		err = errors.Join(err, confine(n.process.PID(), next.processors))
	}
	n.fate = next
	return err
}

func (n *node) start() (err error) {
	n.crashed.Store(false)
	n.process, err = n.spawn()
	return err
}

func (n *node) signal(s syscall.Signal) {
	if n.process != nil {
		n.process.Signal(s)
		n.stopped = s == syscall.SIGSTOP
	}
}

func (n *node) kill() {
	if n.process != nil {
		n.process.Kill()
	}
	n.forget()
}

// end stops a process that runs, and kills one that is only waiting for that.
func (n *node) end() {
	if n.process != nil && n.fate.killed == nil {
		if stop(n.process); n.process.ExitCode() != 0 {
			n.crash()
		}
	}
	n.kill()
}

func (n *node) forget() {
	n.process, n.stopped = nil, false
	n.report.Store(nil)
}

func (n *node) crash() {
	n.run.fail("%s", strings.ReplaceAll(n.process.Exited().Error(), n.logFile, n.keptLog()))
	n.forget()
	n.failed = true
	n.crashed.Store(true)
}

// keptLog is where the node's log is after the run, if it is kept.
func (n *node) keptLog() string { return filepath.Join(n.run.Out, "logs", n.spec.Member.Name+".log") }

func (n *node) keepLog() {
	if !n.failed && !n.run.KeepLogs {
		return
	}
	text, err := os.ReadFile(n.logFile)
	if err == nil {
		err = errors.Join(os.MkdirAll(filepath.Dir(n.keptLog()), 0o755), os.WriteFile(n.keptLog(), text, 0o644))
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		n.run.say("the log of %s is lost: %v", n.spec.Member.Name, err)
	}
}
