package agreement

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/rigs/forced"
)

// unleash starts the cores and the faults. Each seed uses some kinds of fault
// and not others, which reaches more states than always using all.
func (w *world) unleash() {
	kinds := []func(){
		w.partition, w.cutLinks, w.changeWeather, w.slowLink, w.pause, w.freeze, w.bendClock, w.slowDisk, w.failDisk,
		w.crash, w.loseDisks, w.blackout, w.trim, w.retune, w.handOver, w.ambush, w.copyAll,
		w.changeCores, w.changeCores, w.haunt, w.setAside, w.layTrap, w.replaceSome, w.rot, w.changeBesideBadDisks,
	}
	share := pick(w.rng, 0.2, 0.5, 1)
	kinds = append(slices.DeleteFunc(kinds, func(func()) bool { return !w.chance(share) }), w.copyDisk)
	w.deal(append(kinds, w.gapFaults(len(kinds))...))
}

// deal starts the cores, and faults of some kinds.
func (w *world) deal(kinds []func()) {
	gap := w.between(100*time.Millisecond, time.Second)
	if w.shape.latest && !w.options.Harsh {
		gap *= 2 // A gap opens only while commits go on.
	}
	var next func()
	next = func() {
		if w.faulty {
			w.result.Faults++
			pick(w.rng, kinds...)()
			w.After(w.upTo(2*gap), next)
		}
	}
	w.After(w.upTo(time.Second), next)

	common, alike := w.drawSettings(), w.chance(0.7)
	for _, c := range w.cores {
		if c.settings = common; !alike {
			c.settings = w.drawSettings()
		}
		w.tracef("core %d is tuned %+v", c.id, c.settings)
		c.start()
	}
}

func (w *world) drawSettings() forced.Settings {
	mode := pick(w.rng, forced.SelfTuned, forced.SelfTuned, forced.SelfTuned, forced.Random, forced.Random, forced.HairTrigger, forced.Sluggish)
	if w.options.RandomPolicies {
		mode = forced.Random
	}
	return forced.Settings{Mode: mode, ChangeEvery: w.between(10*time.Millisecond, 2*time.Second)}
}

// lasting draws how long a fault lasts.
func (w *world) lasting() time.Duration { return w.between(w.shape.beat, 3*time.Second) }

// undoAfter undoes a fault after a while, or at the mending if that is sooner.
func (w *world) undoAfter(wait time.Duration, undo func()) {
	w.At(min(w.Now()+wait, w.shape.faultsFor), undo)
}

// leader returns the running core that leads under the highest ballot, or any.
func (w *world) leader() *core {
	found, highest := pick(w.rng, w.cores...), record.Ballot{}
	for _, c := range w.cores {
		if p := c.process; p != nil && p.standing.leading && p.standing.ballot.Compare(highest) > 0 {
			found, highest = c, p.standing.ballot
		}
	}
	return found
}

// victim is the leader half the time.
func (w *world) victim() *core { return pick(w.rng, w.leader(), pick(w.rng, w.cores...)) }

// some returns count cores, of which first is the first.
func (w *world) some(first *core, count int) []*core {
	cores := []*core{first}
	for _, i := range w.rng.Perm(len(w.cores)) {
		if len(cores) < count && w.cores[i] != first {
			cores = append(cores, w.cores[i])
		}
	}
	return cores
}

func setOf(cores []*core) (set paxos.Set) {
	for _, c := range cores {
		set |= paxos.Only(c.id)
	}
	return set
}

// blockLinks cuts or stalls the links that picked picks, each for its own time.
func (w *world) blockLinks(stall bool, lasting func() time.Duration, picked func(from, to record.Core) bool) {
	places := setOf(w.machines)
	for from := range places.All() {
		for to := range places.All() {
			if from != to && picked(from, to) {
				d := lasting()
				w.tracef("link %d to %d is blocked for %v, stall %v", from, to, d, stall)
				w.undoAfter(d, w.net.block(from, to, stall))
			}
		}
	}
}

// partition parts some cores from the rest, one way or both, perhaps but for a bridge.
func (w *world) partition() {
	side := setOf(w.some(w.victim(), 1+w.rng.IntN(len(w.cores))))
	oneWay, inward, bridge, d := w.chance(0.3), w.chance(0.5), record.Core(w.rng.IntN(3*len(w.cores))), w.lasting()
	w.blockLinks(w.chance(0.5), func() time.Duration { return d + w.upTo(d/4) }, func(from, to record.Core) bool {
		return side.Has(from) != side.Has(to) && from != bridge && to != bridge && (!oneWay || side.Has(to) == inward)
	})
}

func (w *world) cutLinks() {
	share := w.rng.Float64()
	w.blockLinks(w.chance(0.5), w.lasting, func(_, _ record.Core) bool { return w.chance(share) })
}

func (w *world) changeWeather() {
	r := w.rng
	w.net.weather = weather{
		loss: pick(r, 0, 0.01, 0.1, 0.4), repeats: pick(r, 0, 0.02, 0.3), stragglers: pick(r, 0, 0.01, 0.2),
		jitter: pick(r, 0, w.shape.beat/4, 4*w.shape.beat),
	}
	w.tracef("%+v", w.net.weather)
}

func (w *world) slowLink() {
	from, to, extra := w.victim().id, pick(w.rng, w.cores...).id, w.lasting()/4
	w.tracef("link %d to %d is slower by %v", from, to, extra)
	w.net.links[from][to].extra += extra
	w.undoAfter(w.lasting(), func() { w.net.links[from][to].extra -= extra })
}

func (w *world) pause() {
	if p, d := w.victim().process, w.lasting(); p != nil {
		w.tracef("core %d pauses for %v", p.id, d)
		p.pauses++
		w.undoAfter(d, p.resume)
	}
}

func (w *world) freeze() { w.pauseAll(min(w.lasting(), w.shape.faultsFor-w.Now())) }

func (w *world) bendClock() {
	c, jump, rate := w.victim(), pick(w.rng, 0, w.lasting(), time.Hour), pick(w.rng, 0.1, 0.9, 1, 1.1, 4)
	w.tracef("core %d's clock jumps by %v and runs at %v", c.id, jump, rate)
	c.clock.set(w.Now(), jump, rate)
	w.misset(c)
}

func (w *world) slowDisk() { w.victim().disk.slowDown() }

func (w *world) failDisk() { w.victim().disk.fail() }

// takeDown kills a core or cuts its power, and starts it again later.
func (w *world) takeDown(c *core, powerCut bool, lasting time.Duration) {
	w.tracef("core %d is down for %v, power cut %v", c.id, lasting, powerCut)
	if c.kill(); powerCut {
		c.disk.cutPower()
	}
	w.undoAfter(lasting, c.start)
}

func (w *world) crash() { w.takeDown(w.victim(), w.chance(0.5), w.lasting()/2) }

func (w *world) blackout() {
	powerCut := w.chance(0.7)
	for _, c := range w.some(w.victim(), pick(w.rng, w.majority(), len(w.cores))) {
		w.takeDown(c, powerCut, w.lasting()/4)
	}
	if w.chance(0.5) {
		w.loseDisks()
	}
}

func (w *world) loseDisk(c *core, lasting time.Duration) {
	if c.disk.mayGoBad() {
		w.takeDown(c, w.chance(0.7), lasting)
		c.disk.spoil()
	}
}

func (w *world) loseDisks() {
	for _, c := range w.some(w.victim(), 1+w.rng.IntN(w.majority())) {
		w.loseDisk(c, w.lasting()/4)
	}
}

func (w *world) copyDisk() { pick(w.rng, w.cores...).disk.copy() }

// ambush sets the scene in which a lost disk is most dangerous, in three acts.
// The leader goes on with a few cores. One of those loses its disk, and is found
// by the others. Then one of the others crosses over to the leader.
func (w *world) ambush() {
	if len(w.cores) == 1 {
		return
	}
	cores, few := w.some(w.leader(), len(w.cores)), max(w.majority()-w.rng.IntN(2), 2)
	side, loser, crosser := setOf(cores[:few]), cores[few-1], cores[len(cores)-1]
	if !w.options.RandomPolicies && w.chance(0.5) {
		for _, c := range cores {
			c.tune(forced.Settings{Mode: forced.Sluggish}) // so that the ballot outlasts it
		}
	}
	act := func(at time.Duration, side paxos.Set, lasting time.Duration, first func()) {
		w.After(at, func() {
			if w.faulty {
				first()
				w.blockLinks(w.chance(0.2), func() time.Duration { return lasting + time.Microsecond }, func(from, to record.Core) bool {
					return side.Has(from) != side.Has(to)
				})
			}
		})
	}
	brief, long := 2*w.shape.beat+w.upTo(2*w.shape.sendEvery), 8*w.shape.beat+w.between(50*time.Millisecond, time.Second)
	act(0, side, brief, loser.disk.copy)
	act(brief, side&^paxos.Only(loser.id), long, func() { w.loseDisk(loser, w.shape.beat) })
	act(brief+long, side&^paxos.Only(loser.id)|paxos.Only(crosser.id), long, func() {})
}

func (w *world) retune() {
	settings := w.drawSettings()
	for _, c := range w.some(w.victim(), pick(w.rng, 1, len(w.cores))) {
		w.tracef("core %d is tuned %+v", c.id, settings)
		c.tune(settings)
	}
}

// handOver restarts a core as an operator would.
func (w *world) handOver() {
	if p := w.victim().process; p != nil {
		w.tracef("core %d is leaving", p.id)
		p.do(p.node.Leave)
		w.undoAfter(w.lasting()/4, func() {
			if p.alive() {
				w.takeDown(p.core, false, w.lasting()/4)
			}
		})
	}
}

// mend ends the faults that undoAfter has not.
func (w *world) mend() {
	w.tracef("all is mended")
	w.faulty, w.net.weather = false, weather{}
	for _, c := range w.machines {
		c.disk.fs.SetHook(nil)
		c.clock.set(w.Now(), 0, 1)
		c.tune(forced.Settings{})
		c.start()
	}
}

// loseMinority stops some cores for good. The rest may then be restarted, be
// left with the fewest links that join them, or have to refill an empty disk.
func (w *world) loseMinority() {
	cores := w.some(w.victim(), len(w.cores))
	lost := w.rng.IntN(len(cores) - w.majority() + 1)
	for _, c := range cores[:lost] {
		w.tracef("core %d is gone", c.id)
		c.gone = true
		c.kill()
	}
	switch rest := cores[lost:]; w.rng.IntN(4) {
	case 0:
		for _, c := range rest {
			w.tracef("core %d is restarted", c.id)
			c.kill()
			w.After(w.upTo(w.shape.beat), c.start)
		}
	case 1:
		w.leaveTree(rest)
	case 2:
		if c := rest[0]; len(rest) > w.majority() && c.disk.mayGoBad() {
			c.disk.cutPower()
			c.disk.spoil()
			c.start()
		}
	}
}

// leaveTree cuts all links but those of a tree, which is often a star.
func (w *world) leaveTree(cores []*core) {
	star := w.chance(0.5)
	for i, c := range cores[1:] {
		parent := cores[0]
		if !star {
			parent = pick(w.rng, cores[:i+1]...)
		}
		w.tracef("core %d keeps its link to %d", c.id, parent.id)
		for _, other := range cores[:i+1] {
			if other != parent {
				w.net.block(c.id, other.id, false)
				w.net.block(other.id, c.id, false)
			}
		}
	}
}
