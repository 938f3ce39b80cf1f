package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"strconv"

	"github.com/alecthomas/kong"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/submit"
)

// rejectedStatus is the exit status after a condition has failed.
const rejectedStatus = 3

type groupFlags struct {
	Together       bool       `help:"Commit all commands under consecutive indexes, or none: up to 128, of 1 MiB in all."`
	UnchangedSince *string    `help:"As --together, and only if no command since this position has one of their keys. Otherwise exit 3. \"get --json\" prints a position." placeholder:"POSITION"`
	Check          []argument `help:"A further key that must be unchanged: one exact key, not a prefix or a list. It may be repeated." placeholder:"KEY" sep:"none"`
}

func (f *groupFlags) grouped() bool { return f.Together || f.UnchangedSince != nil || len(f.Check) > 0 }

// checkRepeats refuses a second position or key. The parser keeps only the last, so a condition would cover less than was meant.
func (f *groupFlags) checkRepeats(line *kong.Context) error {
	given := map[string]int{}
	for _, p := range line.Path {
		if p.Flag != nil && !p.Resolved {
			given[p.Flag.Name]++
		}
	}
	switch {
	case given["unchanged-since"] > 1:
		return errors.New("--unchanged-since takes one position; after several reads, give the oldest")
	case given["key"] > 1 && f.grouped():
		return errors.New("--key names one key for all commands; give a group of several keys as --json, and further keys to --check")
	}
	return nil
}

// emptyGroup returns a group that has only the condition, if there is one.
func (f *groupFlags) emptyGroup() (*v1.SubmitGroupRequest, error) {
	group := new(v1.SubmitGroupRequest)
	if f.UnchangedSince == nil {
		if len(f.Check) > 0 {
			return nil, errors.New("--check needs --unchanged-since")
		}
		return group, nil
	}
	at, err := tidewater.ParsePosition(*f.UnchangedSince)
	if err != nil {
		return nil, fmt.Errorf("--unchanged-since: %w", err)
	}
	group.UnchangedSince = &v1.Position{FromIndex: at.Index, Epoch: at.Epoch, Proof: at.Proof}
	for _, key := range f.Check {
		group.Check = append(group.Check, string(key))
	}
	return group, nil
}

// readGroup returns the whole input as a group. It stops reading at the first command past a limit.
func (f *groupFlags) readGroup(ctx context.Context, commands iter.Seq2[keyed, error]) (*v1.SubmitGroupRequest, error) {
	group, err := f.emptyGroup()
	if err != nil {
		return nil, err
	}
	read := make(chan error, 1)
	go func() { read <- addCommands(group, commands) }() // An interrupt does not end a read.
	select {
	case err = <-read:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was submitted: %w", err)
	}
	return group, nil
}

func addCommands(group *v1.SubmitGroupRequest, commands iter.Seq2[keyed, error]) error {
	size := 0
	for command, err := range commands {
		if err != nil {
			return fmt.Errorf("command %d: %w", len(group.Commands)+1, err)
		}
		if size += len(command.data); len(group.Commands) == tidewater.MaxGroupCommands || size > tidewater.MaxGroupBytes {
			return fmt.Errorf("command %d: %w: a group has at most %d commands, of 1 MiB in all",
				len(group.Commands)+1, tidewater.ErrRefused, tidewater.MaxGroupCommands)
		}
		group.Commands = append(group.Commands, &v1.KeyedCommand{Key: command.key, Data: bytes.Clone(command.data)})
	}
	return submit.CheckGroup(group)
}

// keepGroups holds back the lines of a group until it has the last, and fails in place of the first if some are missing.
// Only that a group's first lines were left out cannot be seen.
func keepGroups(commands iter.Seq2[keyed, error]) iter.Seq2[keyed, error] {
	return func(yield func(keyed, error) bool) {
		var held []keyed
		for command, err := range commands {
			if err == nil && len(held) == 0 && command.groupEnd == 0 {
				if !yield(command, nil) {
					return
				}
				continue
			}
			held = append(held, command)
			if err = cmp.Or(err, checkUnbroken(held)); err != nil {
				yield(keyed{}, err)
				return
			}
			if command.index == command.groupEnd {
				if !yieldGroup(held, yield) {
					return
				}
				held = nil
			}
		}
		if len(held) > 0 {
			yield(keyed{}, partOfAGroup(held[0]))
		}
	}
}

// checkUnbroken accepts the last of some lines, of which the first is of a group.
func checkUnbroken(held []keyed) error {
	first, last := held[0], held[len(held)-1]
	if first.index == 0 || first.groupEnd-first.index >= tidewater.MaxGroupCommands ||
		last.groupEnd != first.groupEnd || last.index != first.index+uint64(len(held)-1) {
		return partOfAGroup(first)
	}
	return nil
}

func partOfAGroup(first keyed) error {
	return fmt.Errorf("the input lacks a part of the group that ends at index %d; give all its lines, in order and with their \"index\", "+
		"or remove \"group_end\" to submit them one by one", first.groupEnd)
}

func yieldGroup(held []keyed, yield func(keyed, error) bool) bool {
	group := new(v1.SubmitGroupRequest)
	for _, command := range held {
		group.Commands = append(group.Commands, &v1.KeyedCommand{Key: command.key, Data: command.data})
	}
	if err := submit.CheckGroup(group); err != nil {
		yield(keyed{}, err)
		return false
	}
	for place, command := range held {
		if command.group, command.place = group, place; !yield(command, nil) {
			return false
		}
	}
	return true
}

// submitGroup prints the group's indexes, unless an earlier run of the session has got its verdict.
func (c *submitCommand) submitGroup(ctx context.Context, client *submit.Client, group *v1.SubmitGroupRequest) error {
	if client.LastSeq() > 0 {
		return repeatVerdict(client, group)
	}
	ctx, cancel := c.patience(ctx)
	defer cancel()
	if err := client.Ready(ctx); err != nil {
		return fmt.Errorf("%w: %w", tidewater.ErrRefused, err)
	}
	result := client.SubmitGroup(ctx, group)
	if errors.Is(result.Err, tidewater.ErrRejected) {
		return exitError{result.Err, rejectedStatus}
	}
	if result.Err != nil {
		return result.Err
	}
	var indexes []byte
	for i := range group.Commands {
		indexes = append(strconv.AppendUint(indexes, result.Index+uint64(i), 10), '\n')
	}
	_, err := os.Stdout.Write(indexes)
	return err
}

// repeatVerdict returns how an earlier run of the client's session has ended, which must have had the group's commands.
func repeatVerdict(client *submit.Client, group *v1.SubmitGroupRequest) error {
	earlier, err := client.Earlier()
	if err != nil {
		return err
	}
	for i, command := range group.Commands {
		if !earlier.Left() {
			return fmt.Errorf("the session has the first %d commands without the rest, so they cannot be a group; use another name", i)
		}
		if err := earlier.Skip(command.GetKey(), command.GetData()); err != nil {
			return fmt.Errorf("command %d: %w", i+1, err)
		}
	}
	if err := earlier.End(); err != nil {
		return err
	}
	return checkNoneRejected(client)
}

// checkNoneRejected keeps a run from skipping commands of its session that were never committed.
func checkNoneRejected(client *submit.Client) error {
	if client.LastRejected() == 0 {
		return nil
	}
	return exitError{fmt.Errorf("%w in an earlier run of this session; to try again, use another name", tidewater.ErrRejected), rejectedStatus}
}
