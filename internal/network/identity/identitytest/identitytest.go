// Package identitytest makes a cluster's credentials for tests.
package identitytest

import (
	"fmt"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
)

// Cluster issues credentials, and fails its test on any error.
type Cluster struct {
	*identity.Authority
	t    testing.TB
	past record.Past
	rank uint64
}

// New returns a cluster whose cores are named core-1, core-2 and so on.
func New(t testing.TB, cores int) *Cluster {
	t.Helper()
	names := make([]string, cores)
	for i := range names {
		names[i] = fmt.Sprintf("core-%d", i+1)
	}
	a, err := identity.NewAuthority("test", names)
	return &Cluster{Authority: must(t, a, err), t: t}
}

// Core returns new credentials for the core at a place, from 0.
func (c *Cluster) Core(place int) *identity.Credentials {
	c.t.Helper()
	return c.Credentials(identity.Core, c.CoreNames()[place])
}

// Credentials returns new credentials.
func (c *Cluster) Credentials(role identity.Role, name string) *identity.Credentials {
	c.t.Helper()
	credentials, err := identity.Parse(c.PEM(role, name))
	return must(c.t, credentials, err)
}

// PEM returns the contents of a new credentials file. A client's may publish to every line.
func (c *Cluster) PEM(role identity.Role, name string) []byte {
	c.t.Helper()
	request := identity.Request{Name: name, Role: role}
	if role == identity.Client {
		request.Publish = []string{identity.AnyApplication, identity.Leases}
	}
	file, err := c.Issue(request)
	return must(c.t, file, err)
}

// File writes a new credentials file and returns its path.
func (c *Cluster) File(role identity.Role, name string) string {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), name+".pem")
	return must(c.t, path, vfs.WriteFile(path, c.PEM(role, name)))
}

// Bootstrap returns the signed bootstrap record for some cores, as "tidewater found" would. Only one goroutine at a time may call it.
func (c *Cluster) Bootstrap(offers ...record.Offer) (record.Bootstrap, error) {
	next, err := c.past.Next(offers, c.rank)
	if err != nil || next.Manifest.Signature != "" {
		return next, err
	}
	c.past, c.rank = c.past.With(next), next.Manifest.Rank
	next.Manifest, err = c.SignManifest(next.Manifest)
	return next, err
}

func must[T any](t testing.TB, v T, err error) T {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	return v
}
