package main

import (
	"encoding/json"
	"syscall"
	"testing"

	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestRetireSaysWhatIsKnownOfAChangeThatFailed(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "3", "--receivers", "0")
	fails(t, `no core made the change: "depot" is not in the roster`, "", "retire", "--dir", d.dir, "depot")
	succeeds(t, "", "expect", "--dir", d.dir, "depot")
	for _, n := range d.nodes[1:] {
		sendSignal(t, n.PID, syscall.SIGSTOP)
		defer sendSignal(t, n.PID, syscall.SIGCONT)
	}
	fails(t, "it is not known whether it was made", "", "retire", "--dir", d.dir, "depot")
}

func TestOperatorsCommandsRideOutTheLeadersDeath(t *testing.T) {
	t.Parallel()
	for _, command := range [][]string{
		{"expect", "other"}, {"retire", "depot"}, {"trim", "--before", "2", "--past-snapshot"},
		{"snapshots", "retire", "--application", "app"}, {"revoke", "client"},
	} {
		t.Run(command[0], func(t *testing.T) {
			processtest.Parallel(t, processtest.SmallCluster)
			d := startDev(t, t.TempDir(), "--cores", "3", "--receivers", "0")
			succeeds(t, "", "submit", "--dir", d.dir, "a", "b")
			succeeds(t, "", "publish", "--dir", d.dir, "--application", "app", "--index", "2", "--epoch", "1", stateFile(t, "state"))
			succeeds(t, "", "expect", "--dir", d.dir, "depot")
			var leader devcluster.Node
			for ctx := testContext(t); leader.Name == "" && ctx.Err() == nil; {
				var report struct{ Leader string }
				_ = json.Unmarshal([]byte(finish(t, program(t, "status", "--json", "--dir", d.dir), "").stdout), &report)
				leader, _ = d.nodes.Find(report.Leader)
			}
			if leader.Name == "" {
				t.Fatal("no core leads")
			}
			if command[0] == "revoke" {
				command = append(command, "--authority", d.dir)
			}
			kill(leader.PID)
			succeeds(t, "", append(command, "--dir", d.dir)...)
		})
	}
}
