package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/stream"
)

// maxReportedFailures keeps a long pipeline's end from flooding a terminal.
const maxReportedFailures = 3

type submitCommand struct {
	clusterFlags
	Timeout time.Duration `help:"Give up after this long without any answer; 0 never does." default:"1m"`
	JSON    bool          `help:"Standard input is what \"tail --json\" printed: submit each line's data, under its key, and each group as a group."`
	Key     argument      `help:"The commands' key, of up to 255 bytes. With --json, that of the lines that have none." placeholder:"KEY"`
	groupFlags
	sessionFlags
	Commands []argument `arg:"" optional:"" sep:"none" help:"The commands. Default: each line of standard input."`
}

// submission is one run of the command. One goroutine sends, and another prints.
type submission struct {
	client  *submit.Client
	sent    atomic.Int64
	results chan numberedResult

	end, endInput context.CancelCauseFunc
}

type numberedResult struct {
	line uint64
	tidewater.Result
}

func (c *submitCommand) Run(ctx context.Context, line *kong.Context) error {
	if err := c.checkRepeats(line); err != nil {
		return err
	}
	cluster, err := c.resolve(devcluster.Client)
	if err != nil {
		return err
	}
	if len(cluster.cores) == 0 {
		return errors.New("give --cores")
	}
	if c.EndSession != nil {
		return c.endSession(ctx, cluster.credentials, cluster.cores)
	}
	commands, err := c.input(ctx, cluster.credentials)
	if err != nil {
		return err
	}
	var group *v1.SubmitGroupRequest
	if c.grouped() {
		if group, err = c.readGroup(ctx, commands); err != nil {
			return err
		}
	}
	config := submit.Config{Credentials: cluster.credentials, Cores: cluster.cores, StopAtRefusal: true}
	if err := c.configure(&config); err != nil {
		return err
	}
	client, err := submit.Start(config)
	if err != nil {
		return err
	}
	defer client.Close()
	if c.Session != nil {
		if err := c.openSession(ctx, client); err != nil {
			return err
		}
	}
	if group != nil {
		return c.submitGroup(ctx, client, group)
	}
	if err := checkNoneRejected(client); err != nil {
		return err
	}
	return c.submitEach(ctx, client, commands)
}

// submitEach pipelines the commands, and prints their indexes.
func (c *submitCommand) submitEach(ctx context.Context, client *submit.Client, commands iter.Seq2[keyed, error]) error {
	s := &submission{client: client, results: make(chan numberedResult, tidewater.RetryWindow)}
	// Ending input stops the sending. Ending ctx ends the client as well, and so
	// gives every command its result.
	ctx, s.end = context.WithCancelCause(ctx)
	defer s.end(nil)
	input, endInput := context.WithCancelCause(ctx)
	s.endInput = endInput
	go func() {
		if err := client.Ready(ctx); errors.Is(err, tidewater.ErrDenied) {
			s.end(tidewater.ErrDenied)
		}
	}()
	go func() { endInput(s.send(input, commands)) }()
	go func() {
		<-input.Done()
		_ = client.Flush(ctx) // it fails only once ctx has ended
		client.Abandon(cmp.Or(context.Cause(ctx), submit.ErrClosed))
		close(s.results)
	}()
	err := s.print(c.Timeout)
	if ctx.Err() != nil {
		return errors.Join(client.Explain(context.Cause(ctx)), err)
	}
	if cause := context.Cause(input); !errors.Is(cause, errAllSent) {
		return errors.Join(cause, err)
	}
	return err
}

// input returns the commands to submit.
func (c *submitCommand) input(ctx context.Context, credentialsFile string) (iter.Seq2[keyed, error], error) {
	key := string(c.Key)
	if err := stream.CheckKey(key); err != nil {
		return nil, fmt.Errorf("--key: %w", err)
	}
	if c.JSON && len(c.Commands) > 0 {
		return nil, errors.New("--json reads standard input, and takes no commands as arguments")
	}
	if len(c.Commands) > 0 {
		return withKey(key, arguments(c.Commands)), nil
	}
	read := func(r io.Reader) iter.Seq2[keyed, error] {
		switch {
		case !c.JSON:
			return withKey(key, withoutBlankEnd(lines(r)))
		case c.grouped():
			return commandsOfJSON(r, key)
		default:
			return keepGroups(commandsOfJSON(r, key))
		}
	}
	if c.grouped() { // It is read whole anyway.
		return read(&pipedInput{ctx: ctx, Reader: os.Stdin}), nil
	}
	credentials, err := identity.Load(credentialsFile)
	if err != nil {
		return nil, err
	}
	return read(&pipedInput{ctx: ctx, Reader: os.Stdin}), checkWhole(ctx, os.Stdin, credentials.Self().Allowed, read)
}

var errAllSent = errors.New("all commands were sent")

// send returns why it stopped. It stops at a command that is refused at once, so
// that each line of output belongs to the same line of input.
func (s *submission) send(ctx context.Context, commands iter.Seq2[keyed, error]) error {
	var read, skipped uint64
	earlier, err := s.client.Earlier()
	if err != nil {
		return err
	}
	for command, err := range commands {
		read++
		switch line := read; {
		case err != nil:
		case earlier.Left():
			skipped++
			err = earlier.Skip(command.key, command.data)
		case command.group == nil:
			s.sent.Add(1)
			done := func(r tidewater.Result) { s.results <- numberedResult{line, r} }
			err = s.client.SendKeyed(ctx, command.key, command.data, done)
		case command.place == 0:
			err = s.sendGroup(ctx, line, command.group)
		case line == skipped+1:
			err = errors.New("the session has the first commands of its group without the rest; use another name")
		}
		if err != nil {
			return fmt.Errorf("command %d, and any after it: %w", read, err)
		}
	}
	return cmp.Or(earlier.End(), errAllSent)
}

// sendGroup gives a result to each of a group's lines.
func (s *submission) sendGroup(ctx context.Context, firstLine uint64, group *v1.SubmitGroupRequest) error {
	s.sent.Add(int64(len(group.Commands)))
	return s.client.SendGroup(ctx, group, func(r tidewater.Result) {
		for i := range uint64(len(group.Commands)) {
			s.results <- numberedResult{firstLine + i, tidewater.Result{Index: r.Index + i, Err: r.Err}}
		}
	})
}

// print prints results until there are no more. It stops the sending at the
// first failure, and ends the submission when no answer comes in time.
func (s *submission) print(timeout time.Duration) error {
	out := bufio.NewWriter(os.Stdout)
	var answered int64
	var failed failures
	watch := time.NewTicker(100 * time.Millisecond)
	defer watch.Stop()
	for seen, seenAt := answered, time.Now(); ; {
		select {
		case now := <-watch.C:
			if seen != answered || s.sent.Load() == answered || len(s.results) > 0 {
				seen, seenAt = answered, now
			} else if timeout > 0 && now.Sub(seenAt) >= timeout {
				s.end(fmt.Errorf("gave up after %v without an answer", timeout))
			}
		case r, ok := <-s.results:
			if !ok {
				return failed.report(os.Stderr, answered)
			}
			if answered++; r.Err == nil {
				_, _ = out.Write(append(strconv.AppendUint(out.AvailableBuffer(), r.Index, 10), '\n')) // Flush reports it
			} else {
				failed.add(r)
				s.endInput(errors.New("stopped at the first failure"))
			}
			if len(s.results) == 0 {
				if err := out.Flush(); err != nil {
					s.end(err)
				}
			}
		}
	}
}

// failures keeps those of the first lines. They need not come first: a client refuses at once what it has not sent.
type failures struct {
	count int64
	first []numberedResult
}

func (f *failures) add(r numberedResult) {
	f.count, f.first = f.count+1, append(f.first, r)
	slices.SortFunc(f.first, func(a, b numberedResult) int { return cmp.Compare(a.line, b.line) })
	f.first = f.first[:min(len(f.first), maxReportedFailures)]
}

func (f *failures) report(to io.Writer, answered int64) error {
	if f.count == 0 {
		return nil
	}
	for _, r := range f.first {
		fmt.Fprintf(to, "command %d: %v\n", r.line, r.Err)
	}
	return fmt.Errorf("%d of %d commands were refused or left unknown", f.count, answered)
}

// argument is a command or a key as it was given. A plain string must be UTF-8.
type argument string

func (a *argument) Decode(ctx *kong.DecodeContext) error {
	token, err := ctx.Scan.PopValue("text")
	*a = argument(fmt.Sprint(token.Value))
	return err
}

func arguments(list []argument) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for _, a := range list {
			if !yield([]byte(a), nil) {
				return
			}
		}
	}
}
