package agreement

// A core's part in motions, and the driver of its snapshot.Inventory. The bytes are real files on
// the cores' disks, but go from one to another after a delay, and not through the network.

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"syscall"
	"time"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/agreement/sequencer"
	"tidewater.example/tidewater/internal/storage/snapshot"
	"tidewater.example/tidewater/internal/storage/trim"
	"tidewater.example/tidewater/internal/stream"
)

// slowestAnswer is how many beats it may take a core to say that it holds a snapshot.
const slowestAnswer = 8

// keeper is part of a process.
type keeper struct {
	seq       *sequencer.Sequencer
	proposer  facts.Proposer
	inventory *snapshot.Inventory
	// unstored has the facts that wait for the log, in order.
	unstored []unstored
	// undecided counts the motions that have not been acted on.
	undecided int
	// sweeping and retaining say that such a motion is among those.
	sweeping, retaining bool
	follower            *trim.Follower
	// reread is the last round in which it has read all for a removal.
	reread uint64
}

type unstored struct {
	block  uint64
	docket facts.Docket
	then   func()
}

func (p *process) startKeeper(seq *sequencer.Sequencer) {
	inventory := snapshot.NewInventory(p.log, seq.Docket(), !p.node.View().Me().Sure, 0)
	p.keeper = keeper{seq: seq, inventory: inventory, follower: trim.NewFollower(p.log)}
	if p.w.lines == nil {
		return
	}
	p.w.lines.docket(p.id, seq.Docket())
	p.node.AwaitSnapshots(inventory.OwesMajority)
	p.node.CountSnapshots(inventory.Owes)
	p.node.AwaitRereads(func() uint64 { return p.reread })
}

// stored returns the facts that the log holds.
func (p *process) stored() facts.Docket { return p.inventory.Docket() }

// decide proposes a motion, and tells its verdict once the log holds that.
func (p *process) decide(m facts.Motion, then func(error)) {
	p.do(func() {
		p.undecided++
		if err := p.proposer.Propose(p.w.rng.Uint64()|1, m, func(verdict error) {
			p.w.tracef("core %d's %T%+v ends with %v", p.id, m, m, verdict)
			p.whenStored(func() { p.undecided--; then(verdict) })
		}); err != nil {
			p.w.fail(NoFailure, "core %d cannot propose: %v", p.id, err)
		}
	})
}

func (p *process) whenStored(then func()) {
	p.unstored = append(p.unstored, unstored{p.seq.Last().Number, p.seq.Docket(), then})
}

func (p *process) submitMotions(now time.Duration) {
	for p.proposer.Waiting() {
		if room, _ := p.node.Room(now, sequencer.MaxSlotBytes); room == 0 {
			return
		}
		p.node.Submit(now, p.proposer.Take(p.seq.Docket()))
	}
}

// settleMotions follows a poll.
func (p *process) settleMotions(abandoned bool) {
	known := p.stored()
	if len(p.unstored) > 0 {
		known = p.unstored[len(p.unstored)-1].docket
	}
	docket := p.seq.Docket()
	p.w.check.deletedBefore = max(p.w.check.deletedBefore, docket.State.DeletedBefore())
	if p.w.reseated(docket.State.Cores); docket.Count != known.Count && p.w.lines != nil {
		p.w.lines.docket(p.id, docket)
		p.whenStored(func() {})
	}
	p.proposer.Settle(docket, abandoned)
	for len(p.unstored) > 0 && p.unstored[0].block <= p.log.Last().Number {
		next := p.unstored[0]
		p.unstored = p.unstored[1:]
		p.inventory.Take(next.docket)
		next.then()
	}
}

// lingerUntil returns how long bytes wait for a publisher or a reader. While the faults last
// they do not, as if all were slow, so that sweeps keep crossing them.
func (w *world) lingerUntil() time.Duration {
	if w.faulty {
		return 0
	}
	return w.Now() + 2*slowestAnswer*w.shape.beat
}

// hold gets a good copy of a snapshot onto the core's disk.
func (p *process) hold(s stream.Snapshot) error {
	if p.inventory.Hold(s, p.w.lingerUntil()) {
		return nil
	}
	problem := snapshot.ErrNowhere
	for _, c := range p.w.cores {
		switch peer := c.process; {
		case peer == nil:
			problem = snapshot.ErrUnsent
		case peer.inventory.Has(s):
			state, err := peer.log.ReadChunk(s, 0)
			if err == nil {
				return p.writeSnapshot(s, state)
			}
			peer.inventory.Checked(s, err)
		}
	}
	return problem
}

func (p *process) writeSnapshot(s stream.Snapshot, state []byte) error {
	spare, accept := func(int64) int64 { return 0 }, func(stream.Snapshot) error { return nil }
	_, err := p.log.WriteSnapshot(s.Index, bytes.NewReader(state), spare, accept)
	if p.tolerate(err) {
		p.inventory.Written(s, p.w.lingerUntil())
	}
	return err
}

// tolerate reports success. A full disk costs only the snapshot, and any other failure the process.
func (p *process) tolerate(err error) bool { return !errors.Is(err, syscall.ENOSPC) && p.disk.try(err) }

// holders counts the running members that say they have a snapshot.
func (w *world) holders(s facts.Snapshot) (count int) {
	for _, c := range w.membersOf(w.list()) {
		if c.process != nil && c.process.inventory.Has(s.Snapshot) {
			count++
		}
	}
	return count
}

func (p *process) finds(s facts.Snapshot) bool {
	return p.inventory.Has(s.Snapshot) || p.w.holders(s) > 0
}

// fetch takes one snapshot in a round, so that a core recovers with some to go, as on a thin line.
func (p *process) fetch() {
	lacking := p.inventory.Lacking()
	elsewhere, problems := map[stream.Snapshot]bool{}, map[stream.Snapshot]error{}
	for _, s := range lacking {
		elsewhere[s.Snapshot] = p.w.holders(s) >= p.w.majority()
	}
	p.inventory.SetElsewhere(elsewhere)
	for _, s := range lacking {
		err := p.hold(s.Snapshot)
		if err == nil || !p.alive() {
			return
		}
		problems[s.Snapshot] = err
	}
	p.inventory.Fetched(problems, p.standing.sure)
}

// doChores fetches, rereads, sweeps and trims.
func (p *process) doChores() {
	for _, chore := range []func(){p.fetch, p.readOffers, p.rereadForRemoval, p.proposeSweep, p.retain} {
		if p.alive() {
			chore()
		}
	}
}

// readOffers requires that the core serves each snapshot that it offers, with the bytes that were published.
func (p *process) readOffers() {
	catalog, _ := p.inventory.Catalog()
	for _, offer := range catalog.Offers() {
		s, served := p.inventory.Serve(offer.ChunkHeader(0).Number, p.w.lingerUntil())
		if !served {
			p.w.fail(OneSnapshot, "core %d offers %+v, and does not serve it", p.id, offer)
		}
		state, err := p.log.ReadChunk(s.Snapshot, 0)
		if err == nil && !bytes.Equal(state, p.w.lines.states[offer.Hash]) {
			p.w.fail(OneSnapshot, "core %d serves %x for %+v", p.id, state, offer)
		}
		p.inventory.Checked(s.Snapshot, err)
	}
}

func (p *process) proposeSweep() {
	if unwanted := p.inventory.Unwanted(p.w.Now()); len(unwanted) > 0 && !p.sweeping {
		p.sweeping = true
		p.decide(unwanted.Motion(), func(verdict error) {
			if p.sweeping = false; verdict == nil {
				p.w.After(p.w.dawdle(slowestAnswer*p.w.shape.beat), func() { p.do(func() { p.sweep(unwanted) }) })
			}
		})
	}
}

// dawdle returns how long a chore waits between two steps, so that others cross it while the faults last.
func (w *world) dawdle(most time.Duration) time.Duration {
	if !w.faulty {
		return 0
	}
	return w.upTo(most)
}

func (p *process) sweep(unwanted snapshot.Unwanted) {
	gone := p.inventory.Sweep(p.w.Now(), unwanted)
	slices.SortFunc(gone, func(a, b stream.Snapshot) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), bytes.Compare(a.Hash[:], b.Hash[:]))
	})
	for _, s := range gone {
		if !p.tolerate(p.log.RemoveSnapshot(s)) {
			break
		}
	}
	p.w.lines.durable()
}
