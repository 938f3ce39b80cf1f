package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/lab"
	"tidewater.example/tidewater/internal/rigs/lab/hosts"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/lab/worker"
)

type labCommand struct {
	Run       labRunCommand       `cmd:"" help:"Run a scenario and check the promises. Exits 0 if all held, 1 if one was broken, 2 if it could not run."`
	Authority labAuthorityCommand `cmd:"" help:"Make the file that the machines of one run share."`
	Merge     labMergeCommand     `cmd:"" help:"Check the records of a run on several machines. Exits like run."`
	Node      labNodeCommand      `cmd:"" hidden:""`
}

type labRunCommand struct {
	File     string        `arg:"" help:"The scenario." type:"path"`
	Out      string        `help:"The folder for result.json, report.html and the records." required:"" type:"path" placeholder:"DIR"`
	Data     string        `help:"Where the nodes keep their disks during the run. Default: in --out." type:"path" placeholder:"DIR"`
	Control  bool          `help:"Run fixed trees with no protocol in place of the product, to measure the machines."`
	Unshaped bool          `help:"Leave delay, loss and caps to the real network."`
	Drain    time.Duration `help:"Give up this long after the load ends, if that is sooner than the 2 minutes allowed." placeholder:"TIME"`
	KeepLogs bool          `help:"Keep every node's log in --out."`
	Profile  []string      `help:"Write CPU and heap profiles of these nodes to --out." placeholder:"core-1,receiver-7"`

	Hosts     []string `help:"All machines of the run, each NAME[:PORT][+REGION][+core|receiver|client]." group:"Several machines" and:"hosts" placeholder:"HOST,..."`
	Place     int      `help:"This machine's place in --hosts, from 0." group:"Several machines"`
	Start     string   `help:"When the warm-up begins, by the first machine's clock, such as 2027-01-05T14:30:00Z." group:"Several machines" and:"hosts" placeholder:"TIME"`
	Authority string   `help:"The file from \"lab authority\"." group:"Several machines" and:"hosts" type:"path" placeholder:"FILE"`
}

func (c *labRunCommand) Run(ctx context.Context) error {
	cfg, err := c.config()
	if err != nil {
		return couldNotRun(err)
	}
	if err := runLab(ctx, cfg); err != nil || len(cfg.Hosts) > 1 {
		return err
	}
	fmt.Println("The result and the report are in", c.Out)
	return nil
}

func (c *labRunCommand) config() (cfg lab.Config, err error) {
	cfg = lab.Config{Out: c.Out, Data: c.Data, Unshaped: c.Unshaped, Drain: c.Drain, KeepLogs: c.KeepLogs, Profile: c.Profile, Place: c.Place}
	cfg.Control = c.Control
	if cfg.Scenario, err = scenario.Read(c.File); err != nil {
		return cfg, err
	}
	if cfg.Hosts, err = hosts.Parse(cfg.Scenario, strings.Fields(strings.Join(c.Hosts, " "))); err != nil {
		return cfg, err
	}
	if c.Place < 0 || c.Place >= max(len(cfg.Hosts), 1) {
		return cfg, fmt.Errorf("--place counts from 0, and --hosts lists %d machines", len(cfg.Hosts))
	}
	if len(cfg.Hosts) == 0 {
		return cfg, nil
	}
	if cfg.Start, err = time.Parse(time.RFC3339, c.Start); err != nil {
		return cfg, fmt.Errorf("--start must be a time such as 2027-01-05T14:30:00Z, not %q", c.Start)
	}
	cfg.Authority, err = identity.LoadAuthority(c.Authority)
	return cfg, err
}

// runLab runs this machine's share, and judges it if there is no other.
func runLab(ctx context.Context, cfg lab.Config) error {
	self, err := os.Executable()
	if err != nil {
		return couldNotRun(err)
	}
	cfg.Worker, cfg.Progress = []string{self, "lab", "node"}, os.Stdout
	records, err := lab.Run(ctx, cfg)
	if err != nil {
		return couldNotRun(err)
	}
	if len(cfg.Hosts) > 1 {
		fmt.Println("Gather every machine's --out, and give them to \"tidewater lab merge\".")
		return nil
	}
	return judge(cfg.Scenario, cfg.Out, records)
}

func judge(s *scenario.Scenario, out string, records ...string) error {
	result, err := lab.Merge(s, out, records...)
	if err != nil {
		return couldNotRun(err)
	}
	if lab.Summarize(os.Stdout, result); len(result.Violations) > 0 {
		return errors.New("a promise was broken")
	}
	return nil
}

func couldNotRun(err error) error { return exitError{err, 2} }

type labAuthorityCommand struct {
	File string `arg:"" help:"The scenario." type:"path"`
	Out  string `help:"The file to write. Whoever has it can join the run." required:"" type:"path" placeholder:"FILE"`
}

func (c *labAuthorityCommand) Run() error {
	s, err := scenario.Read(c.File)
	if err != nil {
		return err
	}
	authority, err := lab.NewAuthority(s)
	if err != nil {
		return err
	}
	text, err := authority.Marshal()
	if err != nil {
		return err
	}
	return vfs.WriteFile(c.Out, text)
}

type labMergeCommand struct {
	File    string   `arg:"" help:"The scenario." type:"path"`
	Folders []string `arg:"" help:"Each machine's --out, or a folder above them." type:"path"`
	Out     string   `help:"The folder for result.json and report.html." required:"" type:"path" placeholder:"DIR"`
}

func (c *labMergeCommand) Run() error {
	s, err := scenario.Read(c.File)
	if err != nil {
		return couldNotRun(err)
	}
	records, err := lab.Records(c.Folders...)
	if err != nil {
		return couldNotRun(err)
	}
	return judge(s, c.Out, records...)
}

// labNodeCommand is a node of a run, which the runner starts.
type labNodeCommand struct{}

func (labNodeCommand) Run(ctx context.Context) error {
	return worker.Main(context.WithoutCancel(ctx), os.Stdin, os.Stdout, os.Stderr)
}
