package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/network/identity"
)

type coresCommand struct {
	List    listCoresCommand   `cmd:"" default:"withargs" help:"List the cores, with their roles."`
	Add     addCoreCommand     `cmd:"" help:"Add a core, and issue its credentials. It votes once it runs and has caught up."`
	Remove  removeCoreCommand  `cmd:"" help:"Remove a core, running or not, and revoke its credentials."`
	Move    moveCoreCommand    `cmd:"" help:"Give a stopped core another address."`
	Replace replaceCoreCommand `cmd:"" help:"Issue the credentials of a spare for a core, at any address. Once it runs, they revoke the former machine's. It needs no running core, so it also ends a blackout."`

	DeclareLost declareLostCommand `cmd:"" help:"End a blackout that waits for a core which cannot return. It revokes that machine, and gives up its disk."`
}

func (f clusterFlags) changer(ctx context.Context) (*admin.Changer, *identity.Credentials, error) {
	cluster, client, err := f.adminClient()
	if err != nil {
		return nil, nil, err
	}
	if len(cluster.cores) == 0 {
		return nil, nil, errors.New("give --cores")
	}
	changer, err := client.NewChanger(ctx, cluster.cores)
	return changer, client.Credentials, err
}

// ownerFlags are for a change that also issues or revokes.
type ownerFlags struct {
	Authority string `help:"The folder of the cluster's authority. A local cluster is its own." type:"path" placeholder:"DIR" env:"TIDEWATER_AUTHORITY"`
	clusterFlags
}

// open also returns a name as the authority's folder spells it.
func (f ownerFlags) open(ctx context.Context, name string) (*admin.Changer, *admin.Folder, string, error) {
	folder, names, err := f.folder([]string{name})
	if err != nil {
		return nil, nil, "", err
	}
	changer, credentials, err := f.changer(ctx)
	if err == nil {
		err = f.checkOwner(folder, credentials)
	}
	return changer, folder, names[0], err
}

// folder also returns some names as it spells them.
func (f ownerFlags) folder(names []string) (*admin.Folder, []string, error) {
	dir := cmp.Or(f.Dir, f.Authority)
	if dir == "" {
		return nil, nil, errors.New("give --authority")
	}
	folder, err := admin.OpenFolder(dir)
	if err != nil {
		return nil, nil, err
	}
	names, err = folder.Spelled(names)
	return folder, names, err
}

func (f ownerFlags) checkOwner(folder *admin.Folder, credentials *identity.Credentials) error {
	if credentials.Cluster() == folder.Cluster() {
		return nil
	}
	return fmt.Errorf("%s is the authority of %s, and the credentials are of %s", cmp.Or(f.Dir, f.Authority), folder.Cluster(), credentials.Cluster())
}

// address is an argument that is one host:port.
type address struct {
	Address addresses `arg:"" name:"address" help:"Where the other nodes and clients reach it, as HOST:PORT."`
}

// Validate is called by the parser.
func (a address) Validate() error {
	if len(a.Address) > 1 {
		return errors.New("a core has one address")
	}
	return nil
}

func printSeats(changer *admin.Changer) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CORE\tADDRESS\tROLE")
	for _, seat := range changer.Seats() {
		role := seat.GetRole()
		if seat.GetLeaving() {
			role += ", leaving"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", admin.Plain(seat.GetName()), admin.Plain(cmp.Or(seat.GetAddress(), "as configured")), admin.Plain(role))
	}
	return table.Flush()
}

type listCoresCommand struct{ clusterFlags }

func (c *listCoresCommand) Run(ctx context.Context) error {
	changer, _, err := c.changer(ctx)
	if err != nil {
		return err
	}
	return printSeats(changer)
}

// certificateFlags are for a command that issues a core's credentials.
type certificateFlags struct {
	requestFlag
	Valid time.Duration `help:"How long its credentials last." default:"365d"`
	Host  []string      `help:"A further host name or IP address for its certificate, for curl and browsers."`
	Zone  *string       `help:"The place where it is, such as its region. A spare keeps that of its core by default." placeholder:"NAME" noconfig:""`
}

func (f certificateFlags) check() error {
	if f.Valid <= 0 {
		return errors.New("--valid must be more than zero")
	}
	return nil
}

func (f certificateFlags) request(name string) identity.Request {
	return identity.Request{Name: name, Hosts: f.Host, Zone: f.Zone, Validity: f.Valid}
}

type addCoreCommand struct {
	ownerFlags
	Name string `arg:"" help:"The new core's name."`
	address
	certificateFlags
}

func (c *addCoreCommand) Run(ctx context.Context) error {
	if err := c.check(); err != nil {
		return err
	}
	changer, folder, name, err := c.open(ctx, c.Name)
	if err == nil {
		err = folder.UseRequests(c.Request)
	}
	if err == nil {
		err = changer.Add(ctx, folder, c.request(name), c.Address[0])
	}
	if err != nil {
		return err
	}
	fmt.Printf("added %s; start it at %s with an empty data folder and %s\n", name, c.Address[0], folder.CredentialsFile(name))
	return nil
}

type removeCoreCommand struct {
	ownerFlags
	Name             string `arg:"" help:"The core's name."`
	ShortenRetention bool   `help:"Go on even if no other core's retention keeps as much. The commands that only this core kept are then deleted." noconfig:""`
}

func (c *removeCoreCommand) Run(ctx context.Context) error {
	changer, folder, name, err := c.open(ctx, c.Name)
	if err == nil {
		err = changer.Remove(ctx, folder, name, c.ShortenRetention)
	}
	if err != nil {
		return err
	}
	fmt.Printf("removed %s and revoked its credentials; stop it if it still runs\n", name)
	return printSeats(changer)
}

type moveCoreCommand struct {
	clusterFlags
	Name string `arg:"" help:"The core's name."`
	address
}

func (c *moveCoreCommand) Run(ctx context.Context) error {
	changer, _, err := c.changer(ctx)
	if err == nil {
		err = changer.Move(ctx, c.Name, c.Address[0])
	}
	if err != nil {
		return err
	}
	folder := "its data folder or an empty one"
	if len(changer.Seats()) == 1 {
		folder = "its data folder, which has the only log. Give the new address to each receiver that is not connected now"
	}
	fmt.Printf("moved %s; start it at %s with its credentials, and with %s\n", c.Name, c.Address[0], folder)
	return nil
}

type replaceCoreCommand struct {
	authorityFlag
	Name string `arg:"" help:"The name of the core whose machine is lost or out of reach."`
	address
	certificateFlags
}

func (c *replaceCoreCommand) Run(context.Context) error {
	if err := c.check(); err != nil {
		return err
	}
	folder, err := admin.OpenFolder(c.Authority)
	if err == nil {
		err = folder.UseRequests(c.Request)
	}
	if err != nil {
		return err
	}
	names, err := folder.Spelled([]string{c.Name})
	if err != nil {
		return err
	}
	name := names[0]
	if err := folder.Replace(c.request(name), c.Address[0]); err != nil {
		return err
	}
	fmt.Printf("start the spare for %s at %s with an empty data folder and %s. Every core that hears of it shuts the former machine out.\n"+
		"A spare counts as a lost disk until it votes, so replace fewer than half of the cores at once.\n",
		name, c.Address[0], folder.CredentialsFile(name))
	return nil
}

type declareLostCommand struct {
	ownerFlags
	Names []string `arg:"" name:"name" help:"The cores that cannot return."`
	Yes   bool     `help:"Do not ask." noconfig:""`
}

func (c *declareLostCommand) Run(ctx context.Context) error {
	folder, names, err := c.folder(c.Names)
	if err != nil {
		return err
	}
	cluster, client, err := c.adminClient()
	if err != nil {
		return err
	}
	if len(cluster.cores) == 0 {
		return errors.New("give --cores")
	}
	if err := c.checkOwner(folder, client.Credentials); err != nil {
		return err
	}
	err = client.DeclareLost(ctx, folder, cluster.cores, names, func(risk string) error { return confirm(ctx, risk, c.Yes) })
	if err != nil {
		return err
	}
	fmt.Printf("the cores go on without %s. Start a spare for each with 'tidewater cores replace', or remove it\n", strings.Join(names, ", "))
	return nil
}
