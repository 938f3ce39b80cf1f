package main

// Racers read a few hot keys, and write them under a condition, or without one.

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"sync"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
)

const (
	// The depots keep the latest commands under hotKeys, and submit for their callers as the client depot.
	hotKeys, depot         = "hot/", "depot"
	viewSnapshots          = "latest"
	regions, keysPerRegion = 2, 3
)

var reasonsInGo = map[tidewater.RejectReason]history.Reason{
	tidewater.RejectedChanged: history.Changed, tidewater.RejectedTooOld: history.TooOld, tidewater.RejectedOtherHistory: history.OtherHistory,
}

// lookup is an answer of a depot's view, with its whole position.
type lookup struct {
	history.Lookup
	position tidewater.Position
}

// change is a group, or a plain command.
type change struct {
	history.Group
	commands []tidewater.KeyedCommand
	plain    bool
	since    *tidewater.Position
	check    []string
	sender   string
}

// racer draws one writer's changes.
type racer struct {
	*workload
	random *rand.Rand
	sender string
	// nameless says that the record may have to know its commands by their bytes, so that none may be empty.
	nameless bool
	// last is what it has read last, if anything.
	last  *lookup
	draws int
}

func (w *workload) startRacers() {
	for _, site := range sites[:2] {
		w.spawn(&w.writers, func(random *rand.Rand) { w.newRacer(random, "operator").raceInGo(site) })
	}
	for _, naming := range []naming{nameless, registered, inSession} {
		w.spawn(&w.writers, func(random *rand.Rand) {
			(&jsonRacer{racer: w.newRacer(random, "operator"), nodes: w.cores, naming: naming}).race()
		})
		w.spawn(&w.writers, func(random *rand.Rand) {
			(&jsonRacer{racer: w.newRacer(random, depot), nodes: w.depots, naming: naming}).race()
		})
	}
}

// newRacer begins with what was read last before a restore, if there was one.
func (w *workload) newRacer(random *rand.Rand, sender string) *racer {
	return &racer{workload: w, random: random, sender: sender, last: w.undoneLookup}
}

func (r *racer) someKeys() []string {
	region, keys := r.random.IntN(regions), []string{}
	for key := range keysPerRegion {
		keys = append(keys, fmt.Sprintf("%s%d/%d", hotKeys, region, key))
	}
	return shuffled(r.random, keys)[:1+r.random.IntN(keysPerRegion)]
}

// draw mostly reads, and stands on that. Now and then, or if the read fails, it stands on the one before.
func (r *racer) draw() change {
	c, keys := change{sender: r.sender}, r.someKeys()
	way := r.random.IntN(10)
	if r.draws++; r.draws == 1 && r.last != nil {
		way = 2
	}
	switch way {
	case 0:
		c.plain, keys = true, keys[:1]
	case 1:
	default:
		if way > 2 {
			if l := r.lookUp(r.random, pick(r.random, r.depots), keys, r.random.IntN(5) == 0); l != nil {
				r.last = l
			}
		}
		if r.last != nil {
			read := shuffled(r.random, r.last.Keys)
			written := 1 + r.random.IntN(len(read))
			c.Since, c.since, keys, c.check = &r.last.Lookup, &r.last.position, read[:written], read[written:]
		}
	}
	if !c.plain && r.random.IntN(10) == 0 {
		keys = append(keys[:len(keys):len(keys)], keys[0])
	}
	for _, key := range keys {
		made := r.newCommand(r.random, distinctSize)
		if made.size = min(made.size, history.MaxCommandBytes/(keysPerRegion+1)); !r.nameless && r.random.IntN(10) == 0 {
			made.size = 0
		}
		c.Commands, c.commands = append(c.Commands, made.number), append(c.commands, tidewater.KeyedCommand{Key: key, Data: made.bytes()})
	}
	r.write(func(h *history.History) { h.Groups = append(h.Groups, c.Group) })
	return c
}

// endChange records an attempt at a change, from what it was told of the first command.
func (w *workload) endChange(c change, first history.Attempt) {
	switch {
	case first.Rejection.Reason == history.Changed:
		w.losses.Add(1)
	case first.Outcome == history.Committed && c.since != nil && len(c.commands) > 1:
		w.wins.Add(1)
		w.lastWin.Store(first.Index)
	}
	for i := len(c.commands) - 1; i >= 0; i-- { // so that the highest index is never within a group
		a, command := first, c.commands[i]
		a.Command, a.Key, a.Content = c.Commands[i], command.Key, labelled(c.sender, command.Key, command.Data)
		if a.Name.Seq != 0 {
			a.Name.Seq += uint64(i)
		}
		if a.Outcome == history.Committed {
			a.Index += uint64(i)
		}
		w.end(a)
	}
}

// raceInGo sends a few changes at a time, so that some follow a loser closely.
func (r *racer) raceInGo(site string) {
	var options []tidewater.ClientOption
	if site == sites[0] {
		options = append(options, tidewater.Session(fmt.Sprint("racer-", r.random.Uint64()), 0))
	}
	for r.offering.Err() == nil {
		client := r.dial(site, options...)
		if client == nil {
			return
		}
		stop := context.AfterFunc(r.ctx, client.Close) // which ends what has no result
		for r.pace(upTo(r.random, 200*time.Millisecond)) && r.sendSome(site, client) {
		}
		stop()
		client.Close()
		options = nil // After a refusal a session would give its numbers to other bytes.
	}
}

// sendSome reports whether each change got a verdict.
func (r *racer) sendSome(site string, client *tidewater.Client) bool {
	changes := make([]change, 1+r.random.IntN(3))
	for i := range changes {
		changes[i] = r.draw()
	}
	var results sync.WaitGroup
	ends := make([]history.Attempt, len(changes))
	for i, c := range changes {
		a := history.Attempt{Site: site, Call: now()}
		results.Add(1)
		done := func(result tidewater.Result) {
			ends[i] = r.withResult(a, client.ID(), result)
			r.endChange(c, ends[i])
			results.Done()
		}
		var err error
		if c.plain {
			err = client.SendKeyed(r.ctx, c.commands[0].Key, c.commands[0].Data, done)
		} else {
			err = client.SendGroup(r.ctx, tidewater.Group{Commands: c.commands, UnchangedSince: c.since, Check: c.check}, done)
		}
		if err != nil {
			done(tidewater.Result{Err: err})
		}
	}
	results.Wait()
	judged := true
	for _, a := range ends {
		judged = judged && (a.Outcome == history.Committed || a.Outcome == history.Rejected)
		if a.Outcome == history.Committed && r.random.IntN(5) == 0 {
			r.readPageAt(pick(r.random, r.nodes()), a.Index, 1)
		}
	}
	return judged
}

type jsonPosition struct {
	FromIndex uint64 `json:"fromIndex,string"`
	Epoch     uint64 `json:"epoch,string"`
	Proof     string `json:"proof"`
}

// lookUp asks a depot for some keys, or lists them if they are all of a region. It returns nil if there is no answer.
func (w *workload) lookUp(random *rand.Rand, node string, keys []string, local bool) *lookup {
	l := &lookup{Lookup: history.Lookup{Node: node, Keys: keys, Local: local, Call: now(), Found: map[string]history.Delivery{}}}
	method, request := "Get", map[string]any{"keys": keys, "local": local}
	if len(keys) == keysPerRegion && random.IntN(2) == 0 {
		method, request = "List", map[string]any{"prefix": path.Dir(keys[0]) + "/", "local": local}
	}
	var answer struct {
		Commands []jsonCommand
		Position jsonPosition
		NextPage string
	}
	if w.api.call(w.ctx, time.Second, node, "LatestService/"+method, request, &answer) != "" || answer.NextPage != "" {
		return nil
	}
	at := answer.Position
	l.Return, l.Next, l.position = now(), at.FromIndex, tidewater.Position{Index: at.FromIndex, Epoch: at.Epoch, Proof: at.Proof}
	for _, c := range answer.Commands {
		l.Found[c.Key] = c.delivery()
	}
	if l.Undone = w.isUndone(at.FromIndex-1, at.Epoch); !l.Undone {
		w.write(func(h *history.History) { h.Lookups = append(h.Lookups, l.Lookup) })
		w.lastLookup.Store(l)
		w.noteEpoch(at.FromIndex-1, at.Epoch)
	} else if !local {
		w.trouble("%s gave a current answer at %+v, which a restore has undone", node, at)
	}
	return l
}

// viewsCanStartAt returns an index before which a trim leaves a new view its way in. It may be 0.
func (w *workload) viewsCanStartAt(core string) uint64 {
	if len(w.depots) == 0 {
		return math.MaxUint64
	}
	return w.api.status(w.offering, core).newestSnapshot(viewSnapshots)
}

// awaitRaces lets racers win and lose in a cluster that is whole. Then each node is asked for a page too small for a group.
func (w *workload) awaitRaces() {
	const enough = 10
	wins, losses := w.wins.Load()+enough, w.losses.Load()+enough
	w.eventually("the last races", func() error {
		if w.wins.Load() < wins || w.losses.Load() < losses {
			return fmt.Errorf("%d of %d wins, and %d of %d losses", w.wins.Load(), wins, w.losses.Load(), losses)
		}
		return nil
	})
	group := w.lastWin.Load()
	w.awaitFollowers(w.epoch.Load(), group)
	for _, node := range w.nodes() {
		w.readPageAt(node, group, 1)
	}
}

// mustServeLatest waits until a depot's view has answered a few calls.
func (w *workload) mustServeLatest(node string, random *rand.Rand) {
	r := w.newRacer(random, "")
	for range 2 * regions {
		w.eventually("a current Get", func() error {
			if w.lookUp(random, node, r.someKeys(), false) == nil {
				return fmt.Errorf("%s gives none", node)
			}
			return nil
		})
	}
}
