package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"
	"unicode"

	"golang.org/x/term"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

// viewFlags say how to read the latest commands.
type viewFlags struct {
	clusterFlags
	Node    []string      `help:"A receiver that runs with --latest: its name in --dir, or its host:port. Further ones take over if it fails. Default: the receivers in --dir." placeholder:"NAME"`
	Local   bool          `help:"Answer from what the receiver has, which may be behind. This works while it is cut off." noconfig:""`
	Timeout time.Duration `help:"How long to wait for an answer." default:"5s" noconfig:""`
}

func (f viewFlags) view() (*tidewater.View, error) {
	if f.Timeout <= 0 {
		return nil, errors.New("--timeout must be more than zero")
	}
	cluster, err := f.resolve(devcluster.Client)
	if err != nil {
		return nil, err
	}
	var nodes []string
	for _, name := range f.Node {
		address, err := cluster.address(name)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, address)
	}
	if len(nodes) == 0 {
		nodes = cluster.local.Addresses(identity.Receiver)
	}
	if len(nodes) == 0 {
		return nil, errors.New("give --node: the host:port of a receiver that runs with --latest")
	}
	view, err := tidewater.NewView(tidewater.ViewConfig{Credentials: cluster.credentials, Addresses: nodes, Cores: cluster.cores})
	if err == nil && f.Local {
		view = view.Local()
	}
	return view, err
}

// dataFormat returns how tail prints a command's data.
func dataFormat() func([]byte, tidewater.Command) []byte {
	if term.IsTerminal(int(os.Stdout.Fd())) {
		return appendForTerminal
	}
	return appendPlain
}

// appendPosition ends a JSON object.
func appendPosition(b []byte, at tidewater.Position) []byte {
	return append(appendJSONString(append(b, `"position":`...), at.String()), "}\n"...)
}

type getCommand struct {
	viewFlags
	Key  string `arg:"" help:"The key. If it has no command, the exit status is 3."`
	JSON bool   `help:"Print what \"tail --json\" does, and the position at which that holds, for \"submit --unchanged-since\"."`
}

func (c *getCommand) Run(ctx context.Context) error {
	view, err := c.view()
	if err != nil {
		return err
	}
	defer view.Close()
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	commands, at, err := view.Get(ctx, c.Key)
	if err != nil {
		return err
	}
	command, found := commands[c.Key]
	var line []byte
	switch {
	case c.JSON && found:
		line = new(jsonLines).append(nil, command)
		line = appendPosition(append(line[:len(line)-1], ','), at)
	case c.JSON:
		line = appendPosition([]byte("{"), at)
	case found:
		line = append(dataFormat()(nil, command), '\n')
	}
	if _, err := os.Stdout.Write(line); err != nil || found {
		return err
	}
	return exitError{fmt.Errorf("the key %q has no command", c.Key), 3}
}

type listCommand struct {
	viewFlags
	Prefix string `arg:"" help:"What the keys start with. It must start with a prefix of the receiver's --latest."`
	JSON   bool   `help:"Print what \"tail --json\" does, and then a last line with the position from which to go on. Otherwise a line has a key, a tab and the data."`
}

func (c *listCommand) Run(ctx context.Context) error {
	view, err := c.view()
	if err != nil {
		return err
	}
	defer view.Close()
	// The time is for each page, and does not run while the output is being written.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := time.AfterFunc(c.Timeout, cancel)
	format := new(jsonLines).append
	if data := dataFormat(); !c.JSON {
		format = func(b []byte, c tidewater.Command) []byte { return data(append(appendKey(b, c.Key), '\t'), c) }
	}
	out := bufio.NewWriterSize(os.Stdout, 256<<10)
	at, err := view.List(ctx, c.Prefix, func(command tidewater.Command) error {
		patience.Stop()
		defer patience.Reset(c.Timeout)
		_, err := out.Write(append(format(out.AvailableBuffer(), command), '\n'))
		return err
	})
	if err == nil && c.JSON {
		_, err = out.Write(appendPosition([]byte("{"), at))
	}
	return cmp.Or(err, out.Flush())
}

// appendKey escapes a key as tail does data for a terminal, and also if it has a tab.
func appendKey(b, key []byte) []byte {
	unseen := func(r rune) bool { return !unicode.IsPrint(r) }
	if bytes.ContainsFunc(key, unseen) || bytes.HasPrefix(key, []byte(escaped)) {
		return appendEscaped(b, key, unseen)
	}
	return append(b, key...)
}
