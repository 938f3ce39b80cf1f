package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"reflect"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/xhit/go-str2duration/v2"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/revocation"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

// addresses is a flag's list of host:port, parted by commas or spaces.
type addresses []string

// Decode adds the addresses of one use of the flag.
func (a *addresses) Decode(ctx *kong.DecodeContext) error {
	var list string
	if err := ctx.Scan.PopValueInto("addresses", &list); err != nil {
		return err
	}
	for address := range strings.FieldsSeq(strings.ReplaceAll(list, ",", " ")) {
		address = strings.TrimSuffix(strings.TrimPrefix(address, "https://"), "/")
		*a = append(*a, address)
	}
	return transport.CheckAddresses(*a)
}

// decodeDuration reads any flag that is a duration, which may also count days and weeks.
func decodeDuration(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("duration", &text); err != nil {
		return err
	}
	d, err := parseDuration(text)
	target.SetInt(int64(d))
	return err
}

func parseDuration(text string) (time.Duration, error) {
	d, err := str2duration.ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("%q is not a duration such as 90s, 12h, 3d or 2w", text)
	}
	return d, nil
}

// clusterFlags say how a tool reaches a cluster.
type clusterFlags struct {
	Dir         string    `help:"The folder of a local cluster made by \"tidewater dev\". It stands for --credentials and --cores." type:"path" placeholder:"D" env:"TIDEWATER_DIR"`
	Credentials string    `help:"The credentials file." type:"path" placeholder:"FILE" env:"TIDEWATER_CREDENTIALS"`
	Cores       addresses `help:"The cores' addresses." placeholder:"HOST:PORT,..." env:"TIDEWATER_CORES"`
}

// AfterApply is called by the parser. Since --dir stands for --credentials and
// --cores, the stronger source wins between them as it does for one flag. Or else
// a shell that is set up for a real cluster would send a local one's commands there.
func (f *clusterFlags) AfterApply(line *kong.Context) error {
	dir, credentials, cores := sourceOf(line, "dir"), sourceOf(line, "credentials"), sourceOf(line, "cores")
	if credentials < dir {
		f.Credentials = ""
	}
	if cores < dir {
		f.Cores = nil
	}
	if dir < min(credentials, cores) {
		f.Dir = ""
	}
	return nil
}

// cluster is what clusterFlags come to.
type cluster struct {
	credentials string   // a file
	cores       []string // host:port
	// local lists every node of a cluster given by --dir, and is nil otherwise.
	local devcluster.Nodes
}

// resolve finds the cluster. With --dir, the credentials default to those that
// "tidewater dev" made for holder: devcluster.Client or devcluster.Operator.
// The list of cores may be empty, for a command that takes other addresses.
func (f clusterFlags) resolve(holder string) (cluster, error) {
	c := cluster{credentials: f.Credentials, cores: f.Cores}
	if f.Dir == "" {
		if c.credentials == "" {
			return c, errors.New("give --dir for a local cluster, or --credentials and addresses")
		}
		return c, nil
	}
	var err error
	if c.local, err = devcluster.Load(f.Dir); err != nil {
		return c, err
	}
	if c.credentials == "" {
		c.credentials = devcluster.CredentialsFile(f.Dir, holder)
	}
	if len(c.cores) == 0 {
		c.cores = c.local.Addresses(identity.Core)
	}
	return c, nil
}

// load returns the credentials to call some nodes with. They follow those nodes' revocations until the program ends.
func (c cluster) load(addresses []string) (*identity.Credentials, error) {
	credentials, err := identity.Load(c.credentials)
	if err == nil {
		revocation.Follow(context.Background(), credentials, nil, addresses)
	}
	return credentials, err
}

// address returns the host:port of a node given by its name in a local cluster,
// or by its address.
func (c cluster) address(node string) (string, error) {
	if _, _, err := net.SplitHostPort(node); err == nil {
		return node, nil
	}
	if c.local == nil {
		return "", fmt.Errorf("%q is not a host:port, and names work only with --dir", node)
	}
	found, err := c.local.Find(node)
	return found.Address(), err
}
