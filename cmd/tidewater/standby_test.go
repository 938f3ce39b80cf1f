package main

import (
	"encoding/json"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/loopback"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// A lone receiver's "trimmed" waits a minute for the standby, but only if it would end the subscription.
func TestACutOffStandbyHoldsUpNoReaderThatCanGoOn(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1")
	for i, command := range []string{"a", "b", "c", "d"} { // each in a block of its own
		succeeds(t, "", "submit", "--dir", d.dir, command)
		succeeds(t, "", "tail", "--dir", d.dir, "--from", fmt.Sprint(i+1), "--count", "1")
	}
	var seen [3]struct {
		Epoch uint64
		Proof string
	}
	printed := json.NewDecoder(strings.NewReader(succeeds(t, "", "tail", "--dir", d.dir, "--json", "--count", "3")))
	for i := range seen {
		equal(t, "the error of reading a position", printed.Decode(&seen[i]), nil)
	}
	epoch := fmt.Sprint(seen[0].Epoch)
	succeeds(t, "", "publish", stateFile(t, "state"), "--dir", d.dir, "--application", "app", "--index", "3", "--epoch", epoch)
	succeeds(t, "", "trim", "--dir", d.dir, "--before", "4")

	ports, release, err := loopback.Reserve(2, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	standby, nobody := ports[0], ports[1]
	background(t, "receiver", "--credentials", devcluster.CredentialsFile(d.dir, "receiver-1"), "--listen", standby, "--cores", nobody)
	for ctx := testContext(t); ; time.Sleep(10 * time.Millisecond) {
		if conn, err := net.Dial("tcp", standby); err == nil {
			_ = conn.Close()
			break
		} else if ctx.Err() != nil {
			t.Fatal(err)
		}
	}
	for !strings.Contains(finish(t, program(t, "tail", "--dir", d.dir, "--node", d.nodes[1].Name, "--from", "2", "--count", "1"), "").stderr, "trimmed") {
		time.Sleep(10 * time.Millisecond) // until the receiver has heard of the trim
	}
	for _, from := range []int{2, 4} {
		began := time.Now()
		equal(t, "the next command", succeeds(t, "", "tail", "--credentials", devcluster.CredentialsFile(d.dir, devcluster.Client),
			"--node", d.nodes[1].Address(), "--node", standby, "--from", fmt.Sprint(from), "--epoch", epoch, "--proof", seen[from-2].Proof,
			"--application", "app", "--snapshot-if-trimmed", filepath.Join(t.TempDir(), "state"), "--count", "1"), "d\n")
		if time.Since(began) >= time.Minute {
			t.Errorf("from %d, it waited out the standby", from)
		}
	}
}
