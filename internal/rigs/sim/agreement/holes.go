package agreement

// Checkpoints, damage and its repair. A damaged disk counts as bad until its core has read it, and filled what it can.

import (
	"bytes"
	"context"
	"maps"
	"path"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// checkRepairs takes the checkpoints and the fill of a poll.
func (p *process) checkRepairs(effects paxos.Effects) {
	for _, checkpoint := range effects.Checkpoints {
		p.checkCheckpoint(checkpoint)
	}
	if effects.Fill != nil {
		p.w.result.Fills++
	}
}

// checkCheckpoint requires that all cores make the same table at a block.
func (p *process) checkCheckpoint(checkpoint record.Checkpoint) {
	w, table := p.w, checkpoint.Table()
	if w.tables == nil {
		w.tables = map[stream.Header][]byte{}
	}
	if other, made := w.tables[checkpoint.Header]; made && !bytes.Equal(other, table) {
		w.fail(OneOrder, "core %d makes another checkpoint at block %d than a core before it", p.id, checkpoint.Header.Number)
	}
	w.tables[checkpoint.Header] = table
}

// pickFile returns a segment, a fill, a checkpoint or a snapshot, if there is one.
// Half of the time it is one of the last segments.
func (w *world) pickFile(files faultfs.Snapshot) (string, bool) {
	kinds := pick(w.rng, []string{".log"}, []string{".log", ".fill", ".checkpoint", ".snapshot", ".parked"})
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool {
		return !slices.Contains(kinds, path.Ext(name)) || len(files[name]) == 0
	})
	if len(kinds) == 1 {
		names = names[max(len(names)-4, 0):]
	}
	if len(names) == 0 {
		return "", false
	}
	return pick(w.rng, names...), true
}

// corrupt flips a bit in a file, cuts it short or removes it.
func (d *disk) corrupt(files faultfs.Snapshot) {
	rng := d.core.w.rng
	name, ok := d.core.w.pickFile(files)
	if !ok {
		return
	}
	d.spoiled = true
	switch at := rng.IntN(len(files[name])); rng.IntN(4) {
	case 0:
		delete(files, name)
	case 1:
		files[name] = files[name][:at]
	default:
		files[name][at] ^= 1 << rng.IntN(8)
	}
}

// rot is the fault that spoils or removes a file under a running core.
func (w *world) rot() {
	c := w.victim()
	files := c.disk.fs.Snapshot(dataDir)
	name, ok := w.pickFile(files)
	if !ok || c.process == nil || !c.disk.mayGoBad() {
		return
	}
	w.tracef("core %d's file %s rots", c.id, name)
	if w.chance(0.7) {
		c.disk.fs.Spoil(path.Join(dataDir, name), w.rng.IntN(len(files[name])))
	} else if !c.disk.try(c.disk.fs.Remove(path.Join(dataDir, name))) {
		return
	}
	c.disk.spoiled, c.disk.unmended = true, true
	c.process.scrubSoon()
}

// scrubSoon brings the next day's scrub forward, if the disk may have damage.
func (p *process) scrubSoon() {
	p.scrubs++
	scrub := func() {
		var err error
		if p.disk.unmended {
			err = p.steward.Scrub(context.Background())
		}
		p.w.After(0, func() {
			if p.alive() && p.disk.try(err) { // or else the disk is not mended
				p.scrubs--
			}
		})
	}
	p.w.After(p.w.between(time.Millisecond, time.Second), func() { p.do(func() { p.tasks.Go(scrub) }) })
}

// noteMended ends a disk's time as a bad one.
func (p *process) noteMended() {
	p.noteSpoiled()
	if d := p.disk; d.unmended && p.scrubs == 0 && p.standing.recovered && !p.standing.gapped && !p.node.Filling() && p.log.Uncovered() == 0 {
		d.unmended = false
		d.trusted()
	}
}

// noteSpoiled remembers the blocks that a fault has cost this disk.
func (p *process) noteSpoiled() {
	if !p.disk.spoiled {
		return
	}
	for _, hole := range p.log.Holes() {
		p.w.check.spoiled = p.w.check.spoiled.With(hole)
	}
}

// nowhere reports whether no running core has a block.
func (w *world) nowhere(number uint64) bool {
	return all(w.cores, func(c *core) bool {
		if c.process == nil {
			return true
		}
		_, err := c.process.log.ReadBlock(number)
		return err != nil
	})
}

// mayLack reports whether a block may stay in a hole. No running core may have it. Either a fault has cost a disk that
// very block, and it is trimmed, or cores trim alone. Or this core had yet to fetch it when others trimmed it alone.
func (p *process) mayLack(number uint64) bool {
	p.noteSpoiled()
	_, spoiled := p.w.check.spoiled.At(number)
	trimmed := number < p.log.Oldest().Number || p.w.options.retentions() == Uneven
	_, skipped := p.disk.skipped.At(number)
	return (spoiled && trimmed || skipped && number < p.w.check.trimmedAloneBefore) && p.w.nowhere(number)
}
