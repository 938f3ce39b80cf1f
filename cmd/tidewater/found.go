package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/admin"
)

const foundNext = "next      once all cores have been started, run this on the admin machine: tidewater found"

type foundCommand struct {
	ownerFlags
	Timeout time.Duration `help:"How long to wait for the cores." default:"1m" placeholder:"TIME"`
	Yes     bool          `help:"Do not ask before replacing a history that cores still run, or that silent ones could go on with."`
}

// Help is the long text of the command.
func (foundCommand) Help() string {
	return "Run it once all cores of a new or restored cluster have been started. It gives them the revocations, signs their history, and waits until they serve it. " +
		"That ends any earlier history of the cluster: its cores stop for good when they hear of it. " +
		"Give --cores the present address of every core, also of those that were added since the backup. It is safe to repeat."
}

func (c *foundCommand) Run(ctx context.Context) error {
	dir := cmp.Or(c.Dir, c.Authority)
	if dir == "" {
		return errors.New("give --authority")
	}
	cluster, client, err := c.adminClient()
	if err != nil {
		return err
	}
	if len(cluster.cores) == 0 {
		return errors.New("give --cores")
	}
	folder, err := openAuthorityOf(dir, client.Credentials.Cluster())
	if err != nil {
		return err
	}
	founded, err := client.Found(ctx, folder, cluster.cores, c.Timeout, func(serving, silent []string) error {
		return confirm(ctx, rivalsText(serving, silent), c.Yes)
	})
	if err != nil {
		return err
	}
	if epoch := founded.Epoch; founded.Signed {
		fmt.Printf("founded   epoch %d, whose own commands begin at index %d\n", epoch.Number, epoch.FirstIndex)
	} else {
		fmt.Println("note      no core waits for a signature, so none was made")
	}
	if len(founded.Ended) > 0 {
		fmt.Printf("replaced  the history of %s; stop each, and empty its data folder before it is a core again\n", strings.Join(founded.Ended, ", "))
	}
	if len(founded.Silent) > 0 {
		fmt.Printf("silent    %s; a core there with an earlier history stops when any node or client tells it of this one\n", strings.Join(founded.Silent, ", "))
	}
	if founded.Epoch.Parent == 0 {
		return nil
	}
	added, err := client.ExpectIssued(ctx, folder, cluster.cores, c.Timeout)
	if err != nil {
		return fmt.Errorf("the roster may lack receivers that joined after the backup, so run this again: %w", err)
	}
	if len(added) > 0 {
		fmt.Printf("expected  %s, which the restored roster did not; retire any that are not in service\n",
			strings.Join(added, ", "))
	}
	return nil
}

// rivalsText says what a new history means for the cores that run an earlier one, and for those that may.
func rivalsText(serving, silent []string) string {
	var lines []string
	if len(serving) > 0 {
		lines = append(lines, fmt.Sprintf("the cluster still runs, on %s. The new history stops those cores for good, "+
			"and lacks all that they have committed since its backup", strings.Join(serving, ", ")))
	}
	if len(silent) > 0 {
		lines = append(lines, fmt.Sprintf("nothing answers at %s. Cores there could be a majority of the earlier history, and go on "+
			"acknowledging commands, which would all be lost. Reconnect them, or make sure that they are stopped for good",
			strings.Join(silent, ", ")))
	}
	return strings.Join(lines, "\n")
}

func openAuthorityOf(dir, cluster string) (*admin.Folder, error) {
	folder, err := admin.OpenFolder(dir)
	if err == nil && folder.Cluster() != cluster {
		err = fmt.Errorf("%s is the authority of %s, and the credentials are of %s", dir, folder.Cluster(), cluster)
	}
	return folder, err
}
