package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/stream"
)

// archiveDrill is what has gone into one archive.
type archiveDrill struct {
	*nemesis
	archive string
	// exported has what the archive first gave at each index, from 1.
	exported []tidewater.Command

	mu sync.Mutex // guards acknowledged
	// acknowledged has the bytes that were sent, by index.
	acknowledged map[uint64][]byte
}

// restoreFromArchive archives a cluster under load and faults, trims it, and then restores it in one of four
// ways. The archive and every node must then give each command that was kept, exactly as it was.
func (n *nemesis) restoreFromArchive(rounds int) {
	d := &archiveDrill{nemesis: n, archive: filepath.Join(n.dir, "archive"), acknowledged: map[uint64][]byte{}}
	d.catchUp()
	ways := []func(stopLoad func()) restoring{d.toIndex, d.withLastDisk, d.toTime, d.withNoDisk}
	for round := 0; round < rounds && n.load.ctx.Err() == nil; round++ {
		stopLoad := d.startLoad()
		for range 3 {
			fault := pick(n.random, coreFaults)
			n.kind, n.unsure, n.known = fault.kind, n.unsureCores(), true
			fault.do(n)
		}
		n.allVote()
		d.catchUp()
		d.trim(len(d.exported) / 2)
		d.restore(ways[round%len(ways)](stopLoad))
	}
}

// trim runs a writer if the trim waits for one, and must then find it made.
func (d *archiveDrill) trim(before int) {
	const waitsForWriter = 3
	args := append([]string{"trim", "--yes", "--before", fmt.Sprint(before)}, d.load.reach(outside)...)
	_, err := d.program.run(d.load.ctx, args...)
	if exit, is := errors.AsType[*exec.ExitError](err); is && exit.ExitCode() == waitsForWriter {
		d.operate(d.archiving()...)
		d.operate(args...)
	} else if d.load.ctx.Err() == nil {
		d.note(err)
	}
}

// startLoad starts clients, and two writers of the archive that are killed again and again.
func (d *archiveDrill) startLoad() (stop func()) {
	w := d.load
	ctx, cancel := context.WithCancel(w.ctx)
	var group sync.WaitGroup
	for _, site := range sites {
		w.spawn(&group, func(random *rand.Rand) { d.submit(ctx, site, random) })
	}
	for range 2 {
		w.spawn(&group, func(random *rand.Rand) {
			for sleep(ctx, upTo(random, time.Second)) {
				life, kill := context.WithTimeout(ctx, upTo(random, 8*time.Second))
				_, _ = d.program.run(life, append(d.archiving(), "--follow")...) // It never ends well.
				kill()
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
	}
}

func (d *archiveDrill) archiving() []string {
	return append([]string{"archive", "--to", d.archive, "--register", "audit"}, d.load.reach(outside)...)
}

// submit sends bursts, so that blocks have several commands. Half of them are groups.
func (d *archiveDrill) submit(ctx context.Context, site string, random *rand.Rand) {
	client := d.load.dial(site)
	if client == nil {
		return
	}
	defer client.Close()
	for sleep(ctx, upTo(random, 50*time.Millisecond)) {
		var burst sync.WaitGroup
		for range 1 + random.IntN(8) {
			commands := make([]tidewater.KeyedCommand, pick(random, []int{1, 3}))
			for i := range commands {
				commands[i].Data = command{d.load.commands.Add(1), distinctSize + random.IntN(2000)}.bytes()
			}
			burst.Go(func() { d.submitTogether(ctx, client, commands) })
		}
		burst.Wait()
	}
}

func (d *archiveDrill) submitTogether(ctx context.Context, client *tidewater.Client, commands []tidewater.KeyedCommand) {
	var first uint64
	var err error
	if len(commands) == 1 {
		first, err = client.Submit(ctx, commands[0].Data)
	} else {
		first, err = client.SubmitGroup(ctx, tidewater.Group{Commands: commands})
	}
	if err != nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, c := range commands {
		d.acknowledged[first+uint64(i)] = c.Data
	}
}

// catchUp has the archive take all that is acknowledged, and checks all of it.
func (d *archiveDrill) catchUp() {
	w := d.load
	w.submitOne()
	owed := w.submitOne()
	d.operate(d.archiving()...)
	out, err := exec.CommandContext(w.ctx, string(d.program), "export", "--archive", d.archive, "--from", "1").Output()
	if failed, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%w: %s", err, failed.Stderr)
	}
	next := uint64(1)
	for lines := json.NewDecoder(bytes.NewReader(out)); err == nil && lines.More(); next++ {
		var line struct {
			jsonLine
			LeaseMicros int64 `json:"lease_time_us"`
		}
		err = lines.Decode(&line)
		c := line.command()
		c.LeaseTime = time.UnixMicro(line.LeaseMicros).UTC()
		c.Format = int(stream.Latest) // An export does not print it, and a new cluster has no other.
		if next > uint64(len(d.exported)) {
			d.exported = append(d.exported, c)
		}
		err = errors.Join(err, d.compare(c, next))
	}
	if err != nil || next <= owed {
		w.trouble("the archive must reach index %d, and its export stops before %d: %v", owed, next, err)
		w.cancel()
	}
}

func (d *archiveDrill) compare(c tidewater.Command, index uint64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	sent, acknowledged := d.acknowledged[index]
	if c.Index != index || (acknowledged && !bytes.Equal(c.Data, sent)) {
		return fmt.Errorf("got %.40q at index %d, and %.40q was acknowledged at %d", c.Data, c.Index, sent, index)
	}
	first := d.exported[index-1]
	c.Epoch, c.Proof = first.Epoch, first.Proof // Only these may change.
	if fmt.Sprint(c) != fmt.Sprint(first) {
		sameBytes := bytes.Equal(c.Data, first.Data)
		c.Data, first.Data = nil, nil
		return fmt.Errorf("got %+v in place of %+v; same bytes: %v", c, first, sameBytes)
	}
	return nil
}

// restoring is the flags of a restore, and between which indexes it must end.
type restoring struct {
	flags       []string
	least, most uint64
}

// lateCommand stops the cluster, and picks one of the last commands in the archive.
func (d *archiveDrill) lateCommand(stopLoad func()) tidewater.Command {
	d.catchUp()
	d.stop(syscall.SIGKILL, d.cores...)
	stopLoad()
	return pick(d.random, d.exported[len(d.exported)*9/10:])
}

// toIndex first tries an index within a group, which must fail and name the group's end.
func (d *archiveDrill) toIndex(stopLoad func()) restoring {
	late := d.lateCommand(stopLoad)
	for _, c := range slices.Backward(d.exported) {
		if c.GroupEnd > c.Index {
			out, err := d.runRestore(d.cores[0], "--from", d.archive, "--until-index", fmt.Sprint(c.Index))
			if d.load.ctx.Err() == nil && (err == nil || !strings.Contains(out, fmt.Sprint(c.GroupEnd))) {
				d.load.trouble("a restore up to index %d, of a group that ends at %d, printed %s: %v", c.Index, c.GroupEnd, out, err)
			}
			break
		}
	}
	last := max(late.Index, late.GroupEnd)
	return restoring{[]string{"--until-index", fmt.Sprint(last)}, last, last}
}

func (d *archiveDrill) toTime(stopLoad func()) restoring {
	until := d.lateCommand(stopLoad).Time
	last := uint64(slices.IndexFunc(d.exported, func(c tidewater.Command) bool { return !c.Time.Before(until) }))
	return restoring{[]string{"--until", until.Format(time.RFC3339Nano)}, last, last}
}

func (d *archiveDrill) withNoDisk(stopLoad func()) restoring {
	sleep(d.load.ctx, upTo(d.random, 2*time.Second))
	d.stop(syscall.SIGKILL, d.cores...)
	stopLoad()
	return restoring{nil, uint64(len(d.exported)), d.load.commands.Load()}
}

// withLastDisk must bring back what that core had delivered a while before.
func (d *archiveDrill) withLastDisk(stopLoad func()) restoring {
	core, disk := pick(d.random, d.cores), filepath.Join(d.dir, "last-disk")
	owed := d.load.api.status(d.load.ctx, core).LastIndex
	sleep(d.load.ctx, 2*time.Second)
	r := d.withNoDisk(stopLoad)
	d.note(errors.Join(os.RemoveAll(disk), os.CopyFS(disk, os.DirFS(d.path(core, "data")))))
	return restoring{[]string{"--from", disk}, max(r.least, owed), r.most}
}

func (d *archiveDrill) restore(r restoring) {
	w := d.load
	var last uint64
	for _, core := range d.cores {
		out, err := d.runRestore(core, append([]string{"--from", d.archive}, r.flags...)...)
		if w.ctx.Err() != nil {
			return
		}
		last = numberAfter(`commands +\d+ to `, out)
		if err != nil || last < r.least || last > r.most {
			w.trouble("a restore with %v must end from %d to %d, and printed %s: %v", r.flags, r.least, r.most, out, err)
			w.cancel()
			return
		}
	}
	log.Printf("restored up to %d with %v; the archive had %d", last, r.flags, len(d.exported))
	d.exported = d.exported[:min(last, uint64(len(d.exported)))]
	maps.DeleteFunc(d.acknowledged, func(index uint64, _ []byte) bool { return index > last })
	d.start(d.cores...)
	d.found(w.ctx, d.program)
	w.learnEpoch()
	if index := w.submitOne(); index != last+1 {
		w.trouble("the log was restored up to %d, and goes on at %d", last, index)
	}
	d.catchUp()
	d.operate(append(d.archiving(), "--replace")...) // The next round's trim waits for this word.
	for _, node := range w.nodes() {
		w.eventually("a reading of the restored log at "+node, func() error { return d.read(node) })
	}
}

// read compares all that a node serves of the new epoch. What differs is a trouble, and no error to try again after.
func (d *archiveDrill) read(node string) error {
	w := d.load
	if status := w.api.status(w.ctx, node); status.Epoch < w.epoch.Load() {
		return fmt.Errorf("it is in epoch %d", status.Epoch)
	}
	source, err := w.only(node)()
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	ctx, cancel := context.WithTimeout(w.ctx, patience)
	defer cancel()
	next := uint64(1)
	for _, err := range source.Subscribe(ctx, tidewater.From(next)) {
		if trimmed, ok := errors.AsType[*tidewater.TrimmedError](err); ok {
			next = trimmed.Oldest
		}
		break
	}
	for c, err := range source.Subscribe(ctx, tidewater.From(next)) {
		if err != nil {
			return err
		}
		if err := d.compare(c, next); err != nil {
			w.trouble("%s: %v", node, err)
			break
		}
		if next == uint64(len(d.exported)) {
			break
		}
		next++
	}
	return nil
}
