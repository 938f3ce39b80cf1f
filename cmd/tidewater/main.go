// Command tidewater runs a cluster's nodes, and holds the tools that go with them.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"reflect"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"tidewater.example/tidewater/internal/base/decimal"
	"tidewater.example/tidewater/internal/base/version"
)

// commandLine lists the commands. Each has a method Run(context.Context) error,
// whose context ends at the first SIGINT or SIGTERM.
type commandLine struct {
	Config  kong.ConfigFlag  `help:"A YAML file of flag names and values. The environment overrides it, and flags override both." placeholder:"FILE" env:"TIDEWATER_CONFIG"`
	Version kong.VersionFlag `help:"Print the version, and exit."`

	// Try it.
	Demo demoCommand `cmd:"" help:"Run a small three-region cluster, break it, and check the promises."`
	Dev  devCommand  `cmd:"" help:"Run a whole cluster on this machine, until interrupted."`

	// Use it.
	Submit  submitCommand  `cmd:"" help:"Submit commands, and print their indexes."`
	Tail    tailCommand    `cmd:"" help:"Print the commands that a receiver delivers."`
	Get     getCommand     `cmd:"" help:"Print the latest command of a key, from a receiver with --latest."`
	List    listCommand    `cmd:"" help:"Print the latest command of every key with a prefix."`
	Index   indexCommand   `cmd:"" help:"Print an index that is at least that of every acknowledged command."`
	Await   awaitCommand   `cmd:"" help:"Wait until every depot has applied a command, or print those that have not."`
	Publish publishCommand `cmd:"" help:"Publish an application's state as a snapshot, from which new depots can start."`

	// Deploy it.
	Format      formatCommand      `cmd:"" help:"Make the log of one core of a new cluster."`
	Init        initCommand        `cmd:"" help:"Make a new cluster's authority, and credentials for its cores and an operator."`
	Issue       issueCommand       `cmd:"" help:"Issue credentials, or replace them."`
	Credentials credentialsCommand `cmd:"" help:"On a holder's machine: make a key, install its certificate, or fetch a renewal."`
	Core        coreCommand        `cmd:"" help:"Run a core."`
	Receiver    receiverCommand    `cmd:"" help:"Run a receiver daemon."`

	// Operate it.
	Status    statusCommand    `cmd:"" help:"Show the cluster's state, what is wrong and what to do."`
	Page      pageCommand      `cmd:"" help:"Show the live page of the fleet, or of a node, in a browser on this machine."`
	Expect    expectCommand    `cmd:"" help:"Have the fleet's view miss receivers that have never run."`
	Retire    retireCommand    `cmd:"" help:"Stop missing receivers, or subscriptions, that have gone for good."`
	Cores     coresCommand     `cmd:"" help:"List, add, remove or move the cores of a running cluster."`
	Finalize  finalizeCommand  `cmd:"" help:"End a rolling upgrade: put the new format in force, for good."`
	Trim      trimCommand      `cmd:"" help:"Delete old commands from every core's log."`
	Snapshots snapshotsCommand `cmd:"" help:"List, withdraw, retire or name the applications' snapshots."`
	Archive   archiveCommand   `cmd:"" help:"Copy the stream to a folder or a bucket, once or continuously."`
	Archives  archivesCommand  `cmd:"" help:"List the registered archives, or let go of one."`
	Renew     renewCommand     `cmd:"" help:"Renew certificates across the fleet. No file is copied."`
	Revoke    revokeCommand    `cmd:"" help:"Revoke credentials across the fleet."`

	// Repair it.
	Verify  verifyCommand  `cmd:"" help:"Check every block in an archive, a backup, or the data folder of a stopped core."`
	Backup  backupCommand  `cmd:"" help:"Copy a core's log, also while it runs, and check the copy."`
	Export  exportCommand  `cmd:"" help:"Print the commands in an archive, a backup, or the data folder of a stopped core, as \"tail --json\" does."`
	Restore restoreCommand `cmd:"" help:"Make a core's log from a backup, for a new epoch."`
	Found   foundCommand   `cmd:"" help:"Begin the history that formatted or restored cores wait for, in place of any earlier one."`

	// Measure it.
	Lab   labCommand   `cmd:"" help:"Run a fleet under set links, load and faults."`
	Bench benchCommand `cmd:"" help:"Offer load to a running cluster, check what is delivered, and print the waits."`
}

// exitError ends the program with a status other than 1.
type exitError struct {
	error
	status int
}

func (e exitError) Unwrap() error { return e.error }

func main() { os.Exit(run()) }

func run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the program at once

	command, err := newParser(ctx, &commandLine{}).Parse(os.Args[1:])
	if err != nil {
		err = exitError{fmt.Errorf("%w (see tidewater --help)", err), 2}
	} else if err = runCommand(command); err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "tidewater:", err)
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.status
	}
	return 1
}

// runCommand sees to it that a node outlives the reader of its log, and that one which has
// failed exits, to be started again, even if nobody reads its last words.
func runCommand(command *kong.Context) error {
	const lastWords = 2 * time.Second
	if name := command.Command(); name != "core" && name != "receiver" {
		return command.Run()
	}
	signal.Ignore(syscall.SIGPIPE)
	err := command.Run()
	if err != nil {
		time.AfterFunc(lastWords, func() { os.Exit(1) })
	}
	return err
}

func newParser(ctx context.Context, line *commandLine) *kong.Kong {
	return kong.Must(line,
		kong.Name("tidewater"),
		kong.Description("One durable order of commands, delivered to a whole fleet."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Vars{"version": "tidewater " + version.String()},
		kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(decodeDuration)),
		kong.KindMapper(reflect.Bool, switchMapper{}),
		kong.KindMapper(reflect.String, onlyUTF8("")),
		kong.NamedMapper("path", onlyUTF8("path")),
		decimal.Flags(),
		kong.Configuration(readConfigFile),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
}
