package main

import (
	"bufio"
	"os"
	"testing"

	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestAnInterruptedTailFailsOnlyIfItHadAnEndToReach(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	dir := t.TempDir()
	startDev(t, dir, "--cores", "1", "--receivers", "0")
	succeeds(t, "", "submit", "--dir", dir, "first")
	for flag, status := range map[string]int{"--until=2200-01-01T00:00:00Z": 1, "--count=2": 1, "--from=1": 0} {
		tail := program(t, "tail", "--dir", dir, flag)
		stdout := must(tail.StdoutPipe())(t)
		equal(t, "the error of starting", tail.Start(), nil)
		equal(t, "the first line", must(bufio.NewReader(stdout).ReadString('\n'))(t), "first\n")
		equal(t, "the error of interrupting", tail.Process.Signal(os.Interrupt), nil)
		_ = tail.Wait() // the status tells
		equal(t, "the status with "+flag, tail.ProcessState.ExitCode(), status)
	}
}
