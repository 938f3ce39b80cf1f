package fleet

// An operator's changes to the roster. To retire a name at a depot also excuses the depot from it, until it runs there again.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node/progress"
)

// draft is a roster with some changes that are yet to be enrolled.
type draft struct {
	roster  metadata.Roster
	changes generations
	// added has, by node, the changes' keys that the roster lacks.
	added map[string][]string
}

func (d draft) of(key string) metadata.Generation { return max(d.roster.Of(key), d.changes[key]) }

func (d draft) set(key string, g metadata.Generation) {
	if node, _, _ := strings.Cut(key, "/"); d.of(key) == 0 {
		d.added[node] = append(d.added[node], key)
	}
	d.changes[key] = g
}

func (d draft) expect(key string) {
	if !d.of(key).Expected() {
		d.set(key, d.of(key)+1)
	}
}

// under returns what is expected at a node, or under a name there.
func (d draft) under(key string) (keys []string) {
	node, _, _ := strings.Cut(key, "/")
	for worker := range d.roster[node].Subscriptions {
		keys = append(keys, node+"/"+worker)
	}
	keys = append(keys, d.added[node]...)
	return slices.DeleteFunc(keys, func(other string) bool { return !strings.HasPrefix(other, key+"/") || !d.of(other).Expected() })
}

// retire also takes all that is under the key. To retire a whole depot excuses it from nothing.
func (d draft) retire(key string) {
	excuses := strings.Contains(key, "/")
	for _, key := range append(d.under(key), key) {
		if g := d.of(key).Retire(excuses); g != d.of(key) {
			d.set(key, g)
		}
	}
}

// knows reports whether any node has had a name.
func (d draft) knows(name string) bool {
	for node := range d.roster {
		if d.of(keyOf(node, name)) != 0 {
			return true
		}
	}
	return false
}

// changes returns the generations that a request comes to, or the first slip in a name.
func (v *View) changes(r *v1.ChangeRosterRequest) (generations, error) {
	d := draft{roster: v.roster(), changes: generations{}, added: map[string][]string{}}
	v.mu.Lock()
	for key, g := range v.unrecorded(d.roster) { // which may be retired too
		d.set(key, g)
	}
	v.mu.Unlock()
	for _, name := range r.GetExpect() {
		if err := v.draftExpect(d, name); err != nil {
			return nil, err
		}
	}
	for _, name := range r.GetRetire() {
		if err := v.draftRetire(d, name); err != nil {
			return nil, err
		}
	}
	return d.changes, d.checkRoom(r.GetExpect())
}

func (v *View) draftExpect(d draft, given string) error {
	node, worker, hasSlash := strings.Cut(given, "/")
	name, _, _ := strings.Cut(worker, "/")
	keys := []string{keyOf(node, ""), keyOf(node, name), keyOf(node, worker)}
	err := v.node.Credentials().CheckHolder(node, identity.Receiver)
	switch {
	case v.isCore(node) && hasSlash:
		keys, err = []string{keyOf(corePrefix+node, name), keyOf(corePrefix+node, worker)}, nil
	case v.isCore(node) && v.countRestores() > 0: // it only vouches
		return nil
	}
	if hasSlash {
		err = cmp.Or(err, progress.CheckWorker(worker))
	}
	if err != nil {
		return err
	}
	for _, key := range keys {
		d.expect(key)
	}
	return nil
}

func (v *View) draftRetire(d draft, given string) error {
	node, worker, hasSlash := strings.Cut(given, "/")
	if hasSlash && worker == "" {
		return fmt.Errorf("%.130q lacks the name of a subscription", given)
	}
	if err := progress.CheckWorker(worker); hasSlash && err != nil {
		return err
	}
	if hasSlash && d.of(keyOf(corePrefix+node, worker)) != 0 {
		node = corePrefix + node
	}
	name, _, hasID := strings.Cut(worker, "/")
	key := keyOf(node, worker)
	excuses := hasSlash && !hasID && d.of(keyOf(node, "")) != 0 && d.knows(name)
	if d.of(key) == 0 && !excuses {
		return fmt.Errorf("%.200q is not in the roster", given)
	}
	d.retire(key)
	// A name that has had only workers with ids goes with the last of them.
	whole := keyOf(node, name)
	host, marked, _ := strings.Cut(whole, "/")
	if _, held := d.roster[host].Holders[marked]; hasID && !metadata.IsStray(worker) && !held && len(d.under(whole)) == 0 {
		d.retire(whole)
	}
	return nil
}

// checkRoom refuses to expect workers that the roster would drop.
func (d draft) checkRoom(expect []string) error {
	checked := map[string]bool{}
	for _, given := range expect {
		node, _, isWorker := strings.Cut(identity.FoldName(given), "/")
		if !isWorker || checked[node] {
			continue
		}
		checked[node] = true
		if len(d.under(node))+len(d.under(corePrefix+node)) > metadata.MaxSubscriptions {
			return tooManyNames(node)
		}
	}
	return nil
}

func tooManyNames(receiver string) error {
	return fmt.Errorf("%s would have over %d subscriptions and workers: retire those that have gone", receiver, metadata.MaxSubscriptions)
}
