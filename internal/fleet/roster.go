package fleet

// The roster is one of the cluster's metadata. Each core proposes what its own receivers show.

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node/progress"
)

// namesPerMetaChange fit metadata.MaxChangeBytes, with names of any length.
const namesPerMetaChange = 384

// enrolBytes leave room in a metadata change for one more name, with its detail.
const enrolBytes = metadata.MaxChangeBytes - 2<<10

// generations has receivers, and workers as RECEIVER/NAME or RECEIVER/NAME/ID, in the way of metadata.Enrol.
type generations = map[string]metadata.Generation

func keyOf(receiver, subscription string) string {
	if isAtCore(receiver) && subscription != "" {
		subscription = coreMark + subscription
	}
	return strings.TrimSuffix(identity.FoldName(receiver)+"/"+subscription, "/")
}

func validEntry(receiver, subscription string) bool {
	return identity.CheckName(receiver) == nil && (subscription == "" || progress.CheckWorker(subscription) == nil)
}

func entryOf(key string, g metadata.Generation) *v1.RosterEntry {
	receiver, subscription, _ := strings.Cut(key, "/")
	return &v1.RosterEntry{Receiver: receiver, Subscription: subscription, Generation: uint64(g)}
}

func expectedReceivers(roster metadata.Roster) (count uint32) {
	for _, m := range roster {
		if m.Generation.Expected() {
			count++
		}
	}
	return count
}

func (v *View) roster() metadata.Roster {
	state, _ := v.config.Metadata()
	return state.Roster
}

func (v *View) countRestores() uint64 {
	if v.config.Restores == nil {
		return 0
	}
	return v.config.Restores()
}

// unrecorded returns the names that the roster should have, and lacks. It needs the mutex.
func (v *View) unrecorded(roster metadata.Roster) generations {
	all := generations{}
	add := func(own generations) {
		for key, g := range own {
			if roster.IsNews(key, g) {
				all[key] = max(all[key], g)
			} else {
				delete(own, key)
			}
		}
	}
	add(v.inherited)
	for src := range v.eachSource {
		add(src.unrecorded)
	}
	return all
}

// enrol has the cores agree on names and details, in as few metadata changes as hold them.
func (v *View) enrol(ctx context.Context, names generations, about details) error {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(names)), maps.Keys(about))
	slices.Sort(keys)
	for keys = slices.Compact(keys); len(keys) > 0; {
		metaChange := metadata.Enrol{Names: generations{}, Details: details{}}
		for bytes := 0; bytes < enrolBytes && len(keys) > 0; keys = keys[1:] {
			key := keys[0]
			if g, has := names[key]; has {
				metaChange.Names[key] = g
				bytes += len(key) + len(`"":18446744073709551615,`)
			}
			if detail, has := about[key]; has {
				metaChange.Details[key] = detail
				bytes += len(key) + len(`"":"",`) + len(detail)*len(`\u003c`)
			}
		}
		if err := v.config.Decide(ctx, metaChange); err != nil {
			return err
		}
	}
	return nil
}

// record keeps the roster true until ctx ends. It proposes only changes, and rests between two rounds, so that neither
// a crowd nor a receiver that keeps crashing floods the log. A new worker cuts the rest short while somebody awaits.
func (v *View) record(ctx context.Context) {
	var restUntil time.Time
	for current := false; ctx.Err() == nil; {
		roster, restores := v.roster(), v.countRestores()
		v.mu.Lock()
		v.restores, v.resting = restores, time.Now().Before(restUntil)
		names, attendance := v.unrecorded(roster), v.attendance(roster)
		missing, crews, complete := v.missingDetails(roster, names), v.unrecordedCrews(roster, names), v.complete(roster)
		wanted := len(v.inquiries) > 0 && (hasWorker(names) || hasWorker(missing) || hasWorker(crews))
		v.mu.Unlock()
		if rest := time.Until(restUntil); rest > 0 && !wanted {
			v.awaitNews(ctx, rest)
			_ = wake.After(ctx, min(time.Until(restUntil), promptEvery))
			continue
		}
		settled := v.settleArrivals(ctx) == nil
		switch {
		case !settled:
			_ = wake.After(ctx, pollEvery/16)
		case len(names)+len(missing)+len(crews)+len(complete) == 0 && attendance == nil:
			v.dropFormerFile(ctx)
			v.awaitNews(ctx, pollEvery)
		case !current: // the metadata of a core that has just started may be old
			current = v.config.Decide(ctx, metadata.Barrier{}) == nil
		default: // the next round finds what did not get through
			err := v.recordWorkers(ctx, names, missing, crews) // Await takes it that a receiver which came has its zone on record.
			if err == nil {
				err = v.vouch(ctx, complete)
			}
			if err == nil && attendance != nil && v.config.Decide(ctx, *attendance) == nil {
				v.noteClaims(attendance.Came)
			}
			restUntil = time.Now().Add(pollEvery)
			_ = wake.After(ctx, promptEvery)
		}
	}
}

func (v *View) awaitNews(ctx context.Context, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	select {
	case <-v.news:
	case <-ctx.Done():
	}
}

func hasWorker[V any](byKey map[string]V) bool {
	for key := range byKey {
		if strings.Contains(key, "/") {
			return true
		}
	}
	return false
}
