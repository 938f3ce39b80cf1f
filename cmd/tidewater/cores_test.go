package main

import (
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestALocalClusterLosesACoreAndReopens(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "3", "--receivers", "1")
	succeeds(t, "", "cores", "remove", "core-3", "--dir", d.dir)
	fails(t, "core-2 is a core already", "", "cores", "add", "core-2", "127.0.0.1:1", "--dir", d.dir)
	fails(t, "another role", "", "cores", "add", "receiver-1", "127.0.0.1:1", "--dir", d.dir)
	fails(t, "that others can dial", "", "cores", "add", "core-4", ":7400", "--dir", d.dir)
	d.stop(t)
	d = startDev(t, d.dir)
	equal(t, "nodes after reopening", len(d.nodes), 3)
	equal(t, "a commit of the other two", succeeds(t, "", "submit", "--dir", d.dir, "a"), "1\n")
}

func TestALocalClusterThatLostACoreDoesNotMoveToOtherPorts(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "3", "--receivers", "0")
	succeeds(t, "", "cores", "remove", "core-3", "--dir", d.dir)
	d.stop(t)
	squatter := must(net.Listen("tcp", d.nodes[1].Address()))(t)
	fails(t, "core-2 must stay at "+d.nodes[1].Address(), "", "dev", "--dir", d.dir)
	equal(t, "the error of freeing the port", squatter.Close(), nil)
	startDev(t, d.dir)
	equal(t, "a commit", succeeds(t, "", "submit", "--dir", d.dir, "a"), "1\n")
}

func TestTheFirstChangeSpreadsNoWrongAddress(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "3", "--receivers", "0")
	first, stale := d.nodes[0], slices.Clone(d.nodes[0].Argv[1:])
	for i, argument := range stale {
		stale[i] = strings.ReplaceAll(argument, d.nodes[2].Address(), "127.0.0.1:1")
	}
	kill(first.PID)
	background(t, stale...)
	for ctx := testContext(t); ctx.Err() == nil && !strings.Contains(finish(t, program(t, "status", "--dir", d.dir), "").stdout, "3 of 3 cores voting"); {
		time.Sleep(50 * time.Millisecond)
	}
	fails(t, "core-1 has core-3 at 127.0.0.1:1, and", "", "cores", "remove", "core-2", "--dir", d.dir)
	succeeds(t, "", "submit", "--dir", d.dir, "a")
}

func TestARemovedCoreThatStillRunsIsNoIdleStream(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "5", "--receivers", "0")
	succeeds(t, "", "submit", "--dir", d.dir, "a")
	client := transport.HTTPClient(must(identity.Load(devcluster.CredentialsFile(d.dir, devcluster.Client)))(t), nil, identity.Core)
	defer client.CloseIdleConnections()
	removed := tidewaterv1connect.NewSubscribeServiceClient(client, d.nodes[0].API)
	succeeds(t, "", "cores", "remove", "core-1", "--dir", d.dir)
	for ctx := testContext(t); ; {
		answer, err := removed.Read(ctx, connect.NewRequest(&v1.ReadRequest{FromIndex: 2}))
		if ctx.Err() != nil {
			t.Fatal("its readers are never told that it is out of touch")
		} else if err != nil || answer.Msg.GetStale() {
			return
		}
	}
}

func TestARefusedAddLeavesItsRequestUnused(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1")
	request := written(t, succeeds(t, "", "credentials", "request", "--credentials", t.TempDir()+"/new.pem", "new"))
	fails(t, "that others can dial", "", "cores", "add", "new", ":7400", "--request", request, "--dir", d.dir)
	succeeds(t, "", "cores", "add", "new", "127.0.0.1:1", "--request", request, "--dir", d.dir)
	succeeds(t, "", "cores", "add", "new", "127.0.0.1:1", "--request", request, "--dir", d.dir)
	another := written(t, succeeds(t, "", "credentials", "request", "--credentials", t.TempDir()+"/new.pem", "new"))
	fails(t, "with another key", "", "cores", "add", "new", "127.0.0.1:1", "--request", another, "--dir", d.dir)
	equal(t, "taking a file out", os.Remove(devcluster.CredentialsFile(d.dir, devcluster.Client)), nil)
	fails(t, "another role", "", "cores", "add", devcluster.Client, "127.0.0.1:2", "--dir", d.dir)
}

func TestARepeatedRemovalRevokesWhatWasIssuedMeanwhile(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "0")
	succeeds(t, "", "cores", "add", "new", "127.0.0.1:1", "--dir", d.dir)
	succeeds(t, "", "cores", "remove", "new", "--dir", d.dir)
	succeeds(t, "", "issue", "--renew", "core", "new", "--authority", d.dir)
	succeeds(t, "", "cores", "remove", "new", "--dir", d.dir)
	fails(t, "no node answered", "", "status", "--credentials", devcluster.CredentialsFile(d.dir, "new"), "--cores", d.nodes[0].Address())
}
