package agreement

// Operators who change the cores, and the scenes in which a core is set aside.

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/rigs/forced"
)

// maxMachines bounds the cores that a run ever has.
const maxMachines = 12

// seating follows the lists of cores that were decided.
type seating struct {
	// machines are all that ever were, whether seated, removed or refused.
	machines []*core
	// formers are no longer among them, since spares have replaced them. The oldest is first.
	formers []*core
	// lists has every generation that was seen, and the latest last.
	lists []metadata.Cores
	// vacated has the addresses that cores have moved from.
	vacated []string
	// metadata changes has every decided one for a list.
	metaChanges [][]byte
	// benched are the places that every leader is made to set aside, and covered those that it is to cover.
	benched, covered paxos.Set
	// nominees, if there are any, ask to lead whenever the ballot is not theirs, and no core nominates otherwise.
	nominees paxos.Set
	// asked says that an operator has asked for a change.
	asked bool
	// trap counts down the changes that leaders propose, and is sprung by the one that makes it 0.
	trap int
}

func (w *world) founders() metadata.Cores {
	names := make([]string, w.shape.cores)
	for place := range names {
		names[place] = fmt.Sprint("core-", place)
	}
	return metadata.Founders("simulated", names...)
}

func (w *world) list() *metadata.Cores { return &w.lists[len(w.lists)-1] }

// memberOf reports whether the core is among those of which a list needs a majority.
func (c *core) memberOf(list *metadata.Cores) bool {
	return list.Holds(c.id, c.ticket) && list.Seats[c.id].Role != metadata.Learner
}

func (w *world) membersOf(list *metadata.Cores) []*core {
	return slices.DeleteFunc(slices.Clone(w.machines), func(c *core) bool { return !c.memberOf(list) })
}

func (w *world) majority() int { return len(w.membersOf(w.list()))/2 + 1 }

// holder returns the machine that a list has in a place.
func (w *world) holder(list *metadata.Cores, place record.Core) *core {
	return w.machines[slices.IndexFunc(w.machines, func(c *core) bool { return c.id == place && c.ticket == list.Seats[place].Ticket })]
}

// reseated takes a core's list. Machines that have lost their seats run on.
func (w *world) reseated(list metadata.Cores) {
	if list.Generation <= w.list().Generation {
		return
	}
	w.tracef("the cores are %s", list.Encode())
	w.troubledAt = w.Now()
	w.checkList(list)
	w.checkWitnesses(list)
	w.lists, w.result.Generations = append(w.lists, list), int(list.Generation)
	w.cores = slices.DeleteFunc(slices.Clone(w.machines), func(c *core) bool { return !list.Holds(c.id, c.ticket) })
	w.check.allDurable()
	for _, cmd := range w.check.committed[w.check.beforeChange:] {
		w.check.onMajority(cmd)
	}
}

// checkWitnesses requires that no core is set aside beside a lone witness.
func (w *world) checkWitnesses(next metadata.Cores) {
	with := func(role metadata.Role) int {
		return allCores.Where(func(c record.Core) bool { return next.Seats[c].Role == role }).Len()
	}
	if with(metadata.Aside) > 0 && with(metadata.Voter) < 2 {
		w.fail(Progress, "every commit needs one core in %s", next.Encode())
	}
}

// checkList requires that no change undoes what an operator was granted. A metadata change names the generation
// after the one that it was made from, so none from an old list has just this one.
func (w *world) checkList(next metadata.Cores) {
	last := w.list()
	if !w.check.rolledBack && !slices.ContainsFunc(w.metaChanges, func(m []byte) bool { return bytes.Contains(m, next.Encode()) }) {
		w.fail(OneList, "no metadata change has asked for %s after %s", next.Encode(), last.Encode())
	}
	for _, c := range w.machines {
		had, has := last.Holds(c.id, c.ticket), next.Holds(c.id, c.ticket)
		was, is := last.Seats[c.id], next.Seats[c.id]
		dropped := had && !has && !was.Leaving && next.Generation == last.Generation+1
		moved := had && has && is.Address != was.Address
		movedBack := moved && (is.Address == "" || slices.Contains(w.vacated, is.Address))
		if moved {
			w.vacated = append(w.vacated, was.Address)
		}
		if dropped || movedBack || (has && c.left) || (had && has && was.Leaving && !is.Leaving) {
			w.fail(OneList, "%s follows %s", next.Encode(), last.Encode())
		}
		c.left = c.left || had && !has
	}
}

// quorum reports whether the cores of which something holds include a majority of a list's
// members, not all of them covered or set aside.
func (w *world) quorum(list *metadata.Cores, holds func(*core) bool) bool {
	holders := slices.DeleteFunc(w.membersOf(list), func(c *core) bool { return !holds(c) })
	return 2*len(holders) > len(w.membersOf(list)) && slices.ContainsFunc(holders, func(c *core) bool { return list.Seats[c.id].Role == metadata.Voter })
}

// onMajority requires that a command which has just been committed is on a quorum's disks. A bad disk may have had it.
func (k *checker) onMajority(cmd *command) {
	if w := k.w; !w.quorum(w.list(), func(c *core) bool { return c.disk.bad || c.disk.has(cmd) }) {
		w.fail(Durable, "index %d is committed on no quorum's disks\n%s", cmd.index, w.describe())
	}
}

// goodMajority reports whether more than half of the disks are good in every list so far, since a
// disk may be rolled back to any, and in every list that the changes asked for can lead to.
func (w *world) goodMajority() bool {
	good := func(c *core) bool { return !c.disk.bad }
	var staying, bad int
	for _, c := range w.machines {
		if good(c) && c.memberOf(w.list()) && !c.doomed {
			staying++
		} else if !good(c) {
			bad++
		}
	}
	return staying > bad && all(w.lists, func(list metadata.Cores) bool {
		members := w.membersOf(&list)
		return 2*len(slices.DeleteFunc(slices.Clone(members), good)) < len(members)
	})
}

// changeCores has operators ask for changes, at times several at once.
func (w *world) changeCores() {
	for range pick(w.rng, 1, 1, 2, 3) {
		if p := w.victim().process; p != nil && p.node.Seated() {
			pick(w.rng, w.addCore, w.addCore, w.removeCore, w.removeCore, w.moveCore)(p, p.seats())
		}
	}
}

// changeBesideBadDisks has some disks run low, hang or fail, shortly before or after operators ask for changes.
func (w *world) changeBesideBadDisks() {
	soon := func(event func()) {
		w.After(w.upTo(8*w.shape.beat), func() {
			if w.faulty {
				event()
			}
		})
	}
	for _, c := range w.some(w.victim(), pick(w.rng, 1, 1, w.majority(), len(w.cores))) {
		soon(pick(w.rng, c.disk.runLow, c.disk.runLow, c.disk.slowDown, c.disk.fail))
	}
	soon(w.changeCores)
}

// amend asks for a change, unless the core refuses it at once. While the faults last, half go as operators' requests,
// and the others as metadata changes from a list that may be old.
func (w *world) amend(p *process, list metadata.Cores, place record.Core, seat metadata.Seat) bool {
	metaChange, err := p.node.Amend(list, place, seat)
	if w.tracef("core %d is asked for %+v in place %d: %v", p.id, seat, place, err); err != nil {
		return false
	}
	w.asked = true
	if w.faulty && w.chance(0.5) {
		p.requestSeat(place, list.Seats[place], seat)
		return true
	}
	p.decide(metaChange)
	return true
}

// requestSeat requires that a request which succeeds has been granted.
func (p *process) requestSeat(place record.Core, was, seat metadata.Seat) {
	request := &v1.ChangeCoresRequest{Name: seat.Name}
	switch {
	case was.Role == "":
		add := &v1.AddCore{Place: uint32(place), Ticket: seat.Ticket, Address: seat.Address}
		request.Change = &v1.ChangeCoresRequest_Add{Add: add}
	case was.Address != seat.Address:
		request.Change = &v1.ChangeCoresRequest_Move{Move: &v1.MoveCore{Address: seat.Address}}
	default:
		request.Change = &v1.ChangeCoresRequest_Remove{Remove: &v1.RemoveCore{ShortenRetention: true}}
	}
	p.call(request, func(ctx context.Context) error {
		w, err := p.w, p.steward.ChangeCores(ctx, "operator", request, &metadata.Revocation{})
		is := w.list().Seats[place]
		// The core may have moved on, or left, before the answer came.
		granted := slices.ContainsFunc(w.lists, func(list metadata.Cores) bool { return list.Seats[place].Address == seat.Address })
		if request.GetRemove() != nil {
			granted = is.Leaving || is.Name != seat.Name
		}
		if err == nil && !granted {
			w.After(0, func() { w.fail(OneList, "core %d grants %v, and the seat is %+v", p.id, request, is) })
		}
		return err
	})
}

func (w *world) addCore(p *process, list metadata.Cores) {
	free := (allCores &^ p.node.View().All).Where(func(record.Core) bool { return len(w.machines) < maxMachines })
	if free == 0 {
		return
	}
	place, ticket := pick(w.rng, free.First(), pick(w.rng, slices.Collect(free.All())...)), uint64(len(w.machines))
	name := fmt.Sprint("added-", ticket)
	if w.amend(p, list, place, metadata.Seat{Name: name, Address: w.newAddress(name), Ticket: ticket, Role: metadata.Learner}) {
		c := newMachine(w, place, ticket)
		c.settings = p.settings
		c.disk.copy()
		w.undoAfter(w.upTo(w.lasting()), c.start)
	}
}

func (w *world) removeCore(p *process, list metadata.Cores) {
	c := w.victim()
	if !list.Holds(c.id, c.ticket) {
		return
	}
	was, seat := c.doomed, list.Seats[c.id]
	c.doomed, seat.Leaving = true, true
	c.doomed = w.goodMajority() && w.amend(p, list, c.id, seat) || was
}

// moveCore stops a core, and takes it to a machine with an empty disk, or with any other.
func (w *world) moveCore(p *process, list metadata.Cores) {
	c, lasting := w.victim(), w.lasting()
	w.loseDisk(c, lasting)
	w.After(w.upTo(lasting), func() {
		seat := list.Seats[c.id]
		seat.Address = w.newAddress(seat.Name)
		if w.faulty && p.alive() && list.Holds(c.id, c.ticket) {
			w.amend(p, list, c.id, seat)
		}
	})
}

// haunt restarts a machine that has no seat, perhaps from an old disk.
func (w *world) haunt() {
	if c := pick(w.rng, w.machines...); !slices.Contains(w.cores, c) {
		if w.takeDown(c, w.chance(0.5), w.shape.beat); w.chance(0.5) {
			w.loseDisk(c, w.shape.beat)
		}
	}
}

// setAside has a core set aside for a while, away or not. As that begins or ends, a bare
// majority goes on with it, and some of those lose their disks and are found by the others.
func (w *world) setAside() {
	if w.benched != 0 || len(w.cores) < 3 {
		return
	}
	cores := w.some(w.leader(), len(w.cores))
	aside, lasting := cores[1], 8*w.shape.beat+w.lasting()
	w.tracef("core %d is benched for %v", aside.id, lasting)
	w.bench(aside, pick(w.rng, cores, w.some(aside, len(cores))), lasting)
	if w.chance(0.5) {
		w.takeDown(aside, w.chance(0.5), lasting)
	}
	few := pick(w.rng, cores, slices.Concat(cores[:1], cores[2:]))[:w.majority()]
	w.After(pick(w.rng, w.upTo(lasting), lasting+w.upTo(4*w.shape.beat)), func() {
		if !w.faulty {
			return
		}
		loser, brief := few[pick(w.rng, 0, len(few)-1)], 4*w.shape.beat+w.upTo(2*w.shape.sendEvery)
		loser.disk.copy()
		w.part(setOf(few), brief)
		w.After(brief, func() {
			if w.faulty {
				w.part(setOf(few)&^paxos.Only(loser.id), 8*w.shape.beat+w.lasting())
				w.loseDisk(loser, w.shape.beat)
			}
		})
	})
}

// bench has a core set aside, and the first of the others covered, as many as make a majority with it.
func (w *world) bench(aside *core, others []*core, lasting time.Duration) {
	others = slices.DeleteFunc(slices.Clone(others), func(c *core) bool { return c == aside })
	w.benched, w.covered = paxos.Only(aside.id), setOf(others[:w.majority()-1])
	w.undoAfter(lasting, func() { w.benched = 0 })
}

// layTrap waits for one of the next few changes, and sees to it that there are some.
func (w *world) layTrap() {
	w.trap = 1 + w.rng.IntN(4)
	if w.chance(0.5) {
		w.changeCores()
	} else if w.benched == 0 {
		w.bench(w.victim(), w.some(w.leader(), len(w.cores)), 8*w.shape.beat+w.upTo(w.lasting()))
	}
}

// springTrap follows a leader's poll, in which it may have sent out a change. From then on the others
// do not hear a bare majority, so they accept the change and do not learn that it is decided. That
// majority goes on. Then one of it is cut off, and the rest lose their disks and meet the others.
func (w *world) springTrap(p *process, records []record.Record) {
	if w.trap == 0 || !w.faulty || !p.standing.leading || !slices.ContainsFunc(records, func(r record.Record) bool {
		batch, ok := r.(record.Batch)
		return ok && metadata.Reseats(batch.Entries)
	}) {
		return
	}
	if w.trap--; w.trap > 0 {
		return
	}
	cores := w.some(p.core, len(w.cores))
	if w.chance(0.8) {
		rank := func(c *core) int {
			return slices.Index([]metadata.Role{metadata.Covered, metadata.Learner, metadata.Aside}, w.list().Seats[c.id].Role)
		}
		slices.SortStableFunc(cores[1:], func(a, b *core) int { return rank(b) - rank(a) })
	}
	few := cores[:min(w.majority()+pick(w.rng, 0, 0, 1), len(cores))]
	side, witness := setOf(few), few[min(1, len(few)-1)]
	brief, long := 8*w.shape.beat+4*maxSyncLatency+w.upTo(4*w.shape.sendEvery), 8*w.shape.beat+w.lasting()
	w.tracef("the trap is sprung for %b", side)
	w.blockLinks(false, func() time.Duration { return brief }, func(from, to record.Core) bool { return side.Has(from) && !side.Has(to) })
	w.After(brief-time.Microsecond, func() {
		if !w.faulty {
			return
		}
		w.part(paxos.Only(witness.id), long)
		for _, c := range few {
			if c != witness {
				w.loseDisk(c, w.shape.beat)
			}
		}
	})
}

// part cuts some cores off from the rest.
func (w *world) part(side paxos.Set, lasting time.Duration) {
	w.blockLinks(false, func() time.Duration { return lasting }, func(from, to record.Core) bool { return side.Has(from) != side.Has(to) })
}

// benchingPolicy adds the world's whim to a policy.
type benchingPolicy struct {
	*forced.AgreementPolicy
	w *world
}

func (p benchingPolicy) Plan(v *paxos.View) paxos.Plan {
	plan := p.AgreementPolicy.Plan(v)
	if p.w.nominees != 0 {
		plan.Nominate, plan.Opinion.Successor = p.w.nominees.Has(v.Self) && v.Me().Ballot.Run != v.Me().Run, v.Self
	}
	if p.w.shape.eager && p.w.faulty {
		plan.Pass, plan.Opinion.Ahead = true, v.Me().Gapped()
	}
	if p.w.benched != 0 {
		plan.Benched, plan.Covered = plan.Benched&v.Learners|p.w.benched, p.w.covered
	}
	return plan
}

// seatsSettled reports whether all that was asked for is done, and every running core votes.
func (w *world) seatsSettled() bool {
	return all(w.cores, func(c *core) bool {
		seat := w.list().Seats[c.id]
		return c.gone || (seat.Role == metadata.Voter || seat.Role == metadata.Covered) && !seat.Leaving
	})
}

// loseRegion has one core away for long, and a region covered meanwhile. The cluster must go on after
// that region's power cut. It must also if any other minority dies, and the core then returns.
// Three cores have no witnesses to spare, so they set none aside, and must go on if any other dies.
func (w *world) loseRegion() {
	cores := w.some(w.victim(), len(w.cores))
	away, region := cores[0], cores[1:w.majority()]
	w.tracef("core %d is away", away.id)
	w.benched, w.covered, away.gone = paxos.Only(away.id), setOf(region), true
	away.kill()
	if len(cores) == 3 {
		region = nil
	}
	for start := w.Now(); region != nil && !w.list().Frozen; w.RunUntil(w.Now() + settleStep) {
		if w.Now()-start > settleLimit {
			w.fail(Progress, "core %d is not set aside\n%s", away.id, w.describe())
		}
	}
	w.settle()
	for _, c := range region {
		w.tracef("core %d loses power", c.id)
		c.disk.cutPower()
		w.After(w.lasting(), c.start)
	}
	w.settle()
	w.result.Regions++
	dead := w.some(away, w.majority())[1:]
	if region != nil && setOf(dead)&setOf(region) == 0 {
		dead = nil
	}
	for _, c := range dead {
		w.tracef("core %d is gone", c.id)
		c.gone = true
		c.kill()
	}
	w.benched = 0
	for _, back := range [][]*core{{away}, dead} {
		for _, c := range back {
			c.gone = false
			c.start()
		}
		w.settle()
	}
}
