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

func startNodes(program, dir string) (*nodes, error) {
	if err := os.Setenv("GOMAXPROCS", "2"); err != nil { // theirs, since this process has started
		return nil, err
	}
	// The program may be that of the last release.
	c, err := devcluster.Start(devcluster.Config{Dir: dir, Program: program, Cores: 1, Receivers: new(1), Format: stream.Format6})
	if err != nil {
		return nil, err
	}
	return &nodes{c, c.Processes[0], c.Processes[1]}, nil
}

func pin(ctx context.Context, p *process.Process, processors string) error {
	return command(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", processors, strconv.Itoa(p.PID()))
}

func command(ctx context.Context, program string, arguments ...string) error {
	output, err := exec.CommandContext(ctx, program, arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return nil
}

// hubNumber returns the number that comes so many words after a mark in one of the hub's files in /proc, or 0 once it has ended.
func (n *nodes) hubNumber(file, mark string, words int) int {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", n.hub.PID(), file))
	_, rest, found := strings.Cut(string(text), mark)
	if !found {
		return 0
	}
	number, _ := strconv.Atoi(strings.Fields(rest)[words]) // the kernel writes a number
	return number
}

// hubTime returns the processor time that the hub has used.
func (n *nodes) hubTime() time.Duration {
	const user, system, tick = 11, 12, 10 * time.Millisecond
	return time.Duration(n.hubNumber("stat", ")", user)+n.hubNumber("stat", ")", system)) * tick
}

func (n *nodes) hubPeakBytes() int { return n.hubNumber("status", "VmHWM:", 0) << 10 }

// hubUplink returns the bytes a second that the hub takes its line to carry, or 0 if it does not answer.
func (n *nodes) hubUplink() float64 {
	credentials, err := identity.Load(devcluster.CredentialsFile(n.Dir, devcluster.Operator))
	if err != nil {
		return 0
	}
	client := transport.HTTPClient(credentials, nil, identity.Receiver)
	defer client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(context.Background(), stream.Promise)
	defer cancel()
	response, err := tidewaterv1connect.NewStatusServiceClient(client, n.Nodes[1].API).Status(ctx, connect.NewRequest(&v1.StatusRequest{}))
	if err != nil {
		return 0
	}
	for _, reading := range response.Msg.GetStatus().GetReadings() {
		if reading.GetBasis() == "uplink_bytes_per_second" {
			return reading.GetBasisValue()
		}
	}
	return 0
}
