package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/lab/worker"
	"tidewater.example/tidewater/internal/rigs/loopback"
	"tidewater.example/tidewater/internal/storage/store"
)

// scratch holds a run's folders. Disk and memory last only as long as the run.
type scratch struct {
	disk, memory string
	records      string
}

func (s *scratch) create(cfg Config) (err error) {
	s.records = filepath.Join(cfg.Out, "records", fmt.Sprintf("host-%d", cfg.Place))
	data, memory := cmp.Or(cfg.Data, cfg.Out), "/dev/shm"
	if _, err := os.Stat(memory); err != nil {
		memory = os.TempDir()
	}
	// A result of an earlier run must not pass for that of one that fails.
	for _, stale := range []string{s.records, filepath.Join(cfg.Out, resultFile), filepath.Join(cfg.Out, reportFile)} {
		err = errors.Join(err, os.RemoveAll(stale))
	}
	if err = errors.Join(err, os.MkdirAll(s.records, 0o755), os.MkdirAll(data, 0o755)); err != nil {
		return err
	}
	if s.disk, err = os.MkdirTemp(data, "tidewater-lab-"); err != nil {
		return err
	}
	s.memory, err = os.MkdirTemp(memory, "tidewater-lab-")
	return err
}

func (s *scratch) remove() error { return errors.Join(os.RemoveAll(s.disk), os.RemoveAll(s.memory)) }

func (s *scratch) credentials(m scenario.Member) string { return filepath.Join(s.disk, m.Name+".pem") }

func (s *scratch) table() string { return filepath.Join(s.memory, "links") }

// NewAuthority makes that of a scenario.
func NewAuthority(s *scenario.Scenario) (*identity.Authority, error) {
	return identity.NewAuthority("lab", coreNames(s))
}

// found begins the cluster's history once all cores run. If it fails, the start waits in vain, and says for what.
func (r *run) found(ctx context.Context, patience time.Duration) {
	file, err := r.Authority.Issue(identity.Request{Name: "founder", Role: identity.Operator})
	client := admin.Client{Network: r.network.table.Network(0)}
	if err == nil {
		client.Credentials, err = identity.Parse(file)
	}
	if err == nil {
		noRivals := func(_, _ []string) error { return errors.New("other cores run") }
		_, err = client.Found(ctx, admin.FolderFor(r.Authority, r.scratch.disk), r.cores, patience, noRivals)
	}
	if err != nil && ctx.Err() == nil {
		r.say("the cluster was not founded: %v", err)
	}
}

func coreNames(s *scenario.Scenario) []string {
	var names []string
	for _, m := range s.Members()[:s.Regions.Cores()] {
		names = append(names, m.Name)
	}
	return names
}

// addresses returns the address of every node, by ID.
func (r *run) addresses() (addresses []string, release func(), err error) {
	nodes := len(r.members) - r.Scenario.Load.Clients
	if len(r.Hosts) == 0 {
		return loopback.Reserve(nodes, 0)
	}
	used := make([]int, len(r.Hosts))
	for _, host := range r.placed[:nodes] {
		used[host]++
		addresses = append(addresses, r.Hosts[host].Address(used[host]))
	}
	return addresses, func() {}, nil
}

// provision makes the credentials and disks of this machine's members.
func (r *run) provision(addresses []string) (err error) {
	if r.Authority == nil {
		if r.Authority, err = NewAuthority(r.Scenario); err != nil {
			return err
		}
	} else if !slices.Equal(r.Authority.CoreNames(), coreNames(r.Scenario)) {
		return errors.New("the authority was made for a scenario with another number of cores")
	}
	r.cores = addresses[:r.Authority.Cores()]
	for _, m := range r.members {
		if !r.owns(m.ID) {
			continue
		}
		credentials, err := r.Authority.Issue(identity.Request{Name: m.Name, Role: identity.Role(m.Kind)})
		if err == nil {
			err = os.WriteFile(r.scratch.credentials(m), credentials, 0o600)
		}
		if err == nil && m.Kind != scenario.Client {
			err = r.provisionNode(m, addresses[m.ID])
		}
		if err != nil {
			return fmt.Errorf("set up %s: %w", m.Name, err)
		}
	}
	return nil
}

func (r *run) provisionNode(m scenario.Member, address string) error {
	home := filepath.Join(r.scratch.disk, m.Name)
	spec := worker.Spec{
		Member: m, Seed: r.Scenario.Seed, Credentials: r.scratch.credentials(m),
		Listen: address, Advertise: address, Zone: r.Scenario.Zone(m),
		Cores: r.cores, Retain: r.Scenario.Retain, Snapshots: r.Scenario.Snapshots,
		Table: r.scratch.table(), Records: r.scratch.records, Echo: r.Scenario.Load.Dispatch, SpoolBytes: r.spoolBytes,
		Traced: check.SamplingFor(r.Scenario),
		Disk:   worker.Disk{Data: filepath.Join(home, "data"), Old: filepath.Join(home, "old"), Memory: filepath.Join(r.scratch.memory, m.Name)},
	}
	if len(r.Hosts) > 0 {
		_, port, _ := net.SplitHostPort(address)
		spec.Listen = ":" + port
	}
	if err := spec.Disk.Create(); err != nil {
		return err
	}
	if r.Scenario.Snapshots.Bytes() > 0 && int(m.ID) == len(r.cores) {
		credentials, err := r.Authority.Issue(identity.Request{Name: "publisher", Role: identity.Operator})
		spec.Operator = filepath.Join(home, "operator.pem")
		if err := errors.Join(err, os.WriteFile(spec.Operator, credentials, 0o600)); err != nil {
			return err
		}
	}
	if slices.Contains(r.Profile, m.Name) {
		spec.Profile = filepath.Join(r.Out, m.Name)
	}
	r.nodes = append(r.nodes, newNode(r, spec, filepath.Join(home, "log")))
	if m.Kind != scenario.Core {
		return nil
	}
	return store.Format(vfs.OS{}, spec.Disk.Data, store.Identity{Cluster: r.Authority.Cluster(), Core: record.Core(m.ID), Cores: len(r.cores)})
}
