package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/loopback"
	"tidewater.example/tidewater/internal/rigs/process"
	"tidewater.example/tidewater/internal/stream"
)

// maxReceivers keeps a slip of the finger from using up the machine's process ids.
const maxReceivers = 500

// Config describes a local cluster.
type Config struct {
	Dir string
	// Program is the path of the tidewater program.
	Program string
	// Cores, if 0, and Receivers, if nil, are as before, or 7 and 3 for a new cluster.
	Cores     int
	Receivers *int
	// CoreFlags are added to each core's arguments.
	CoreFlags []string
	// Leases has each receiver serve leases.
	Leases bool
	// Gateways has each receiver submit for applications, as Client.
	Gateways bool
	// Latest has each receiver keep the latest commands of the keys with these prefixes.
	Latest []string
	// Format is the latest that Program reads, if it is of an earlier release.
	Format stream.Format
}

// Cluster is a running local cluster.
type Cluster struct {
	Dir   string
	Nodes Nodes
	// Processes are those that Start started, in the order of Nodes.
	Processes []*process.Process

	program string
	release []func()
}

// Start creates or reopens the cluster in a folder, starts its nodes and writes
// nodes.json. It does not wait for them to be ready.
func Start(config Config) (_ *Cluster, err error) {
	c := &Cluster{program: config.Program}
	defer func() {
		if err != nil {
			c.Stop()
		}
	}()
	if err := stream.Prefixes(config.Latest).Check(); err != nil {
		return nil, fmt.Errorf("--latest: %w", err)
	}
	if c.Dir, err = filepath.Abs(config.Dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(c.Dir, "logs"), 0o700); err != nil {
		return nil, err
	}
	lock, err := vfs.OS{}.Lock(c.Dir)
	if err != nil {
		return nil, fmt.Errorf("another \"tidewater dev\" seems to run in %s: %w", c.Dir, err)
	}
	c.release = append(c.release, func() { _ = lock.Close() })
	if err := c.lay(config); err != nil {
		return nil, err
	}
	for i, n := range c.Nodes {
		p, err := Launch(c.Dir, n)
		if err != nil {
			return nil, err
		}
		c.Processes, c.Nodes[i].PID = append(c.Processes, p), p.PID()
	}
	text, err := json.MarshalIndent(c.Nodes, "", "  ")
	if err != nil {
		return nil, err
	}
	return c, vfs.WriteFile(nodesFile(c.Dir), append(text, '\n'))
}

// lay gives every node its credentials, its port and its arguments.
func (c *Cluster) lay(config Config) error {
	before, err := Load(c.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	receivers, oldPort := defaultReceivers, 0
	if len(before) > 0 {
		address, _ := netip.ParseAddrPort(before[0].Address()) // any port will do instead
		receivers, oldPort = len(before.Addresses(identity.Receiver)), int(address.Port())
	}
	if config.Receivers != nil {
		receivers = *config.Receivers
	}
	if receivers < 0 || receivers > maxReceivers {
		return fmt.Errorf("a local cluster has 0 to %d receivers, not %d", maxReceivers, receivers)
	}
	authority, err := openAuthority(c.Dir, config.Cores, config.Format)
	if err != nil {
		return err
	}
	cores := authority.Cores()
	addresses, release, err := loopback.Reserve(cores+receivers, oldPort)
	if err != nil {
		return err
	}
	c.release = append(c.release, release)
	removed, err := authority.Revoked(authority.CoreNames())
	if err != nil {
		return err
	}
	if slices.Contains(slices.Collect(maps.Values(removed)), true) {
		if err := checkCoresStay(before, addresses[:cores], removed); err != nil {
			return err
		}
	}
	for i, address := range addresses {
		if i < cores && removed[nodeName(identity.Core, i)] {
			continue
		}
		n, flags := Node{Role: identity.Core, Name: nodeName(identity.Core, i), API: "https://" + address}, config.CoreFlags
		if i >= cores {
			n.Role, n.Name, flags = identity.Receiver, nodeName(identity.Receiver, i-cores), nil
			if config.Leases {
				flags = []string{"--leases", CredentialsFile(c.Dir, Client)}
			}
			for _, prefix := range config.Latest {
				flags = append(flags, "--latest="+prefix)
			}
			if config.Gateways {
				flags = append(flags, "--submit-as", CredentialsFile(c.Dir, Client))
			}
		}
		n.DataDir = dataDir(c.Dir, n.Name)
		n.Argv = append([]string{
			config.Program, string(n.Role), "--credentials", CredentialsFile(c.Dir, n.Name), "--data-dir", n.DataDir,
			"--listen", address, "--cores", strings.Join(addresses[:cores], ","),
		}, flags...)
		if err := errors.Join(issue(authority, n.Name, n.Role), os.MkdirAll(n.DataDir, 0o700)); err != nil {
			return err
		}
		c.Nodes = append(c.Nodes, n)
	}
	return errors.Join(issue(authority, Client, identity.Client), issue(authority, Operator, identity.Operator))
}

// checkCoresStay is for cores whose log has their addresses, as it does after a removal. On
// other ports they would never meet, and nodes.json would forget the right ones.
func checkCoresStay(before Nodes, addresses []string, removed map[string]bool) error {
	for place, address := range addresses {
		if n, err := before.Find(nodeName(identity.Core, place)); err == nil && !removed[n.Name] && n.Address() != address {
			return fmt.Errorf("since a core was removed, %s must stay at %s, but another program, such as another \"tidewater dev\", uses that port or one near it; stop that first",
				n.Name, n.Address())
		}
	}
	return nil
}

// Ready waits until every node is ready and every core knows a leader. It founds the history that formatted or
// restored cores wait for. It fails if a node exits. If ctx ends first, the error says what was still missing.
func (c *Cluster) Ready(ctx context.Context) error {
	credentials, err := identity.Load(CredentialsFile(c.Dir, Operator))
	if err != nil {
		return err
	}
	client := transport.HTTPClient(credentials, nil, identity.Core, identity.Receiver)
	defer client.CloseIdleConnections()
	for _, n := range c.Nodes {
		service := tidewaterv1connect.NewStatusServiceClient(client, n.API)
		for missing := waitingFor(ctx, service); missing != ""; missing = waitingFor(ctx, service) {
			for _, p := range c.Processes {
				if err := p.Exited(); err != nil {
					return err
				}
			}
			if strings.Contains(missing, "tidewater found") {
				missing += c.found(ctx)
			}
			if err := wake.After(ctx, 10*time.Millisecond); err != nil {
				return fmt.Errorf("%s is not ready: %s: %w", n.Name, missing, err)
			}
		}
	}
	return nil
}

// found runs the cluster's own program, which may be of another release. It gives no consent, and returns what went wrong.
func (c *Cluster) found(ctx context.Context) string {
	out, err := exec.CommandContext(ctx, c.program, "found", "--dir", c.Dir, "--timeout", "3s").CombinedOutput()
	if err == nil {
		return ""
	}
	return "\n" + string(out)
}

func waitingFor(ctx context.Context, service tidewaterv1connect.StatusServiceClient) string {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	response, err := service.Status(ctx, connect.NewRequest(&v1.StatusRequest{}))
	if err != nil {
		return err.Error()
	}
	status := response.Msg.GetStatus()
	if status.GetWaitingFor() == "" && status.GetRole() == string(identity.Core) && status.GetAgreement().GetLeader() == "" {
		return "it knows no leader"
	}
	return status.GetWaitingFor()
}

// Stop stops the processes that Start started, and waits for them.
func (c *Cluster) Stop() {
	var stopping sync.WaitGroup
	for _, p := range c.Processes {
		stopping.Go(p.Stop)
	}
	stopping.Wait()
	for _, release := range c.release {
		release()
	}
	c.release = nil
}
