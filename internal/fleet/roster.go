package fleet

import (
	"cmp"
	"slices"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/progress"
)

// maxNames bounds the subscriptions on record for one receiver, which is not trusted.
const maxNames = 2 * progress.MaxNamed

// roster says which receivers, and which subscriptions on them, are expected. Copies
// merge in any order and need no clock: each change raises an entry's generation,
// and the highest one counts.
type roster struct {
	// entries has each receiver's by subscription, and its own under "". Receivers' names are folded.
	entries map[string]map[string]entry
	// changes counts the changes to this copy.
	changes uint64
}

type entry struct {
	generation uint64
	changed    uint64 // the count of changes with which it came
}

func (e entry) expected() bool { return e.generation%2 == 1 }

func (e entry) retired() bool { return e.generation > 0 && !e.expected() }

func newRoster() roster { return roster{entries: map[string]map[string]entry{}} }

func (r *roster) of(receiver string) map[string]entry { return r.entries[identity.FoldName(receiver)] }

// raise takes a generation, if it is news.
func (r *roster) raise(receiver, subscription string, generation uint64) {
	own := r.of(receiver)
	old, known := own[subscription]
	if generation <= old.generation || !known && subscription != "" && len(own) > maxNames ||
		identity.CheckName(receiver) != nil || subscription != "" && progress.CheckName(subscription) != nil {
		return
	}
	if own == nil {
		own = map[string]entry{}
		r.entries[identity.FoldName(receiver)] = own
	}
	r.changes++
	own[subscription] = entry{generation, r.changes}
}

func (r *roster) expect(receiver, subscription string) {
	r.raise(receiver, subscription, r.of(receiver)[subscription].generation|1)
}

// retire retires a subscription, or a receiver with all of its own.
func (r *roster) retire(receiver, subscription string) {
	for name, e := range r.of(receiver) {
		if e.expected() && (subscription == "" || subscription == name) {
			r.raise(receiver, name, e.generation+1)
		}
	}
}

func (r *roster) merge(entries []*v1.RosterEntry) {
	for _, e := range entries {
		r.raise(e.GetReceiver(), e.GetSubscription(), e.GetGeneration())
	}
}

// since returns the entries that came after a count of changes, in order of name.
func (r *roster) since(changes uint64) (list []*v1.RosterEntry) {
	if changes == r.changes {
		return nil
	}
	for receiver, own := range r.entries {
		for subscription, e := range own {
			if e.changed > changes {
				list = append(list, &v1.RosterEntry{Receiver: receiver, Subscription: subscription, Generation: e.generation})
			}
		}
	}
	slices.SortFunc(list, func(a, b *v1.RosterEntry) int {
		return cmp.Or(cmp.Compare(a.GetReceiver(), b.GetReceiver()), cmp.Compare(a.GetSubscription(), b.GetSubscription()))
	})
	return list
}

func (r *roster) expectedReceivers() (count uint32) {
	for _, own := range r.entries {
		if own[""].expected() {
			count++
		}
	}
	return count
}

// note expects whatever a receiver's status shows to be running, and returns the
// poll that brings the receiver's own list of subscriptions in line.
func (r *roster) note(s *v1.NodeStatus) *v1.Poll {
	receiver, poll, listed := s.GetName(), &v1.Poll{}, map[string]bool{"": true}
	r.expect(receiver, "")
	for _, p := range s.GetProgress() {
		if p.GetGuest() {
			continue
		}
		listed[p.GetName()] = true
		if p.GetSubscribers() == 0 && r.of(receiver)[p.GetName()].retired() {
			poll.Forget = append(poll.Forget, p.GetName())
		} else {
			r.expect(receiver, p.GetName())
		}
	}
	for name, e := range r.of(receiver) {
		if e.expected() && !listed[name] {
			poll.Expect = append(poll.Expect, name)
		}
	}
	return poll
}
