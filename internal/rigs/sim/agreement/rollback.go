package agreement

// Copies of all disks, and the second history that begins when they are put back.

import (
	"bytes"
	"errors"
	"slices"
	"sort"
	"time"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// copyAll copies the disks one after another, or all at once. Cold copies are
// of stopped cores, which start again one after another.
func (w *world) copyAll() {
	if w.asked {
		return
	}
	cold, gap := w.chance(0.5), pick(w.rng, 0, w.shape.beat, w.shape.sendEvery)
	copies, good, generation := make([]faultfs.Snapshot, len(w.cores)), 0, w.list().Generation
	var spares record.Spares
	var spoiled [record.MaxCores]bool
	for _, c := range w.cores {
		spares[c.id] = c.spare
	}
	replaced := len(w.formers)
	for i, c := range w.some(w.victim(), len(w.cores)) {
		w.After(time.Duration(i)*gap, func() {
			if !w.faulty || w.asked || len(w.formers) != replaced {
				return
			}
			if p := c.process; p != nil && p.standing.recovered && !c.disk.bad {
				good++
			}
			if cold {
				w.takeDown(c, false, time.Duration(len(w.cores)+i)*gap)
			}
			w.tracef("core %d's disk is copied", c.id)
			spoiled[c.id] = c.disk.spoiled
			if copies[c.id] = c.disk.fs.Snapshot(dataDir); good == len(w.cores) {
				w.copiedSpares, w.copiedSpoiled = spares, spoiled
				w.copies, w.copiesShareList = copies, w.list().Generation == generation && w.seatsSettled()
			}
		})
	}
}

// rollBack starts new machines from the copies, and checks every position that a reader of
// the first history may hold against the second.
func (w *world) rollBack() {
	if w.copies == nil {
		return
	}
	w.tracef("the copies are put back")
	w.result.Rollbacks++
	epoch := w.anyRunning().log.Epoch()
	next := w.secondHistory()
	for id, copied := range w.copies {
		c := newCore(next, record.Core(id))
		c.spare, c.disk.spoiled = w.copiedSpares[id], w.copiedSpoiled[id]
		c.disk.fs.Replace(dataDir, copied)
		next.cores = append(next.cores, c)
	}
	if w.copiesShareList && w.chance(0.5) {
		next.sparesForCopies()
	}
	for _, c := range next.cores {
		next.After(w.upTo(4*w.shape.beat), c.start)
		next.clients = append(next.clients, newClient(next))
	}
	for goesOn := false; !goesOn; next.RunUntil(next.Now() + settleStep) {
		if next.Now() > settleLimit {
			next.fail(Progress, "the copies commit nothing\n%s", next.describe())
		}
		if blocks := next.check.blocks; len(blocks) > 0 {
			last := blocks[len(blocks)-1]
			goesOn = last.Count > 0 && all(next.clients, func(c *client) bool { return c.lastAckedWasSentAt > 0 })
		}
	}
	w.outliveRollback(next)
	w.checkUndoneConditions(next)
	w.checkPositions(epoch, next.check.blocks)
	w.checkFormers(&next.check)
	w.result.Spares += next.result.Spares
	w.result.Forsaken += next.result.Forsaken
}

// secondHistory returns a world with no machines, in which only blocks are checked.
func (w *world) secondHistory() *world {
	next := &world{options: w.options, rng: w.rng, shape: w.shape, loaded: true, drawnAt: startTime.UTC()}
	if w.racing != nil {
		next.racing = newRacing(w.racing.rng)
	}
	next.check = newChecker(next)
	next.check.rolledBack = true
	next.check.deletedBefore = w.check.deletedBefore // No copy has a later trim.
	next.net.lay(next)
	w.sequels = append(w.sequels, next)
	return next
}

// copiedBlock takes a block of the second history. Those that no core cuts again stay zero.
func (k *checker) copiedBlock(c record.Core, b stream.Block) {
	for uint64(len(k.blocks)) < b.Number {
		k.blocks = append(k.blocks, stream.Block{})
	}
	if first := k.blocks[b.Number-1]; first.Number != 0 && (first.Header != b.Header || !bytes.Equal(first.Body, b.Body)) {
		k.w.fail(OneOrder, "core %d has block %+v from the copies, which differs from another's %+v", c, b.Header, first.Header)
	}
	k.blocks[b.Number-1] = b
}

// seen is a command as a reader gets it.
type seen struct {
	content content
	header  stream.Header
}

func (s seen) same(o seen) bool {
	return s.content == o.content && s.header.Time == o.header.Time && s.header.Lease.Time == o.header.Lease.Time
}

func commandsOf(blocks []stream.Block) map[uint64]seen {
	commands := map[uint64]seen{}
	for _, b := range blocks {
		for index, command := range b.Commands {
			commands[index] = seen{contentOf(command), b.Header}
		}
	}
	return commands
}

func (w *world) checkPositions(epoch stream.Epoch, second []stream.Block) {
	was, is := commandsOf(w.check.blocks), commandsOf(second)
	last := second[len(second)-1].Header
	var differs uint64
	for index := uint64(1); index <= uint64(len(was)); index++ {
		old := was[index]
		if now, held := is[index]; differs == 0 && (index >= last.NextIndex() || held && !now.same(old)) {
			differs = index
		}
		if differs == 0 {
			continue
		}
		witness := last
		if next, held := is[index+1]; held {
			witness = next.header
		}
		at := subscribe.Position{Index: index + 1, Epoch: epoch.NumberBefore(old.header.Branch, index+1)}
		admitted, err := at.Admits(epoch, witness.Branch)
		if undo, told := errors.AsType[*subscribe.EpochError](err); admitted || told && undo.FirstIndex > differs {
			w.fail(OneHistory, "the histories differ from index %d, and a reader at %+v gets %v from %+v", differs, at, err, witness)
		}
	}
}

// branchAt returns the branch of the block that holds an index, which must have one.
func (k *checker) branchAt(index uint64) stream.Branch {
	return k.blocks[sort.Search(len(k.blocks), func(i int) bool { return k.blocks[i].NextIndex() > index })].Branch
}

// vote is an accept that a disk has synced.
type vote struct {
	ballot record.Ballot
	// branch is the one that its value begins, if any.
	branch uint64
	at     time.Duration
	// list is the place of the latest among the lists then. The slot was in no block yet, so none of those came after it.
	list int
}

// noteVote keeps those that may have decided a slot. Once that is in a block, a recovery may copy a vote that was never cast.
// So may the recovery after a blackout, and a former machine may cut the block only after that.
func (d *disk) noteVote(a record.Accept) {
	if p := d.core.process; p != nil && !p.standing.recovered && p.node.AfterBlackout() {
		return
	}
	if d.votes == nil {
		d.votes = map[uint64][]vote{}
	}
	if blocks := d.core.w.check.blocks; len(blocks) == 0 || a.Slot > blocks[len(blocks)-1].LastSlot {
		v := vote{a.Ballot, a.Value.Branch, d.core.w.Now(), len(d.core.w.lists) - 1}
		d.votes[a.Slot] = append(d.votes[a.Slot], v)
	}
}

// voteFor returns the last vote for a block's last slot. One that moves the slot to a later branch is not for that block.
func (d *disk) voteFor(h stream.Header) (vote, bool) {
	for _, v := range slices.Backward(d.votes[h.LastSlot]) {
		if v.branch <= h.Branch.Number {
			return v, true
		}
	}
	return vote{}, false
}

func (k *checker) notePromise(r record.Record) {
	if r, ok := r.(record.Voter); ok && r.Promised.Compare(k.promises[r.Branch]) > 0 {
		k.promises[r.Branch] = r.Promised
	}
}

// allowRenaming takes a block in place of its first cut, if a blackout has moved it to a later branch and
// changed nothing else. That is right only if the disks may look like old copies: for a lost disk or an
// unfinished election, no quorum of its own list still has its vote for the block's last slot, under the highest ballot that was
// promised. A core that still has the first cut breaks OneOrder.
func (k *checker) allowRenaming(b stream.Block) {
	first := &k.blocks[b.Number-1]
	if b.Branch.Number <= first.Branch.Number {
		return
	}
	var list int
	for _, c := range k.w.machines {
		v, _ := c.disk.voteFor(first.Header)
		list = max(list, v.list)
	}
	if !k.w.quorum(&k.w.lists[list], func(c *core) bool {
		v, voted := c.disk.voteFor(first.Header)
		return voted && !c.disk.bad && c.disk.trustedAt <= v.at && v.ballot.Compare(k.promises[first.Branch.Number]) >= 0
	}) {
		first.Branch = b.Branch
		k.w.result.Renamed++
	}
}
