package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/rigs/devcluster"
)

// siteClients keeps a process within 20,000 open files, even if each client has two connections to each of seven cores.
const siteClients = 1250

// site is a process with some of the clients, which share one name.
type site struct {
	process *exec.Cmd
	in      io.Writer
	out     *bufio.Scanner
}

// command is one that was acknowledged.
type command struct {
	rank, number, client, index uint64
	// due is when it was to be sent, from the start of the load, and wait is from then to its answer.
	due, wait time.Duration
}

// startSites returns once every client has dialed. The sites end with ctx.
func (r *rig) startSites(ctx context.Context, cores *cores) ([]*site, error) {
	sites := make([]*site, (r.Clients+siteClients-1)/siteClients)
	for place := range sites {
		name := fmt.Sprint("site-", place)
		output, err := exec.CommandContext(ctx, r.Program, "issue", "client", name, "--authority", cores.Dir).CombinedOutput()
		if err != nil {
			return nil, fmt.Errorf("issue: %w: %s", err, output)
		}
		sites[place], err = startSite(exec.CommandContext(ctx, r.Site,
			"--credentials="+devcluster.CredentialsFile(cores.Dir, name), "--cores="+strings.Join(cores.addresses(), ","),
			fmt.Sprint("--place=", place), fmt.Sprint("--sites=", len(sites)), fmt.Sprint("--clients=", r.Clients),
			fmt.Sprint("--rate=", r.Rate), fmt.Sprint("--duration=", r.Duration)))
		if err != nil {
			return nil, err
		}
	}
	for _, s := range sites {
		if !s.out.Scan() {
			return nil, errors.Join(errors.New("a site's clients did not all get in"), s.process.Wait())
		}
	}
	return sites, nil
}

func startSite(process *exec.Cmd) (*site, error) {
	process.Stderr = os.Stderr
	in, err := process.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := process.StdoutPipe()
	if err != nil {
		return nil, err
	}
	return &site{process, in, bufio.NewScanner(out)}, process.Start()
}

func (s *site) begin() { _, _ = fmt.Fprintln(s.in) } // finish tells of a site that has ended

// finish waits for the site's end. It fails unless all its commands were acknowledged.
func (s *site) finish() (commands []command, _ error) {
	for s.out.Scan() {
		var c command
		_, err := fmt.Sscan(s.out.Text(), &c.rank, &c.number, &c.client, &c.index, &c.due, &c.wait)
		if err != nil {
			return nil, err
		}
		commands = append(commands, c)
	}
	return commands, s.process.Wait()
}
