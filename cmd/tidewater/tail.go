package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/devcluster"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/subscribe"
)

type tailCommand struct {
	clusterFlags
	snapshotFlags
	Node  []string `help:"The receiver to read from: its name in --dir, or its host:port. Further ones take over if it fails. Default: the receivers in --dir, or else the cores." placeholder:"NAME"`
	From  uint64   `help:"The first index to print." default:"1"`
	Count *uint64  `help:"Exit after this many commands." placeholder:"N"`
	Name  string   `help:"Name the subscription in status and metrics. What has been printed counts as applied, and the receiver misses the name once tail has ended." placeholder:"NAME"`
	JSON  bool     `help:"Print index, epoch, client, seq, time and data (base64) as one JSON object a line."`
}

// errEnough ends a tail that is to write a snapshot and print no command.
var errEnough = errors.New("no command is wanted")

func stderrLogger() *slog.Logger { return slog.New(slog.NewTextHandler(os.Stderr, nil)) }

func (c *tailCommand) Run(ctx context.Context) error {
	if c.From == 0 {
		return errors.New("--from 0: indexes start at 1")
	}
	subscriber, err := c.subscriber()
	if err != nil {
		return err
	}
	defer func() { _ = subscriber.Close() }()
	left := uint64(1<<64 - 1)
	if c.Count != nil {
		left = *c.Count
	}
	if left == 0 && c.FromSnapshot == "" {
		return nil
	}
	format := appendPlain
	if c.JSON {
		format = new(jsonLines).append
	} else if term.IsTerminal(int(os.Stdout.Fd())) {
		format = appendForTerminal
	}
	out := bufio.NewWriterSize(os.Stdout, 256<<10)
	source := subscriber.Reader
	if c.Name != "" {
		source = source.Named(c.Name)
	}
	source = c.apply(source, func(s tidewater.Snapshot, file string) error {
		fmt.Fprintf(os.Stderr, "tidewater: wrote the snapshot at index %d to %s\n", s.Index, file)
		if c.JSON {
			fmt.Fprintf(out, `{"snapshot":{"index":%d,"epoch":%d,"size":%d,"sha256":"%x"}}`+"\n", s.Index, s.Epoch, s.Size, s.Hash)
		}
		if err := out.Flush(); err != nil || left > 0 {
			return err
		}
		return errEnough
	})
	for update, err := range source.SubscribeUpdates(ctx, tidewater.From(c.From)) {
		if errors.Is(err, errEnough) {
			return nil
		}
		if err == nil && left == 0 {
			err = fmt.Errorf("no snapshot includes index %d", c.From)
		}
		if err != nil {
			if ctx.Err() != nil && c.Count == nil {
				return nil // an interrupt is the usual end
			}
			return err
		}
		batch := update.Commands[:min(uint64(len(update.Commands)), left)]
		for _, command := range batch {
			_, _ = out.Write(append(format(out.AvailableBuffer(), command), '\n')) // Flush reports it
		}
		if left -= uint64(len(batch)); out.Flush() != nil || left == 0 {
			break
		}
	}
	return out.Flush()
}

func (c *tailCommand) subscriber() (*tidewater.Subscriber, error) {
	cluster, err := c.resolve(devcluster.Client)
	if err != nil {
		return nil, err
	}
	var nodes []string
	for _, name := range c.Node {
		address, err := cluster.address(name)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, address)
	}
	if len(nodes) == 0 {
		nodes = append(cluster.local.Addresses(identity.Receiver), cluster.cores...)
	}
	if len(nodes) == 0 {
		return nil, errors.New("give --node: a receiver's host:port")
	}
	return tidewater.NewSubscriber(tidewater.SubscriberConfig{
		Credentials: cluster.credentials, Addresses: nodes, Logger: stderrLogger(),
	})
}

// jsonLines formats commands as JSON. It keeps the last time's text, which a block's commands share.
type jsonLines struct {
	time  time.Time
	field []byte
}

func (j *jsonLines) append(b []byte, c tidewater.Command) []byte {
	b = strconv.AppendUint(append(b, `{"index":`...), c.Index, 10)
	b = strconv.AppendUint(append(b, `,"epoch":`...), c.Epoch, 10)
	b = strconv.AppendUint(append(b, `,"client":`...), c.Client, 10)
	b = strconv.AppendUint(append(b, `,"seq":`...), c.Seq, 10)
	if !c.Time.Equal(j.time) { // those without one come first
		j.time, j.field = c.Time, append(c.Time.AppendFormat([]byte(`,"time":"`), subscribe.TimeLayout), '"')
	}
	b = append(b, j.field...)
	b = base64.StdEncoding.AppendEncode(append(b, `,"data":"`...), c.Data)
	return append(b, `"}`...)
}

// appendPlain gives a pipe the command's own bytes, so that what submit read,
// tail prints. Only a line feed, which would forge a command, is written as \n.
func appendPlain(b []byte, c tidewater.Command) []byte {
	for data := c.Data; ; b = append(b, `\n`...) {
		line, rest, more := bytes.Cut(data, []byte{'\n'})
		if b, data = append(b, line...), rest; !more {
			return b
		}
	}
}

// appendForTerminal escapes all that a terminal would obey rather than show.
func appendForTerminal(b []byte, c tidewater.Command) []byte {
	for data := c.Data; len(data) > 0; {
		r, size := utf8.DecodeRune(data)
		if r == '\t' || (unicode.IsGraphic(r) && (r != utf8.RuneError || size > 1)) {
			b = append(b, data[:size]...)
		} else {
			quoted := strconv.QuoteToASCII(string(data[:size]))
			b = append(b, quoted[1:len(quoted)-1]...)
		}
		data = data[size:]
	}
	return b
}
