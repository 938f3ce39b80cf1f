package main

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// typed runs the program with a terminal as its input, on which a line is typed.
func typed(t *testing.T, line string, args ...string) (output string, err error) {
	keyboard := must(os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0))(t)
	defer func() { _ = keyboard.Close() }()
	equal(t, "the error of unlocking", unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0), nil)
	terminal := must(os.OpenFile(fmt.Sprint("/dev/pts/", must(unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN))(t)), os.O_RDWR|unix.O_NOCTTY, 0))(t)
	defer func() { _ = terminal.Close() }()
	must(keyboard.WriteString(line + "\n"))(t)
	command := program(t, args...)
	command.Stdin = terminal
	printed, err := command.CombinedOutput()
	return string(printed), err
}

func TestTrimSaysWhomItStrandsAndAsksOnATerminal(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1")
	in := func(args ...string) []string { return append(args, "--dir", d.dir) }
	for range 6 {
		succeeds(t, "", in("submit", "in a block of its own")...)
	}
	succeeds(t, "", in("tail", "--name", "billing", "--count", "1")...)
	expect := func(line string, asks, trims bool, says string, flags ...string) {
		t.Helper()
		output, err := typed(t, line, in(append([]string{"trim"}, flags...)...)...)
		if strings.Contains(output, "Type yes") != asks || (err == nil) != trims || !strings.Contains(output, says) || strings.Contains(output, "safe to run") {
			t.Errorf("trim %v, and %q: %v\n%s", flags, line, err, output)
		}
	}
	expect("no", true, false, "no application has published a snapshot", "--before", "3")
	awaitBilling := func(listed bool) {
		t.Helper()
		for ctx := testContext(t); ; time.Sleep(10 * time.Millisecond) {
			var status map[string]any
			equal(t, "the error of reading the status", json.Unmarshal([]byte(succeeds(t, "", in("status", "--fleet", "--json")...)), &status), nil)
			delete(status["fleet"].(map[string]any), "late") // Past spells name a worker even after it is retired.
			if strings.Contains(fmt.Sprint(status), "billing") == listed {
				return
			}
			if ctx.Err() != nil {
				t.Fatalf("waited in vain until billing is listed (%t): %v", listed, status)
			}
		}
	}
	awaitBilling(true)
	expect("", true, false, "receiver-1/billing (at index", "--before", "4")
	succeeds(t, "", in("tail", "--node", d.nodes[0].Name, "--count", "1")...)
	expect("yes", true, true, "the oldest index is 2", "--before", "2")
	expect("no", false, true, "the oldest index is 2", "--before", "2")
	expect("no", false, true, "every new replica", "--before", "3", "--yes")
	fails(t, "give --yes", "", in("trim", "--before", "4")...)
	succeeds(t, "", in("trim", "--before", "4", "--yes")...)

	var command struct{ Epoch uint64 }
	equal(t, "the error of reading the epoch", json.Unmarshal([]byte(succeeds(t, "", in("tail", "--json", "--from", "4", "--count", "1")...)), &command), nil)
	succeeds(t, "", in("publish", stateFile(t, "state"), "--application", "locks", "--index", "4", "--epoch", fmt.Sprint(command.Epoch))...)
	expect("no", true, false, "receiver-1/billing (at index", "--before", "5")
	awaitOnRecord(t, d, func(e *v1.RosterEntry) bool { return e.GetSubscription() == "billing" })
	succeeds(t, "", in("retire", "receiver-1/billing")...)
	awaitBilling(false)
	expect("no", false, true, "the oldest index is 5", "--before", "5")
	expect("yes", false, false, "nothing was trimmed: in the line", "--before", "6")
	expect("yes", false, false, "beyond the log", "--before", "60")
	expect("no", true, false, `every new replica or depot of the line "locks"`, "--before", "6", "--past-snapshot")
}
