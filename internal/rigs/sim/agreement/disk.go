package agreement

import (
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

const dataDir = "/data"

// disk is a core's real log on a file system in memory.
type disk struct {
	core   *core
	fs     *faultfs.Memory
	config store.Config
	contents
	// A sync takes up to latency, and stall more.
	latency, stall time.Duration
	// copies are what the disk can be rolled back to.
	copies []faultfs.Snapshot
	// bad is true from when the disk may have lost something until its core has
	// recovered. A failed sync does not make it so: nothing in that was reported as stored.
	bad bool
	// trustedAt is when it was last bad.
	trustedAt time.Duration
	// spoiled is whether a fault has ever damaged one of its files.
	spoiled bool
	// copiedDamage says that it began as a copy of such a disk.
	copiedDamage bool
	// unmended keeps it bad while it may have damage that the core has yet to find or to repair.
	unmended bool
	// low counts the faults that leave it no room but for votes.
	low int
	// failing is true from a fault of its writes or syncs until the next start.
	failing bool
	// mayLack says that such a fault, or a peer's checkpoint, may have left a hole.
	mayLack bool
	// votes is by slot.
	votes map[uint64][]vote
}

func newDisk(c *core) *disk {
	w := c.w
	d := &disk{core: c, fs: faultfs.NewMemory(rand.New(rand.NewPCG(w.rng.Uint64(), 0)))}
	d.latency = w.between(100*time.Microsecond, maxSyncLatency)
	d.config = store.Config{
		FS: sweptFS{d.fs, w}, Dir: dataDir, MarkDir: "/mark", SegmentBytes: w.shape.segmentBytes,
		Identity: store.Identity{Cluster: "simulated", Core: c.id, Cores: w.shape.cores},
	}
	return d
}

// sweptFS has the snapshots' copies counted whenever a core removes one.
type sweptFS struct {
	*faultfs.Memory
	w *world
}

func (f sweptFS) Remove(name string) error {
	if f.w.lines != nil && strings.HasSuffix(name, ".snapshot") {
		f.w.After(0, f.w.lines.durable)
	}
	return f.Memory.Remove(name)
}

func (d *disk) draft() {
	if d.core.w.shape.restored {
		d.restore()
	} else {
		d.try(store.Format(d.fs, dataDir, d.config.Identity))
	}
	d.copy()
}

// restore drafts the log from a backup of an epoch in which nothing was committed.
func (d *disk) restore() {
	earlier := d.config
	earlier.Dir, earlier.MarkDir = "/backup", "/backup-mark"
	log, _, err := store.Open(earlier)
	d.try(err)
	d.try(log.SetBootstrap(record.Bootstrap{Stage: record.Founded, Epoch: stream.Epoch{Number: stream.FirstEpoch, FirstIndex: 1}}))
	d.try(log.Close())
	d.try(d.draftFrom(earlier.Dir))
}

func (d *disk) syncTime() time.Duration { return d.latency/2 + d.core.w.upTo(d.latency/2+d.stall) }

func (d *disk) open() (*store.Log, record.State) {
	w := d.core.w
	d.fs.SetHook(nil)
	log, state, err := store.Open(d.config)
	if err != nil {
		w.fail(NoFailure, "core %d cannot open its log: %v", d.core.id, err)
	}
	if log.Damage() != nil && !d.bad {
		w.fail(Durable, "core %d found a good disk damaged: %v", d.core.id, log.Damage())
	}
	if !state.Recovered {
		w.result.Recoveries++
	}
	d.failing = false
	d.opened(log, state)
	return log, state
}

// try takes the result of a write, and reports success. After a failure that
// the simulator caused, the process exits and is started again.
func (d *disk) try(err error) bool {
	c, w := d.core, d.core.w
	if err == nil {
		return true
	}
	if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EIO) {
		w.fail(NoFailure, "core %d: %v", c.id, err)
	}
	w.tracef("core %d exits: %v", c.id, err)
	c.process.writing = nil
	c.kill()
	w.After(w.between(time.Millisecond, time.Second), c.start)
	return false
}

func (d *disk) slowDown() {
	w := d.core.w
	stall := w.lasting()
	w.tracef("core %d's syncs take up to %v", d.core.id, stall)
	d.stall += stall
	w.undoAfter(w.lasting(), func() { d.stall -= stall })
}

func (d *disk) runLow() {
	w := d.core.w
	change := func(by int) {
		d.low += by
		if p := d.core.process; p != nil {
			p.do(p.reportDisk)
		}
	}
	lasting := 8*w.shape.beat + w.lasting()
	w.tracef("core %d's disk is low for %v", d.core.id, lasting)
	change(1)
	w.undoAfter(lasting, func() { change(-1) })
}

// fail has the disk fill up, or fail one of the next syncs. The process may die before it
// notices that, and what only the page cache holds may go at any time afterwards.
func (d *disk) fail() {
	w := d.core.w
	d.failing, d.mayLack = true, true
	if w.chance(0.5) {
		d.failSync(w.rng.IntN(3), w.chance(0.5))
		w.After(w.lasting(), d.fs.DropCaches)
		return
	}
	d.fs.SetHook(func(op faultfs.Op, name string) error {
		if op == faultfs.OpWrite && strings.HasPrefix(name, dataDir) {
			return syscall.ENOSPC
		}
		return nil
	})
}

// failSync ends the process if the failure is fatal, since a chore would only log it.
func (d *disk) failSync(after int, fatal bool) {
	hook := faultfs.FailSync(after, fatal)
	d.fs.SetHook(func(op faultfs.Op, name string) error {
		p, err := d.core.process, hook(op, name)
		if fatal && p != nil && errors.Is(err, syscall.EIO) {
			d.core.w.After(0, func() {
				if p.alive() {
					d.try(err)
				}
			})
		}
		return err
	})
}

// interrupt lets a write go some way, and then ends its process.
func (d *disk) interrupt(log *store.Log, writing []record.Record) {
	steps := d.core.w.rng.IntN(6)
	d.fs.SetHook(func(faultfs.Op, string) error {
		if steps--; steps < 0 {
			return faultfs.ErrDead
		}
		return nil
	})
	if log.Epoch().Number > 0 { // or else that is what was being written
		_ = log.Append(writing) // Nobody is left to hear how it went.
	}
	d.fs.Kill()
}

func (d *disk) cutPower() {
	d.core.kill()
	d.fs.PowerCut()
}

func (d *disk) trusted() {
	if d.bad && !d.unmended {
		d.bad, d.trustedAt = false, d.core.w.Now()
		d.core.w.check.allDurable()
	}
}

// mayGoBad reports whether the disk can be bad with a majority still good, and
// if so counts it as bad.
func (d *disk) mayGoBad() bool {
	w, was := d.core.w, d.bad
	if d.bad = true; !w.goodMajority() {
		d.bad = was
		return false
	}
	w.result.BadDisks++
	return true
}

func (d *disk) copy() { d.copies = append(d.copies, d.fs.Snapshot(dataDir)) }

// spoil empties, rolls back or corrupts the disk of a core that is down.
func (d *disk) spoil() {
	w := d.core.w
	how := pick(w.rng, "empty", "old", "old", "corrupted")
	var files faultfs.Snapshot
	switch how {
	case "old":
		files = pick(w.rng, d.copies...)
	case "corrupted":
		files = d.fs.Snapshot(dataDir)
		d.corrupt(files)
	}
	d.unmended = true
	w.tracef("core %d's disk is %s", d.core.id, how)
	d.fs.Replace(dataDir, files)
}
