package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/stream"
)

type cores struct {
	*devcluster.Cluster
	operator *identity.Credentials
}

func (r *rig) startCores(ctx context.Context, dir string) (_ *cores, err error) {
	err = os.Setenv("GOMAXPROCS", "") // so that each core goes by its own processors
	if err != nil {
		return nil, err
	}
	// The program may be that of the last release.
	cluster, err := devcluster.Start(devcluster.Config{Dir: dir, Program: r.Program, Cores: r.Cores, Receivers: new(0), Format: stream.Format6})
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			cluster.Stop()
		}
	}()
	for i, n := range cluster.Nodes {
		cluster.Processes[i].Kill()
		n.Argv = append([]string{"taskset", "--cpu-list", r.CoresOn}, n.Argv...)
		pinned, err := devcluster.Launch(dir, n)
		if err != nil {
			return nil, err
		}
		cluster.Processes[i] = pinned
	}
	operator, err := identity.Load(devcluster.CredentialsFile(dir, devcluster.Operator))
	if err != nil {
		return nil, err
	}
	return &cores{cluster, operator}, cluster.Ready(ctx)
}

func (c *cores) addresses() []string { return c.Nodes.Addresses(identity.Core) }

func (c *cores) clientCredentials() string {
	return devcluster.CredentialsFile(c.Dir, devcluster.Client)
}

// ask gets a core's status on a new connection.
func (c *cores) ask(ctx context.Context, n devcluster.Node) (*v1.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	service := tidewaterv1connect.NewStatusServiceClient(transport.HTTPClientUntil(ctx, c.operator, nil, identity.Core), n.API)
	response, err := service.Status(ctx, connect.NewRequest(&v1.StatusRequest{}))
	if err != nil {
		return nil, err
	}
	return response.Msg.GetStatus(), nil
}

func (c *cores) askAll(ctx context.Context) error {
	errs := make([]error, len(c.Nodes))
	var asking sync.WaitGroup
	for i, n := range c.Nodes {
		asking.Go(func() { _, errs[i] = c.ask(ctx, n) })
	}
	asking.Wait()
	return errors.Join(errs...)
}

func (c *cores) killLeader(ctx context.Context) error {
	for _, n := range c.Nodes {
		status, _ := c.ask(ctx, n) // another core may answer
		leader := slices.IndexFunc(c.Nodes, func(n devcluster.Node) bool { return n.Name == status.GetAgreement().GetLeader() })
		if leader >= 0 {
			c.Processes[leader].Kill()
			return nil
		}
	}
	return errors.New("no core names a leader")
}

func (c *cores) processorTime() (sum time.Duration) {
	const user, system, tick = 11, 12, 10 * time.Millisecond
	for _, p := range c.Processes {
		sum += time.Duration(numberOf(p.PID(), "stat", ")", user)+numberOf(p.PID(), "stat", ")", system)) * tick
	}
	return sum
}

// footprint returns the open files of all cores, which are nearly all sockets, and the most memory that one has had.
func (c *cores) footprint() (sockets, mostBytes int) {
	for _, p := range c.Processes {
		files, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", p.PID())) // none once it has ended
		sockets += len(files)
		mostBytes = max(mostBytes, numberOf(p.PID(), "status", "VmHWM:", 0)<<10)
	}
	return sockets, mostBytes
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
