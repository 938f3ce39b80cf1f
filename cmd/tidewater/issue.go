package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/network/identity"
)

const maxIssuedAtOnce = 100_000

type issueCommand struct {
	authorityFlag
	requestFlag
	Role  identity.Role `arg:"" help:"One of: ${enum}." enum:"receiver,client,reader,operator,monitor,core"`
	Names nameList      `arg:"" name:"name" help:"The holders' names."`
	Count int           `help:"Issue so many, numbered: depot with 2500 gives depot-0001 to depot-2500. Revoked names are left out, and without --renew those that have credentials." placeholder:"N"`
	Valid time.Duration `help:"How long the credentials last." default:"365d"`
	Host  []string      `help:"A further host name or IP address for a node's certificate, for curl and browsers."`
	Zone  *string       `help:"The place where a node is, such as its region. Default: none, or in a renewal the one before; --zone= takes it away." placeholder:"NAME" noconfig:""`
	Renew bool          `help:"Replace credentials that the folder holds by those of a new key, and keep their host names and zone. The old ones stay valid until they end or are revoked. Taking a right away revokes them."`
	Cores addresses     `help:"The cores' addresses. They are asked only which machine runs a core for which a spare was prepared." placeholder:"HOST:PORT,..." env:"TIDEWATER_CORES"`

	Publish   []string `help:"The applications whose snapshots a client may publish; \"leases\" for a lease service. Default: none, or in a renewal those that were named before." placeholder:"APPLICATION" xor:"publish"`
	NoPublish bool     `help:"In a renewal, take the right to publish away." xor:"publish"`

	Allow    []string `help:"Let a client submit only under keys that start so. It may be repeated. Default: any key, or in a renewal those that were allowed before." sep:"none" placeholder:"PREFIX" xor:"allow"`
	AllowAll bool     `help:"In a renewal, take the limit on keys away." xor:"allow"`
}

// rights returns identity.Request.Publish, which is nil if a renewal is to keep them.
func (c *issueCommand) rights() ([]string, error) {
	if c.NoPublish {
		return []string{}, nil
	}
	if slices.Contains(c.Publish, "") || slices.Contains(c.Publish, identity.AnyApplication) {
		return nil, errors.New("--publish takes the name of each application")
	}
	return c.Publish, nil
}

func (c *issueCommand) Run(ctx context.Context) error {
	if err := checkCount(c.Count, c.Names); err != nil {
		return err
	}
	if c.Valid <= 0 {
		return errors.New("--valid must be more than zero")
	}
	rights, err := c.rights()
	if err != nil {
		return err
	}
	folder, err := admin.OpenFolder(c.Authority)
	if err == nil {
		err = folder.UseRequests(c.Request)
	}
	if err != nil {
		return err
	}
	names, err := folder.Spelled(numbered(c.Names, c.Count))
	if err != nil {
		return err
	}
	revoked, err := folder.Revoked(names)
	if err != nil {
		return err
	}
	names, err = c.leaveOut(names, revoked, folder)
	if err != nil {
		return err
	}
	replaces := slices.ContainsFunc(names, folder.Has)
	// Only the latest key is renewed, so one that is made here by mistake would let the holder's own expire.
	own := slices.IndexFunc(names, folder.KeepsOwnKey)
	if c.Renew && len(c.Request) == 0 && own >= 0 {
		return fmt.Errorf("%s keeps a key of its own; give a new --request, or for more time run tidewater renew; "+
			"to have the authority make a key, delete %s and issue it anew", names[own], folder.CredentialsFile(names[own]))
	}
	var lapsing []string
	if c.Role == identity.Client && rights == nil {
		lapsing = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !folder.RightLapses(name) })
	}
	request := identity.Request{Role: c.Role, Hosts: c.Host, Zone: c.Zone, Publish: rights, Validity: c.Valid}
	request.Allow = c.Allow
	if c.AllowAll {
		request.Allow = []string{}
	}
	if err := c.issue(ctx, folder, request, names); err != nil {
		return err
	}
	if replaces {
		fmt.Fprintln(os.Stderr, "Give each holder its new file: tidewater renew no longer extends the earlier one.")
	}
	for _, name := range lapsing {
		fmt.Fprintf(os.Stderr, "%s could publish snapshots, and with its new file cannot; "+
			"if it must, run: tidewater issue --renew client %[1]s --publish APPLICATION\n", name)
	}
	for _, name := range names {
		if fmt.Println(folder.CredentialsFile(name)); revoked[name] {
			fmt.Fprintf(os.Stderr, "%s was revoked, and its new file works\n", name)
		}
	}
	return nil
}

// issue also revokes the earlier files of the names that lose a right, since rights are in the file.
func (c *issueCommand) issue(ctx context.Context, folder *admin.Folder, request identity.Request, names []string) error {
	if err := c.findMachines(ctx, folder, names); err != nil {
		return err
	}
	if c.Role == identity.Client && !c.Renew && request.Publish == nil {
		request.Publish = []string{} // Only a renewal keeps that right.
	}
	narrowed := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		narrows, known := folder.Narrows(request, name)
		if !known && c.Renew && !c.Role.IsNode() {
			fmt.Fprintf(os.Stderr, "The folder has no record of %s, so only the flags decide its rights. "+
				"If %[1]s has an earlier file with more rights, run: tidewater revoke --keep-latest %[1]s\n", name)
		}
		return !narrows
	})
	for _, name := range narrowed {
		if !c.Renew && !folder.Has(name) && folder.LastRole(name) != c.Role {
			return fmt.Errorf("%s has the role %s; choose another name, or add --renew, which revokes its earlier file", name, folder.LastRole(name))
		}
	}
	revoked, err := folder.IssueAndNarrow(request, names, c.Renew, narrowed)
	if len(revoked) > 0 {
		fmt.Fprintf(os.Stderr, "The earlier files of %s may have more rights, and are revoked. Install the new ones now, and then "+
			"run tidewater revoke with no name, which tells the cluster.\n", strings.Join(revoked, " "))
	}
	return err
}

// findMachines has the new key of a core made for the machine that runs it.
func (c *issueCommand) findMachines(ctx context.Context, folder *admin.Folder, names []string) error {
	if c.Role != identity.Core || !c.Renew {
		return nil
	}
	for _, name := range names {
		if err := identity.CheckName(name); err != nil {
			return err
		}
		changed, err := folder.FindMachine(ctx, name, c.Cores)
		if err != nil {
			return err
		}
		if changed {
			fmt.Fprintf(os.Stderr, "The file of %s was that of a machine that does not run it. The new one is for the machine that does.\n", name)
		}
	}
	return nil
}

// leaveOut returns those of the numbered names that are to be issued.
func (c *issueCommand) leaveOut(names []string, revoked map[string]bool, folder *admin.Folder) ([]string, error) {
	if c.Count == 0 { // Only an operator who spells a name out lets its holder back in.
		return names, nil
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		if revoked[name] {
			fmt.Fprintf(os.Stderr, "%s is revoked, and was left out; "+
				"to let it back in, run: tidewater issue --renew %s %[1]s\n", name, c.Role)
		}
		return revoked[name]
	})
	if c.Renew {
		return names, nil
	}
	names = slices.DeleteFunc(names, folder.Has) // A fleet grows by a larger count.
	if len(names) == 0 {
		return nil, errors.New("none of those names is new; for more time run tidewater renew, and for new keys add --renew")
	}
	return names, nil
}

func checkCount(count int, stems []string) error {
	if count < 0 || count > maxIssuedAtOnce/len(stems) {
		return fmt.Errorf("--count must come to between 1 and %d names", maxIssuedAtOnce)
	}
	return nil
}

// numbered returns count names for each stem, or the stems if count is zero. The
// width is fixed, so that a later and larger batch has the same names.
func numbered(stems []string, count int) (names []string) {
	if count == 0 {
		return stems
	}
	for _, stem := range stems {
		for i := range count {
			names = append(names, fmt.Sprintf("%s-%04d", stem, i+1))
		}
	}
	return names
}
