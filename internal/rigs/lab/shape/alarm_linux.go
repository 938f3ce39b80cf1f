package shape

import (
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// newAlarm returns an alarm on the clock that the connection itself runs on:
// the kernel's for a socket.
func newAlarm(c net.Conn) alarm {
	if _, socket := c.(syscall.Conn); socket {
		return new(kernelAlarm)
	}
	return newTimerAlarm()
}

// kernelAlarm waits for a timerfd in the runtime's poller. That is on time to
// a tenth of a millisecond, where a runtime timer is up to a whole one late.
type kernelAlarm struct {
	nudged atomic.Bool
	timer  atomic.Pointer[timerFile] // while waiting
}

func (a *kernelAlarm) wait(d time.Duration) error {
	t, err := takeTimer()
	if err != nil {
		return err
	}
	a.timer.Store(t)
	armed := false
	// The poller reports only what happens once this function has been called.
	err = t.raw.Read(func(uintptr) bool {
		if !armed {
			armed = true
			t.arm(d)
			return a.nudged.Swap(false)
		}
		return true
	})
	a.timer.Store(nil)
	t.release()
	return err
}

// nudge may hit a timer that has passed to another alarm, which only wakes that
// one early.
func (a *kernelAlarm) nudge() {
	a.nudged.Store(true)
	if t := a.timer.Load(); t != nil {
		t.arm(0)
	}
}

// timerFile is a timerfd. It is never closed, so its number stays valid.
type timerFile struct {
	fd  int
	raw syscall.RawConn
}

// idleTimers keeps the files to as many as were ever waited on at once.
var idleTimers struct {
	sync.Mutex // guards list
	list       []*timerFile
}

func takeTimer() (*timerFile, error) {
	idleTimers.Lock()
	defer idleTimers.Unlock()
	if last := len(idleTimers.list) - 1; last >= 0 {
		t := idleTimers.list[last]
		idleTimers.list = idleTimers.list[:last]
		return t, nil
	}
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timer for a shaped connection: %w", err)
	}
	raw, err := os.NewFile(uintptr(fd), "timer").SyscallConn()
	return &timerFile{fd, raw}, err
}

func (t *timerFile) release() {
	idleTimers.Lock()
	defer idleTimers.Unlock()
	idleTimers.list = append(idleTimers.list, t)
}

func (t *timerFile) arm(d time.Duration) {
	// A value of 0 would disarm it. With a valid file and value the call cannot fail.
	_ = unix.TimerfdSettime(t.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(d, 1)))}, nil)
}
