package agreement

// Publishers and operators, and the checks of what the cores decide for them.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/client/publish"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

// Nobody withdraws from the line steady or retires it, so all that it acknowledges must stand.
const steady, fickle = "steady", "fickle"

// longState has two chunks, and no byte of the second is where the first has it.
var longState = bytes.Repeat([]byte{1, 2, 3}, stream.ChunkBytes/3+100)

// lines knows what was asked and answered, and none of the rules by which metadata changes are judged.
type lines struct {
	w *world
	// states has the bytes of each hash, and offeredAt when each was first offered at an index.
	states    map[[sha256.Size]byte][]byte
	offeredAt map[stream.Snapshot]time.Duration
	// needed is the least majority that has been asked to hold each.
	needed    map[stream.Snapshot]int
	lastIndex uint64
	// acked is by index, for the steady line, and newest the highest of those.
	acked  map[uint64]stream.Snapshot
	newest uint64
	// dockets has the encoding of each by its count, and places the count at each proposal's verdict.
	metaTables map[uint64][]byte
	places     map[uint64]uint64
	latest     metadata.Table
	// givenUpBefore is the furthest that an operator has asked to trim past the snapshots.
	givenUpBefore uint64
}

// startLines has somebody publish, trim or read now and then.
func (w *world) startLines() {
	l := &lines{
		w: w, states: map[[sha256.Size]byte][]byte{}, offeredAt: map[stream.Snapshot]time.Duration{},
		needed: map[stream.Snapshot]int{}, acked: map[uint64]stream.Snapshot{}, metaTables: map[uint64][]byte{}, places: map[uint64]uint64{},
	}
	w.lines = l
	gap := w.between(100*time.Millisecond, 2*time.Second)
	var ask, chores func()
	ask = func() {
		for range pick(w.rng, 1, 2, 3) { // at about the same time, so that they race
			if p := pick(w.rng, w.cores...).process; p != nil && w.loaded && w.check.highestIndex > 0 {
				pick(w.rng, l.publish, l.publish, l.publish, l.operate)(p)
			}
		}
		w.After(w.upTo(2*gap), ask)
	}
	chores = func() {
		if p := pick(w.rng, w.cores...).process; p != nil {
			p.do(func() {
				p.reportDisk()
				p.readOffers()
				p.evenOut()
			})
		}
		w.After(w.upTo(stream.DeliveryDeadline/4/time.Duration(len(w.cores))), chores)
	}
	w.After(gap, ask)
	w.After(gap, chores)
}

func (l *lines) publish(p *process) {
	w := l.w
	state := []byte{byte(w.rng.IntN(2))}
	if state[0] == 1 && w.options.Seed%11 == 0 {
		state = longState
	}
	l.lastIndex = pick(w.rng, max(l.lastIndex, 1), w.check.highestIndex, 1+w.rng.Uint64N(w.check.highestIndex+1))
	s := stream.Snapshot{Index: l.lastIndex, Size: int64(len(state)), Hash: sha256.Sum256(state)}
	if _, known := l.offeredAt[s]; !known {
		l.states[s.Hash], l.offeredAt[s] = state, w.Now()
	}
	s.Application = pick(w.rng, steady, steady, fickle)
	p.call(s, func(ctx context.Context) error { return p.publish(ctx, s, state) })
}

func (p *process) publish(ctx context.Context, s stream.Snapshot, state []byte) error {
	w, unnamed, sum := p.w, s, s.Hash[:]
	unnamed.Application = ""
	p.publishing = append(p.publishing, unnamed)
	epoch, calm, began := p.epochOf(s.Index), p.calm(), w.Now()
	heading := &v1.CheckRequest{Application: s.Application, Index: s.Index, Epoch: epoch}
	_, err := p.steward.Keeper.Publish(ctx, heading, bytes.NewReader(state), &sum)
	i := slices.Index(p.publishing, unnamed)
	p.publishing = slices.Delete(p.publishing, i, i+1)
	if err == nil {
		w.After(0, func() { w.lines.acknowledged(p.id, s) })
	} else if !p.explainsFailedPublication(err, !calm || w.troubledAt >= began) && !p.namesAnotherBranch(err, s.Index, epoch) && !p.splitsAGroup(err, s.Index) {
		w.After(0, func() { w.fail(NoFailure, "core %d fails to publish %+v: %v", p.id, s, err) })
	}
	return err
}

// splitsAGroup reports whether an error rightly refuses an index within a group.
func (p *process) splitsAGroup(err error, index uint64) bool {
	return errors.Is(err, publish.ErrInvalid) && slices.ContainsFunc(p.w.check.blocks, func(b stream.Block) bool {
		return b.FirstIndex <= index && index < b.NextIndex() && b.CheckEnd(index) != nil
	})
}

// namesAnotherBranch reports whether an error rightly says that a command is not of an epoch. A core that is behind guesses that.
func (p *process) namesAnotherBranch(err error, index, epoch uint64) bool {
	return history.Refuses(err) && p.epochOf(index) != epoch
}

func (p *process) epochOf(index uint64) uint64 {
	branch := p.log.Last().Branch
	if index < p.log.Last().NextIndex() {
		branch = p.w.check.branchAt(index)
	}
	return p.log.Epoch().NumberBefore(branch, index+1)
}

// calm reports whether no fault is in force, and this core is one of a quorum that votes.
func (p *process) calm() bool {
	w := p.w
	well := func(c *core) bool {
		return c.memberOf(w.list()) && c.process != nil && c.process.pauses == 0 && c.process.away() == "" && !c.process.standing.late
	}
	return !w.faulty && well(p.core) && w.quorum(w.list(), well)
}

// explainsFailedPublication reports whether an error is a refusal, or comes of a fault of this disk, or of trouble among the cores.
func (p *process) explainsFailedPublication(err error, troubled bool) bool {
	causes := slices.Concat([]error{publish.ErrUnnamed, publish.ErrAhead, publish.ErrOutdated}, p.faults(), p.lacks())
	_, conflicts := errors.AsType[*publish.ConflictError](err)
	_, trimmed := errors.AsType[*subscribe.TrimmedError](err)
	var waits []string
	if troubled {
		causes = append(causes, metadata.ErrUnknown)
		waits = []string{"the core does not vote", "no majority of the cores has", "this core's disk does not take"}
	}
	return conflicts || trimmed || slices.ContainsFunc(waits, func(wait string) bool { return strings.Contains(err.Error(), wait) }) ||
		explains(causes, err)
}

func (l *lines) noteMajority(s stream.Snapshot, majority int) {
	l.needed[s] = min(cmp.Or(l.needed[s], majority), majority)
}

// stored returns the metadata that the log holds.
func (p *process) stored() metadata.Table { return p.inventory.MetaTable() }

// readOffers requires that the core serves each snapshot that it offers, with the bytes that were published.
func (p *process) readOffers() {
	catalog, _ := p.inventory.Catalog()
	for _, offer := range catalog.Offers() {
		last := int((offer.Size - 1) / stream.ChunkBytes)
		chunk, err := p.steward.Keeper.ReadBlock(offer.ChunkHeader(last).Number)
		if _, refused := errors.AsType[*subscribe.TrimmedError](err); refused {
			p.w.fail(OneSnapshot, "core %d offers %+v, and does not serve it", p.id, offer)
		}
		if err == nil && !bytes.Equal(chunk.Body, p.w.lines.states[offer.Hash][last*stream.ChunkBytes:]) {
			p.w.fail(OneSnapshot, "core %d serves %x for %+v", p.id, chunk.Body, offer)
		}
	}
}

// obtainable reports whether a running core says that it has a snapshot.
func (w *world) obtainable(s metadata.Snapshot) bool {
	has := func(c *core) bool { return c.process != nil && c.process.inventory.Has(s.Snapshot) }
	return slices.ContainsFunc(w.cores, has)
}

func (l *lines) operate(p *process) {
	w := l.w
	before := pick(w.rng, w.check.highestIndex+1, l.newest+1, w.rng.Uint64N(w.check.highestIndex+1))
	switch w.rng.IntN(3) {
	case 0:
		p.askTrim(before)
	case 1:
		p.decide(metadata.Withdraw{Application: fickle, Index: p.stored().State.Lines[fickle].Newest().Index})
	default:
		p.decide(metadata.Retire{Application: fickle})
	}
}

func (l *lines) acknowledged(c record.Core, s stream.Snapshot) {
	if l.w.result.Snapshots++; s.Application != steady {
		return
	}
	if first, known := l.acked[s.Index]; known && first != s {
		l.w.fail(OneSnapshot, "core %d acknowledges %+v, and %+v was acknowledged too", c, s, first)
	}
	l.acked[s.Index], l.newest = s, max(l.newest, s.Index)
	l.standing()
}

// metadata table takes a core's metadata, whenever it starts or they change.
func (l *lines) metaTable(c record.Core, d metadata.Table) {
	w, encoded := l.w, d.Encode()
	if first, known := l.metaTables[d.Count]; known && !bytes.Equal(first, encoded) {
		w.fail(OneOrder, "core %d has the metadata %s, and another had %s", c, encoded, first)
	}
	if l.metaTables[d.Count] = encoded; d.Count <= l.latest.Count {
		return
	}
	for i, ruling := range d.Latest {
		place := d.Count - uint64(len(d.Latest)-1-i)
		if first, known := l.places[ruling.ID]; known && first != place {
			w.fail(ExactlyOnce, "core %d has judged the metadata change %d in places %d and %d", c, ruling.ID, first, place)
		}
		l.places[ruling.ID] = place
	}
	w.checkExpiry(l.latest.State, d.State)
	l.latest, w.result.MetaChanges = d, int(d.Count)
	l.standing()
	l.durable()
}

// standing requires that a new reader of the steady line gets all that was acknowledged, and can go on from there.
func (l *lines) standing() {
	state := l.latest.State
	for _, s := range state.Snapshots() {
		if branch := l.w.check.branchAt(s.Index); s.BranchNumber() != branch.Before(s.Index+1) {
			l.w.fail(OneHistory, "the command of the snapshot %+v is in the branch %+v", s, branch)
		}
	}
	newest := state.Lines[steady].Newest().Index
	passed := newest > 0 && max(newest+1, l.givenUpBefore) < state.DeletedBefore()
	if newest < l.newest || newest > l.w.check.highestIndex || passed {
		l.w.fail(OneSnapshot, "a snapshot at index %d was acknowledged, and the metadata is %+v", l.newest, state)
	}
}

// durable requires that a majority has each snapshot that counts, but for disks that went bad since it was offered.
func (l *lines) durable() {
	w := l.w
	for _, s := range l.latest.State.Snapshots() {
		s.Application = ""
		name, holders := fmt.Sprintf("%d-%x.snapshot", s.Index, s.Hash), 0
		for _, c := range w.machines {
			if c.disk.bad || c.disk.trustedAt >= l.offeredAt[s.Snapshot] || c.disk.holds(name) {
				holders++
			}
		}
		if holders < l.needed[s.Snapshot] {
			w.fail(Durable, "only %d disks have the snapshot at index %d\n%s", holders, s.Index, w.describe())
		}
	}
}

func (d *disk) holds(name string) bool {
	entries, err := d.fs.List(dataDir)
	if err != nil {
		d.core.w.fail(NoFailure, "core %d's disk cannot be listed: %v", d.core.id, err)
	}
	return slices.ContainsFunc(entries, func(e vfs.Entry) bool { return e.Name == name })
}

// settled reports whether a core has answered all calls, and has the latest metadata, their trim point,
// their snapshots and no others.
func (l *lines) settled(c *core) bool {
	p := c.process
	if l == nil || p == nil {
		return true
	}
	stocked := !slices.ContainsFunc(p.inventory.Lacking(), l.w.obtainable) &&
		len(p.inventory.Unwanted(math.MaxInt64)) == 0
	return p.calls == 0 && p.stored().Count == l.latest.Count && stocked && p.retained() && p.saysReady()
}

// saysReady reports whether the status waits for nothing, or else for a snapshot that the core does lack.
func (p *process) saysReady() bool {
	status := &v1.NodeStatus{Agreement: &v1.Agreement{}}
	p.steward.Keeper.Describe(status)
	return status.GetWaitingFor() == "" || len(p.inventory.Lacking()) > 0
}
