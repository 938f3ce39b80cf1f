package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
)

// program is the path of a tidewater program.
type program string

// run returns what the program printed.
func (p program) run(ctx context.Context, args ...string) (string, error) {
	out, err := exec.CommandContext(ctx, string(p), args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("tidewater %s: %w: %s", args[0], err, out)
	}
	return string(out), err
}

// numberAfter finds a number in what a program printed, or returns 0.
func numberAfter(pattern, text string) (number uint64) {
	if found := regexp.MustCompile(pattern + `(\d+)`).FindStringSubmatch(text); found != nil {
		number, _ = strconv.ParseUint(found[1], 10, 64) // 0 is no index
	}
	return number
}

// reach returns the flags with which the program finds the cores from a site.
func (t target) reach(site string) []string {
	return []string{"--credentials", t.operator, "--cores", strings.Join(t.addresses(site, t.cores), ",")}
}

// submitLines pipes lines into one `tidewater submit` after another.
func (w *workload) submitLines(random *rand.Rand) {
	for w.pace(upTo(random, 500*time.Millisecond)) {
		site := pick(random, sites)
		var lines, complaint bytes.Buffer
		attempts := make([]history.Attempt, 1+random.IntN(200))
		for i := range attempts {
			number := w.commands.Add(1)
			data := fmt.Appendf(nil, "line %d \r\x00\xff", number)
			attempts[i] = begin(site, number, data)
			lines.WriteString(string(data) + pick(random, []string{"\n", "\r\n"}))
		}
		submit := exec.CommandContext(w.ctx, string(w.program), append([]string{"submit"}, w.reach(site)...)...)
		submit.Stdin, submit.Stderr = &lines, &complaint
		out, err := submit.Output()
		indexes := strings.Fields(string(out))
		if (err == nil) != (len(indexes) == len(attempts)) && w.ctx.Err() == nil {
			w.trouble("tidewater submit printed %d of %d indexes, and ended with %v: %s", len(indexes), len(attempts), err, &complaint)
		}
		for i, a := range attempts {
			if a.Outcome = history.Unknown; i < len(indexes) {
				a.Outcome, a.Index = history.Committed, numberAfter("^", indexes[i])
			}
			w.end(a)
		}
	}
}

// jsonLine is a command as tail and export print it, with its key as text.
type jsonLine struct {
	tidewater.Command
	Key      string
	GroupEnd uint64 `json:"group_end"`
}

func (l jsonLine) command() tidewater.Command {
	l.Command.Key, l.Command.GroupEnd = []byte(l.Key), l.GroupEnd
	return l.Command
}

// tailSource reads through `tidewater tail`, which tells no epoch.
type tailSource struct {
	*workload
	nodes []string
}

func (tailSource) Close() error { return nil }

func (s tailSource) Subscribe(ctx context.Context, at tidewater.Position) iter.Seq2[tidewater.Command, error] {
	return func(yield func(tidewater.Command, error) bool) {
		var complaint bytes.Buffer
		tail := exec.CommandContext(ctx, string(s.program), append([]string{
			"tail", "--json", "--from", fmt.Sprint(max(1, at.Index)), "--node", strings.Join(s.addresses(outside, s.nodes), ","),
			"--epoch", fmt.Sprint(at.Epoch), "--proof", at.Proof,
		}, s.reach(outside)...)...)
		tail.Stderr = &complaint
		out, err := tail.StdoutPipe()
		if err == nil {
			err = tail.Start()
		}
		if err != nil {
			yield(tidewater.Command{}, err)
			return
		}
		wanted := true
		for lines := json.NewDecoder(bufio.NewReader(out)); wanted; {
			line := jsonLine{Command: tidewater.Command{Epoch: s.epoch.Load()}}
			if lines.Decode(&line) != nil {
				break
			}
			wanted = yield(line.command(), nil)
		}
		_ = tail.Process.Kill() // it may have ended
		err = fmt.Errorf("tidewater tail ended with %w: %s", tail.Wait(), &complaint)
		if oldest := numberAfter("the oldest index left is ", complaint.String()); oldest > 0 {
			err = &tidewater.TrimmedError{Oldest: oldest}
		} else if first := numberAfter("commands from index ", complaint.String()); first > 0 {
			err = &tidewater.EpochError{Epoch: numberAfter("again \\(epoch ", complaint.String()), FirstIndex: first}
		} else if epoch := numberAfter("still has \\(epoch ", complaint.String()); epoch > 0 {
			err = &tidewater.UnknownHistoryError{Epoch: epoch}
		}
		if wanted {
			yield(tidewater.Command{}, err)
		}
	}
}

// survey notes how long `tidewater status` takes, whatever is down.
func (w *workload) survey(random *rand.Rand) {
	for w.pace(upTo(random, 3*time.Second)) {
		call := now()
		_, _ = w.program.run(w.ctx, append([]string{"status", "--json"}, w.reach(pick(random, sites))...)...) // it fails if no core answers
		w.write(func(h *history.History) { h.Surveys = append(h.Surveys, now()-call) })
	}
}
