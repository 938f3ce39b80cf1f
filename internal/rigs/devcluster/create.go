package devcluster

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// The size of a new cluster, unless told otherwise.
const (
	defaultCores     = 7
	defaultReceivers = 3
)

func nodeName(role identity.Role, place int) string { return fmt.Sprintf("%s-%d", role, place+1) }

func dataDir(dir, name string) string { return filepath.Join(dir, "data", name) }

// openAuthority returns the authority of the cluster in dir, which it creates if
// there is none. Only then does it format logs: a core of an existing cluster
// whose folder is empty has lost its disk, and must recover from the others.
func openAuthority(dir string, cores int, format stream.Format) (*admin.Folder, error) {
	if !slices.ContainsFunc([]string{nodesFile(dir), filepath.Join(dir, "data")}, exists) {
		return create(dir, cmp.Or(cores, defaultCores), cmp.Or(format, stream.Latest))
	}
	authority, err := admin.OpenFolder(dir)
	if err == nil && cores != 0 && cores != authority.Cores() {
		return nil, fmt.Errorf("the cluster in %s has %d cores, which cannot be changed to %d", dir, authority.Cores(), cores)
	}
	return authority, err
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func create(dir string, cores int, format stream.Format) (*admin.Folder, error) {
	if cores < 1 || cores > record.MaxCores || cores%2 == 0 {
		return nil, fmt.Errorf("a cluster has 1, 3, 5 or 7 cores, not %d", cores)
	}
	var names []string
	for place := range cores {
		names = append(names, nodeName(identity.Core, place))
	}
	authority, err := admin.CreateFolder(dir, "dev", names)
	if err != nil {
		return nil, err
	}
	for place, name := range names {
		id := store.Identity{Cluster: authority.Cluster(), Core: record.Core(place), Cores: cores}
		if err := store.FormatIn(format, vfs.OS{}, dataDir(dir, name), id, 0); err != nil {
			return nil, fmt.Errorf("the cluster in %s is half made; delete it before the next try: %w", dir, err)
		}
	}
	return authority, nil
}

// issue gives a holder credentials, unless it has some that are still good. The one client
// of a local cluster stands for every application, so it may publish to every line.
func issue(authority *admin.Folder, name string, role identity.Role) error {
	request := identity.Request{Role: role}
	had, err := identity.Load(authority.CredentialsFile(name))
	good := err == nil && !had.Self().Expired()
	if role == identity.Client {
		request.Publish = []string{identity.AnyApplication, identity.Leases}
		good = good && had.Self().MayPublish(identity.Leases)
	}
	if good {
		return nil
	}
	return authority.Issue(request, []string{name}, true)
}
