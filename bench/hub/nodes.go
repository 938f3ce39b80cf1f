package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process"
	"tidewater.example/tidewater/internal/stream"
)

// nodes are the core and the hub.
type nodes struct {
	*devcluster.Cluster
	core, hub *process.Process
}

func (r *rig) startNodes(dir string) (*nodes, error) {
	if err := os.Setenv("GOMAXPROCS", ""); err != nil { // so that each node goes by its own processors
		return nil, err
	}
	// The program may be that of the last release.
	c, err := devcluster.Start(devcluster.Config{Dir: dir, Program: r.Program, Cores: 1, Receivers: new(1), Format: stream.Format6})
	if err != nil {
		return nil, err
	}
	for i, processors := range []string{r.CoreOn, r.HubOn} {
		c.Processes[i].Kill()
		c.Nodes[i].Argv = append([]string{"taskset", "--cpu-list", processors}, c.Nodes[i].Argv...)
		pinned, err := devcluster.Launch(c.Dir, c.Nodes[i])
		if err != nil {
			c.Stop()
			return nil, err
		}
		c.Processes[i] = pinned
	}
	return &nodes{c, c.Processes[0], c.Processes[1]}, nil
}

func command(ctx context.Context, program string, arguments ...string) error {
	output, err := exec.CommandContext(ctx, program, arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return nil
}

// numberOf returns the number that comes so many words after a mark in one of a process's files in /proc, or 0 once it has ended.
func numberOf(pid int, file, mark string, words int) int {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	_, rest, found := strings.Cut(string(text), mark)
	if !found {
		return 0
	}
	number, _ := strconv.Atoi(strings.Fields(rest)[words]) // the kernel writes a number
	return number
}

// timeOf returns the processor time that a process has used.
func timeOf(pid int) time.Duration {
	const user, system, tick = 11, 12, 10 * time.Millisecond
	return time.Duration(numberOf(pid, "stat", ")", user)+numberOf(pid, "stat", ")", system)) * tick
}

func (n *nodes) hubTime() time.Duration { return timeOf(n.hub.PID()) }

func (n *nodes) hubPeakBytes() int { return numberOf(n.hub.PID(), "status", "VmHWM:", 0) << 10 }

// hubStatus returns nil if the hub does not answer.
func (n *nodes) hubStatus() *v1.NodeStatus {
	credentials, err := identity.Load(devcluster.CredentialsFile(n.Dir, devcluster.Operator))
	if err != nil {
		return nil
	}
	client := transport.HTTPClient(credentials, nil, identity.Receiver)
	defer client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(context.Background(), stream.DeliveryDeadline)
	defer cancel()
	response, err := tidewaterv1connect.NewStatusServiceClient(client, n.Nodes[1].API).Status(ctx, connect.NewRequest(&v1.StatusRequest{}))
	if err != nil {
		return nil
	}
	return response.Msg.GetStatus()
}

// uplinkOf returns the bytes a second that a node takes its line to carry.
func uplinkOf(status *v1.NodeStatus) float64 {
	for _, reading := range status.GetReadings() {
		if reading.GetBasis() == "uplink_bytes_per_second" {
			return reading.GetBasisValue()
		}
	}
	return 0
}
