package snapshot

// How a core comes to have every snapshot, and what it must not do until then.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/stream"
)

// lacking returns the snapshots of which the core has no good copy. The caller holds mu.
func (k *Keeper) lacking() []facts.Snapshot {
	return slices.DeleteFunc(k.docket.State.Snapshots(), func(s facts.Snapshot) bool { return k.shelf.Has(s.Snapshot) })
}

// isLost reports whether every core has said that it lacks some part of a snapshot. The caller holds mu.
func (k *Keeper) isLost(s stream.Snapshot) bool {
	return !k.shelf.Has(s) && errors.Is(k.problems[s], errNowhere)
}

// standing is how a core stands with a snapshot.
type standing uint8

const (
	// countedOn: it has yet to fetch it, and a lost disk of its own may have been one of the majority.
	countedOn standing = iota
	// spared: it has yet to fetch it, but enough others have it to make a majority without this core.
	spared
	// done: it has it, or no core does.
	done
)

// account notes the standings. The caller holds mu.
func (k *Keeper) account() {
	standings := map[stream.Snapshot]standing{}
	for _, s := range k.docket.State.Snapshots() {
		if k.shelf.Has(s.Snapshot) || k.isLost(s.Snapshot) {
			standings[s.Snapshot] = done
		} else if k.elsewhere[s.Snapshot] {
			standings[s.Snapshot] = spared
		}
	}
	k.standings.Store(&standings)
	k.spoiled = slices.DeleteFunc(k.spoiled, func(s stream.Snapshot) bool {
		return k.shelf.Has(s) || k.docket.State.Lines[s.Application].At(s.Index).Snapshot != s
	})
}

func (k *Keeper) standingWith(s facts.Snapshot) standing { return (*k.standings.Load())[s.Snapshot] }

// Owes reports whether the core has yet to fetch a snapshot that another may have. It never blocks.
func (k *Keeper) Owes(s facts.Snapshot) bool { return k.standingWith(s) != done }

// OwesMajority is Owes, unless a majority has the snapshot without this core.
func (k *Keeper) OwesMajority(s facts.Snapshot) bool { return k.standingWith(s) == countedOn }

// countElsewhere finds those of some snapshots that a majority has without this core. Should one of
// those disks be lost afterwards, its own recovery makes up for it.
func (k *Keeper) countElsewhere(ctx context.Context, snapshots []facts.Snapshot) {
	ctx, cancel := context.WithTimeout(ctx, stream.Promise)
	defer cancel()
	peers, elsewhere := k.otherMembers(), map[stream.Snapshot]bool{}
	for _, s := range snapshots {
		elsewhere[s.Snapshot] = k.standingWith(s) == spared || k.ask(ctx, ctx, peers, majorityOf(peers), request{Step: has, Snapshot: s}, 0) == nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.elsewhere = elsewhere
	k.account()
}

// awaited returns a snapshot without which the core is not ready, or the zero one. That is any while it
// starts or refills. Later it is one that its log goes on from, unless it has another such. The caller holds mu.
func (k *Keeper) awaited() facts.Snapshot {
	oldest := k.Log.Oldest().FirstIndex
	bridges := func(s facts.Snapshot) bool { return s.Index+1 >= oldest }
	serves := func(s facts.Snapshot) bool { return bridges(s) && k.shelf.Has(s.Snapshot) }
	for _, s := range k.lacking() {
		needed := oldest > 1 && bridges(s) && !slices.ContainsFunc(k.docket.State.Lines[s.Application], serves)
		if k.Owes(s) && (needed || !k.settled || k.Recovering && !k.stocked) {
			return s
		}
	}
	return facts.Snapshot{}
}

// fetchAll keeps a good copy of every snapshot on the disk.
func (k *Keeper) fetchAll(ctx context.Context) {
	for ctx.Err() == nil {
		current := k.Away() == "" && k.Log.Legacy().Index == 0
		if _, err := k.refresh(ctx); err != nil {
			return
		}
		current = current && k.confirm(ctx)
		k.mu.Lock()
		lacking := k.lacking()
		k.mu.Unlock()
		if !current {
			k.countElsewhere(ctx, lacking)
		}
		problems := map[stream.Snapshot]error{}
		for _, s := range lacking {
			if err := k.fetchKept(ctx, s); err != nil {
				problems[s.Snapshot] = err
			}
		}
		k.mu.Lock()
		k.keepLosses(problems)
		err := errors.Join(slices.Collect(maps.Values(problems))...)
		if err != nil && current && !k.warned && ctx.Err() == nil {
			k.Node.Logger().Warn("cannot get a good copy of a snapshot; still trying", "error", err)
		}
		k.problems, k.warned = problems, err != nil && (current || k.warned)
		failed := func(s facts.Snapshot) bool { return problems[s.Snapshot] != nil && !k.isLost(s.Snapshot) }
		k.stocked = k.stocked || current && !slices.ContainsFunc(lacking, failed)
		var again <-chan time.Time
		if k.settled = k.settled || current; err != nil {
			again = time.After(choresEvery)
		} else if !k.settled {
			again = time.After(pollEvery)
		}
		k.announce()
		k.mu.Unlock()
		select {
		case <-again:
		case <-k.news:
		case <-ctx.Done():
		}
	}
}

// keepLosses lets a loss stand among newer problems: a core that has gone silent has said that it lacks the bytes. The caller holds mu.
func (k *Keeper) keepLosses(problems map[stream.Snapshot]error) {
	for s, problem := range problems {
		if k.isLost(s) && errors.Is(problem, errUnsent) {
			problems[s] = k.problems[s]
		}
	}
}

// confirm reports whether the core has heard of all that was withdrawn while it was down.
func (k *Keeper) confirm(ctx context.Context) bool {
	k.mu.Lock()
	needless := k.settled || len(k.docket.State.Snapshots()) == 0
	k.mu.Unlock()
	return needless || k.decide(ctx, facts.Barrier{}) == nil
}

// fetchKept fails only if the snapshot still counts, and ends when it no longer does. The others
// remove such bytes, so the fetch would wait for any silent core, and hold up those that are needed.
func (k *Keeper) fetchKept(ctx context.Context, s facts.Snapshot) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	counts := func(state facts.State) bool { return state.Lines[s.Application].At(s.Index).Snapshot == s.Snapshot }
	go func() {
		defer cancel()
		_ = await(ctx, func() bool { return !counts(k.state()) }) // or the fetch has ended
	}()
	err := k.hold(ctx, s.Snapshot)
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.shelf.Published(s.Snapshot); !counts(k.docket.State) {
		return nil
	}
	return err
}
