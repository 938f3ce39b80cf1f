package agreement

// A backup from the middle of the faults, the second history that begins when it is restored, and the
// cores of the first that return. Signatures are not simulated.

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

const backupDir = "/backup"

// planBackup copies one good disk at some moment, in a third of the runs.
func (w *world) planBackup() {
	rng := rand.New(rand.NewPCG(w.options.Seed, 1))
	if rng.IntN(3) > 0 {
		return
	}
	w.After(time.Duration(rng.Int64N(int64(w.shape.faultsFor*5/4))), func() {
		c := pick(rng, w.cores...)
		if p := c.process; p != nil && p.standing.recovered && !c.disk.bad && len(p.log.Holes()) == 0 {
			w.tracef("core %d is backed up", c.id)
			w.backup = c.disk.fs.Snapshot(dataDir)
		}
	})
}

// greet is what opens a connection: each end tells the other the highest history that it has seen.
func (p *process) greet(other *process) {
	for _, pair := range [...][2]*process{{p, other}, {other, p}} {
		if from, to := pair[0], pair[1]; from.history.ID().After(to.history.ID()) {
			to.history = from.history
			to.do(func() { to.node.LearnHistory(to.history) })
		}
	}
}

// noteBootstrap has the process tell that its history counts, or what has ended it.
func (p *process) noteBootstrap(bootstrap record.Bootstrap) {
	told := bootstrap.Successor
	if bootstrap.Stage == record.Founded && !bootstrap.Ended {
		told = record.History{Manifest: bootstrap.Manifest, Epoch: bootstrap.Epoch}
	}
	if told.ID().After(p.history.ID()) {
		p.history = told
	}
}

// restoreFrom gives the disk a log that is restored from a backup.
func (d *disk) restoreFrom(backup faultfs.Snapshot) {
	d.fs.SetHook(nil)
	d.fs.Replace(backupDir, backup)
	d.fs.Replace(dataDir, nil)
	if err := d.draftFrom(backupDir); err != nil {
		d.core.w.fail(NoFailure, "core %d cannot be restored: %v", d.core.id, err)
	}
}

func (d *disk) draftFrom(dir string) error {
	limits, id := d.core.w.shape.limits, d.config.Identity
	source, err := restore.OpenFolder(d.fs, dir, store.ViewOptions{Limits: limits})
	if err != nil {
		return err
	}
	defer source.Close()
	withoutLostSnapshots := func(store.Report) error { return nil }
	_, err = restore.Restore{
		From: []*restore.Source{source}, Cluster: id.Cluster, Until: d.core.w.until,
		FS: d.fs, Dir: dataDir, ID: id, Consent: withoutLostSnapshots, Limits: limits,
	}.Run(context.Background())
	return err
}

// restore stops all machines, and starts others from the backup, under faults.
func (w *world) restore() {
	if w.backup == nil {
		return
	}
	w.tracef("the backup is restored")
	w.result.Restores++
	parent := w.anyRunning().log.Epoch()
	for _, c := range slices.Concat(w.machines, w.formers) {
		c.kill()
		c.gone = true
	}
	next := w.secondHistory()
	next.until, next.operator.rank = w.drawUntil(), w.operator.rank
	next.seatRestored(w)
	next.clients = append(next.clients, newClient(next)) // before the faults, so that it opens no session of the first history
	next.faulty, next.shape.faultsFor = true, w.between(200*time.Millisecond, 3*time.Second)
	next.signFrom(w.upTo(next.shape.faultsFor))
	next.deal([]func(){next.partition, next.cutLinks, next.changeWeather, next.pause, next.slowDisk, next.crash, next.retune})
	next.RunUntil(next.shape.faultsFor)
	next.mend()
	next.awaitCommit("the restored cores commit nothing")
	w.checkRestored(parent, next)

	spared := next.some(pick(w.rng, next.cores...), len(next.cores))
	spared = slices.DeleteFunc(spared, func(c *core) bool { return !next.maySpare(c) })
	if len(spared) > 0 && w.chance(0.5) {
		next.abandonRestore(spared[0], w.backup)
		spared = spared[1:]
	}
	w.bringBackOldSide(next, spared)
	next.awaitEarlierBatches("the restored cores have stopped")
}

// drawUntil has half of the restores end at some command, the last of its group, after the backup's first checkpoint.
func (w *world) drawUntil() restore.Until {
	rng := rand.New(rand.NewPCG(w.options.Seed, 2))
	fs := faultfs.NewMemory(rng)
	fs.Replace(backupDir, w.backup)
	view, err := store.OpenView(fs, backupDir, store.ViewOptions{Limits: w.shape.limits})
	if err != nil {
		w.fail(NoFailure, "the backup cannot be read: %v", err)
	}
	defer view.Close()
	first, next := uint64(1), view.Report().End.NextIndex()
	if view.Spans[len(view.Spans)-1].First.Number > 1 {
		first = view.CheckpointHeaders()[0].NextIndex()
	}
	if first >= next || rng.IntN(2) == 0 {
		return restore.Until{}
	}
	return restore.Until{Index: w.check.committed[first+rng.Uint64N(next-first)-1].last().index}
}

// seatRestored makes the machines of the backup's list. A majority of them is restored, and the others may be empty.
func (w *world) seatRestored(old *world) {
	list := w.listIn(old.backup)
	w.lists = []metadata.Cores{list}
	for _, i := range w.rng.Perm(len(old.machines)) {
		was := old.machines[i]
		c := newMachine(w, was.id, was.ticket) // An empty core may dial one that an earlier list has.
		c.spare, c.gone = was.spare, !list.Holds(c.id, c.ticket)
		if !c.gone {
			was.successor, w.cores = c, append(w.cores, c)
		}
	}
	restored := 0
	for _, c := range w.cores {
		if restored >= w.majority() && w.chance(0.3) {
			continue
		}
		if c.disk.restoreFrom(old.backup); c.memberOf(&list) {
			restored++
		}
	}
}

// listIn returns the cores that a restore of a backup begins with.
func (w *world) listIn(backup faultfs.Snapshot) metadata.Cores {
	d := newDisk(&core{w: w})
	d.restoreFrom(backup)
	log, state := d.open()
	seq, err := sequencer.Replay(w.shape.limits, state, log.ReadBlock)
	if err := errors.Join(err, log.Close()); err != nil {
		w.fail(NoFailure, "a restored log cannot be replayed: %v", err)
	}
	return seq.MetaTable().State.Cores.InForce(w.founders())
}

// signFrom has the operator found the restore from some time on. Before that, nothing may be founded.
func (w *world) signFrom(at time.Duration) {
	w.At(at, func() {
		if len(w.check.blocks) > 0 {
			w.fail(OneHistory, "a history has begun that the authority has not signed")
		}
		w.found()
	})
}

// awaitCommit runs until every client has had a new command committed, and every core that is not gone is sure.
func (w *world) awaitCommit(failure string) {
	start := w.Now()
	committed := func(c *client) bool { return c.lastAckedWasSentAt > start }
	recovered := func(c *core) bool { return c.gone || (c.process != nil && c.process.standing.recovered) }
	for !all(w.clients, committed) || !all(w.cores, recovered) || len(w.check.blocks) == 0 || w.check.blocks[len(w.check.blocks)-1].Count == 0 {
		if w.Now()-start > settleLimit {
			w.fail(Progress, "%s\n%s", failure, w.describe())
		}
		w.RunUntil(w.Now() + settleStep)
	}
}

// awaitEarlierBatches is awaitCommit, and also runs until the leader has every batch that was made before,
// by a core that still has its seat. Nobody listens to a removed one.
func (w *world) awaitEarlierBatches(failure string) {
	running := slices.DeleteFunc(slices.Clone(w.cores), func(c *core) bool { return c.gone || c.process == nil })
	have := func(at, from *core) uint64 { return at.process.node.View().Me().Have[from.id] }
	start, before := w.Now(), map[*core]uint64{}
	for _, c := range running {
		before[c] = have(c, c)
	}
	lacksOne := func(at *core) bool {
		lacks := func(c *core) bool { return !c.left && have(at, c) < min(before[c], have(c, c)) }
		return at.process.node.View().Me().Leading && slices.ContainsFunc(running, lacks)
	}
	w.awaitCommit(failure)
	for slices.ContainsFunc(running, lacksOne) {
		if w.Now()-start > settleLimit {
			w.fail(Progress, "the leader still lacks a batch\n%s", w.describe())
		}
		w.awaitCommit(failure)
	}
}

// checkRestored requires that the second history has the commands of the first up to where it says that they differ. A reader
// that has no others goes on, and every other one is told to undo enough.
func (w *world) checkRestored(parent stream.Epoch, next *world) {
	was, epoch := commandsOf(w.check.blocks), next.anyRunning().log.Epoch()
	for _, c := range next.cores {
		log := c.process.log
		for n := log.First().Number; n <= log.Last().Number; n++ {
			block, err := log.ReadBlock(n)
			if err != nil {
				w.fail(Durable, "restored core %d: %v", c.id, err)
			}
			next.check.copiedBlock(c.id, block)
		}
	}
	for index, is := range commandsOf(next.check.blocks) {
		if index < epoch.FirstIndex && !is.same(was[index]) {
			w.fail(OneHistory, "the restore keeps the commands before %d, and has another at %d", epoch.FirstIndex, index)
		}
	}
	branch := next.check.blocks[len(next.check.blocks)-1].Branch
	for index := uint64(1); index <= uint64(len(was)); index++ {
		at := subscribe.Position{Index: index + 1, Epoch: parent.NumberBefore(was[index].header.Branch, index+1)}
		admitted, err := at.Admits(epoch, branch)
		proven, told := history.ProvenBefore(err)
		if kept := index < epoch.FirstIndex; kept != admitted || (!kept && (!told || proven > epoch.FirstIndex)) {
			w.fail(OneHistory, "the restore keeps the commands before %d, and a reader at %+v gets %v, %v", epoch.FirstIndex, at, admitted, err)
		}
	}
}

// maySpare stops a core for good, if the others are a quorum under any roles.
func (w *world) maySpare(c *core) bool {
	settled := w.seatsSettled()
	c.gone = true
	c.gone = w.chance(0.5) && settled && w.quorum(w.list(), func(c *core) bool { return !c.gone })
	if c.gone {
		c.kill()
	}
	return c.gone
}

// abandonRestore has a core restored alone. That must stop nobody.
func (w *world) abandonRestore(c *core, backup faultfs.Snapshot) {
	w.tracef("core %d is restored alone", c.id)
	c.disk.cutPower()
	c.disk.restoreFrom(backup)
	c.gone = false
	c.start()
	c.gone = true
}

// bringBackOldSide starts the machines that the restore has left out, and those whose successors are stopped. Each one
// that lists a running core of the second history must end, and stay so through a power cut.
func (w *world) bringBackOldSide(next *world, stopped []*core) {
	w.net = network{}
	w.net.lay(w)
	var returned []*core
	for _, c := range w.machines {
		if c.successor == nil || slices.Contains(stopped, c.successor) {
			c.successor, c.gone, returned = nil, false, append(returned, c)
			c.start()
		}
	}
	goesOn := func(c *core) bool {
		p := c.process
		if p == nil || p.log.Bootstrap().Ended || p.log.Epoch().Number == 0 {
			return false
		}
		return slices.ContainsFunc(next.cores, func(n *core) bool { return !n.gone && p.node.Cores().Holds(n.id, n.ticket) })
	}
	for start := w.Now(); slices.ContainsFunc(returned, goesOn); {
		if w.Now()-start > settleLimit {
			w.fail(OneHistory, "a core of the first history goes on beside the second\n%s", w.describe())
		}
		w.RunUntil(w.Now() + time.Millisecond)
		next.RunUntil(next.Now() + time.Millisecond)
	}
	for _, c := range returned {
		if p := c.process; p != nil && p.log.Bootstrap().Ended {
			w.result.Ended++
			c.disk.cutPower()
			if c.start(); !c.process.node.Ended() {
				w.fail(OneHistory, "core %d has forgotten that its history was replaced", c.id)
			}
		}
	}
}
