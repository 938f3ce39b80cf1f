package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// unreadLog returns a pipe that is full, or whose reader has gone.
func unreadLog(t *testing.T, gone bool) *os.File {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = r.Close(), w.Close() })
	if gone {
		_ = r.Close()
		return w
	}
	for full := false; !full; {
		_ = w.SetWriteDeadline(time.Now().Add(time.Second))
		n, err := w.Write(make([]byte, 1<<20))
		full = n > 0 && errors.Is(err, os.ErrDeadlineExceeded)
	}
	return w
}

func startWithLog(t *testing.T, log *os.File, args ...string) *exec.Cmd {
	command := program(t, args...)
	command.Stderr = log
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	return command
}

func TestNoNodeDependsOnTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	for name, gone := range map[string]bool{"hangs": false, "has gone": true} {
		t.Run(name, func(t *testing.T) {
			processtest.Parallel(t, processtest.SmallCluster)
			d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1")
			log := unreadLog(t, gone)
			var nodes []*exec.Cmd
			for _, n := range d.nodes {
				kill(n.PID)
				nodes = append(nodes, startWithLog(t, log, append(n.Argv[1:], "--log-level=debug")...))
			}
			succeeds(t, "", "submit", "--dir", d.dir, "a")
			equal(t, "the delivery", succeeds(t, "", "tail", "--dir", d.dir, "--node", "receiver-1", "--count", "1"), "a\n")
			succeeds(t, "", "revoke", "--dir", d.dir, "--authority", d.dir, devcluster.Client)
			fails(t, "revoked", "", "submit", "--dir", d.dir, "b")
			for _, node := range nodes {
				if err := errors.Join(node.Process.Signal(syscall.SIGTERM), node.Wait()); err != nil {
					t.Errorf("the %s ended with: %v", node.Args[1], err)
				}
			}
			failing := startWithLog(t, log, "core", "--credentials", d.dir+"/none.pem", "--cores", "127.0.0.1:1", "--data-dir", t.TempDir())
			if _ = failing.Wait(); failing.ProcessState.ExitCode() != 1 {
				t.Errorf("a core that cannot start ended with: %v", failing.ProcessState)
			}
		})
	}
}

func TestLogsShowRefusalsAndNoCommand(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	const command = "the code of the safe"
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1")
	succeeds(t, "", "submit", "--dir", d.dir, command)
	succeeds(t, "", "tail", "--dir", d.dir, "--node", "receiver-1", "--count", "1")
	stranger := identitytest.New(t, 1).File(identity.Client, "client")
	fails(t, "no core accepts this client", "", "submit", "--dir", d.dir, "--credentials", stranger, command)
	logged := func(text string) bool {
		return slices.ContainsFunc(d.nodes, func(n devcluster.Node) bool {
			return strings.Contains(string(must(os.ReadFile(filepath.Join(d.dir, "logs", n.Name+".log")))(t)), text)
		})
	}
	for began := time.Now(); !logged("refused a peer"); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("no log shows the refusal")
		}
	}
	if d.stop(t); logged(command) {
		t.Error("a log shows the command")
	}
}
