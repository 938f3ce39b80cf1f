package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

type tailCommand struct {
	clusterFlags
	snapshotFlags
	spanFlags
	New    bool     `help:"Only commands that are committed from now on."`
	Node   []string `help:"The receiver to read from: its name in --dir, or its host:port. Further ones take over if it fails. Default: the receivers in --dir, or else the cores." placeholder:"NAME"`
	From   uint64   `help:"The first index to print." default:"1"`
	Epoch  uint64   `help:"The epoch of the command before --from, as --json printed it. With it, tail fails rather than go on in another history." placeholder:"N"`
	Proof  string   `help:"The proof of that command. It needs --epoch."`
	Count  *uint64  `help:"Exit after exactly this many commands, also within a group." placeholder:"N"`
	Key    []string `help:"Only commands whose key starts so. It may be repeated." sep:"none" placeholder:"PREFIX"`
	Name   string   `help:"Name the subscription in status and metrics. What has been printed counts as applied, and the receiver misses the name once tail has ended." placeholder:"NAME"`
	Worker *string  `help:"The worker's id, where a depot has several of one --name. A later tail with the same id ends this one." placeholder:"ID" noconfig:""`
	JSON   bool     `help:"Print index, epoch, client, seq, time, lease_time_us, group_end, sender, key, data (base64) and proof as one JSON object a line."`
}

// errEnough ends a tail that is to write a snapshot and print no command.
var errEnough = errors.New("no command is wanted")

func stderrLogger() *slog.Logger { return slog.New(slog.NewTextHandler(os.Stderr, nil)) }

func (c *tailCommand) Run(ctx context.Context) error {
	if c.From == 0 {
		return errors.New("--from 0: indexes start at 1")
	}
	if c.Proof != "" && c.Epoch == 0 {
		return errors.New("--proof needs the --epoch that came with it")
	}
	if err := c.checkSpan(); err != nil {
		return err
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
	if left == 0 && c.FromSnapshot == "" && c.SnapshotIfTrimmed == "" {
		return nil
	}
	format := appendPlain
	if c.JSON {
		format = new(jsonLines).append
	} else if term.IsTerminal(int(os.Stdout.Fd())) {
		format = appendForTerminal
	}
	out := bufio.NewWriterSize(os.Stdout, 256<<10)
	source := subscriber.Keys(c.Key...)
	if c.Name != "" {
		source = source.Named(c.Name)
	}
	if c.Worker != nil {
		source = source.Worker(*c.Worker)
	}
	source = c.apply(ctx, source, c.spanFlags, func(s tidewater.Snapshot, file string) error {
		fmt.Fprintf(os.Stderr, "tidewater: wrote the snapshot at index %d to %s\n", s.Index, file)
		if c.JSON {
			fmt.Fprintf(out, `{"snapshot":{"index":%d,"epoch":%d,"size":%d,"sha256":"%x","proof":%q}}`+"\n", s.Index, s.Epoch, s.Size, s.Hash, s.Proof)
		}
		if err := out.Flush(); err != nil || left > 0 {
			return err
		}
		return errEnough
	})
	var subscription *subscribe.Subscription
	ctx = subscribe.OnOpened(ctx, func(s *subscribe.Subscription) { subscription = s })
	for batch, err := range c.batches(ctx, source, left) {
		if errors.Is(err, errEnough) {
			return nil
		}
		if err != nil {
			return c.failure(ctx, err)
		}
		count := min(uint64(len(batch)), left)
		for _, command := range batch[:count] {
			_, _ = out.Write(append(format(out.AvailableBuffer(), command), '\n')) // Flush reports it
		}
		if out.Flush() != nil {
			break
		}
		if left -= count; left == 0 {
			subscription.Applied(firstUnfinished(batch, int(count)))
			break
		}
	}
	return out.Flush()
}

// firstUnfinished returns the index up to which the first commands of a batch count as applied. A part of a group does not.
func firstUnfinished(batch []tidewater.Command, printed int) uint64 {
	last := batch[printed-1]
	if last.GroupEnd == 0 || printed == len(batch) || batch[printed].GroupEnd != last.GroupEnd {
		return max(last.Index, last.GroupEnd) + 1
	}
	return batch[slices.IndexFunc(batch, func(c tidewater.Command) bool { return c.GroupEnd == last.GroupEnd })].Index
}

// failure returns what comes of the error that has ended the subscription.
func (c *tailCommand) failure(ctx context.Context, err error) error {
	switch {
	case ctx.Err() != nil && !c.Until.IsZero():
		return errors.New("interrupted before the stream had passed --until, so commands may be missing")
	case ctx.Err() != nil && c.Count == nil:
		return nil // an interrupt is the usual end
	}
	return err
}

// batches subscribes. If only a snapshot is wanted, the first update, also of an idle stream, shows that there is none, or no need.
func (c *tailCommand) batches(ctx context.Context, source tidewater.Reader, wanted uint64) iter.Seq2[[]tidewater.Command, error] {
	from, err := c.start(ctx, source)
	switch {
	case err != nil:
		return func(yield func([]tidewater.Command, error) bool) { yield(nil, err) }
	case wanted > 0 && c.spanFlags == spanFlags{}:
		return source.SubscribeBatches(ctx, from)
	case wanted > 0:
		return c.within(source.SubscribeUpdates(subscribe.WithoutLeases(ctx), from))
	}
	none := errEnough
	if c.FromSnapshot != "" {
		none = fmt.Errorf("no snapshot includes index %d", c.From)
	}
	return func(yield func([]tidewater.Command, error) bool) {
		for _, err := range source.SubscribeUpdates(ctx, from) {
			if !yield(nil, cmp.Or(err, none)) {
				return
			}
		}
	}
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
		Credentials: cluster.credentials, Addresses: nodes, Cores: cluster.cores, Logger: stderrLogger(),
	})
}

// jsonLines formats commands as JSON. It keeps the text of the fields that a command mostly shares with the one before.
type jsonLines struct {
	shared              sharedFields
	beforeSeq, afterSeq []byte
}

type sharedFields struct {
	epoch, client, restores uint64
	time, leaseTime         time.Time
}

func (j *jsonLines) share(s sharedFields) {
	b := strconv.AppendUint(append(j.beforeSeq[:0], `,"epoch":`...), s.epoch, 10)
	b = strconv.AppendUint(append(b, `,"client":`...), s.client, 10)
	b = append(b, `,"seq":`...)
	j.shared.epoch, j.shared.client, j.beforeSeq = s.epoch, s.client, b
	if s == j.shared {
		return
	}
	b = j.afterSeq[:0]
	if !s.time.IsZero() {
		b = append(s.time.AppendFormat(append(b, `,"time":"`...), subscribe.TimeLayout), '"')
	}
	if !s.leaseTime.IsZero() {
		b = strconv.AppendInt(append(b, `,"lease_time_us":`...), s.leaseTime.UnixMicro(), 10)
	}
	if s.restores > 0 {
		b = strconv.AppendUint(append(b, `,"restores":`...), s.restores, 10)
	}
	j.shared, j.afterSeq = s, b
}

func (j *jsonLines) append(b []byte, c tidewater.Command) []byte {
	shared := sharedFields{c.Epoch, c.Client, c.Restores, c.Time, c.LeaseTime}
	if shared != j.shared || j.beforeSeq == nil {
		j.share(shared)
	}
	b = strconv.AppendUint(append(b, `{"index":`...), c.Index, 10)
	b = strconv.AppendUint(append(b, j.beforeSeq...), c.Seq, 10)
	b = append(b, j.afterSeq...)
	if c.GroupEnd != 0 {
		b = strconv.AppendUint(append(b, `,"group_end":`...), c.GroupEnd, 10)
	}
	if c.Sender != "" || len(c.Key) > 0 { // Commands of formats 1 to 4 have neither.
		b = appendJSONString(append(b, `,"sender":`...), c.Sender)
		b = appendJSONString(append(b, `,"key":`...), c.Key)
	}
	b = base64.StdEncoding.AppendEncode(append(b, `,"data":"`...), c.Data)
	if c.Proof != "" {
		b = append(append(b, `","proof":"`...), c.Proof...)
	}
	return append(b, `"}`...)
}

// appendJSONString leaves to encoding/json only text that may need escapes, since that is many times slower.
func appendJSONString[T string | []byte](b []byte, text T) []byte {
	for i := range len(text) {
		if c := text[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			quoted, _ := json.Marshal(string(text)) // never fails for a string
			return append(b, quoted...)
		}
	}
	return append(append(append(b, '"'), text...), '"')
}

// appendPlain gives a pipe the command's own bytes, so that what submit read, tail
// prints. Only a line feed, which would forge a command, calls for escapes.
func appendPlain(b []byte, c tidewater.Command) []byte {
	if bytes.IndexByte(c.Data, '\n') < 0 && !bytes.HasPrefix(c.Data, []byte(escaped)) {
		return append(b, c.Data...)
	}
	return appendEscaped(b, c.Data, func(r rune) bool { return r == '\n' })
}

// appendForTerminal escapes all that a terminal would obey or hide rather than show.
func appendForTerminal(b []byte, c tidewater.Command) []byte {
	unseen := func(r rune) bool { return r != '\t' && !unicode.IsPrint(r) || r == utf8.RuneError }
	if !bytes.ContainsFunc(c.Data, unseen) {
		return appendPlain(b, c)
	}
	return appendEscaped(b, c.Data, unseen)
}

// escaped starts a line that has escapes, as in the output of sha256sum. So no two commands
// share a line, and yet the backslashes of most, such as those in JSON, stay as they are.
const escaped = `\`

func appendEscaped(b, data []byte, special func(rune) bool) []byte {
	for b = append(b, escaped...); len(data) > 0; {
		r, size := utf8.DecodeRune(data)
		if r == '\\' || special(r) {
			quoted := strconv.QuoteToASCII(string(data[:size]))
			b = append(b, quoted[1:len(quoted)-1]...)
		} else {
			b = append(b, data[:size]...)
		}
		data = data[size:]
	}
	return b
}
