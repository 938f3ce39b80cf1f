package replica

// A table of leases is right only if it has had every request. Each token depends on the grants of all
// names before it, and the requests of formats 1 to 4 have no key.

import (
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

func selectsLeases(prefix string) bool {
	shared := min(len(prefix), len(stream.LeasePrefix))
	return prefix[:shared] == stream.LeasePrefix[:shared]
}

// widenForLeases returns prefixes that select all requests, if keys selects any.
func widenForLeases(keys stream.Prefixes) stream.Prefixes {
	if !slices.ContainsFunc(keys, selectsLeases) {
		return keys
	}
	keys = slices.DeleteFunc(keys, func(prefix string) bool { return strings.HasPrefix(prefix, stream.LeasePrefix) })
	if !slices.ContainsFunc(keys, selectsLeases) {
		keys = append(keys, stream.LeasePrefix)
	}
	return keys
}

// checkVerdictComes refuses a request that the replica would never read, since its lease would be nobody's.
func (r *Replica[V]) checkVerdictComes(key string) error {
	if strings.HasPrefix(key, stream.LeasePrefix) && !r.keys.Select([]byte(key)) {
		return fmt.Errorf("the replica reads no requests for leases: add %q to its Source's Keys", stream.LeasePrefix)
	}
	return nil
}

func mayHaveKey(c tidewater.Command) bool { return c.Sender != "" }

// updates yields those of the Source, with all that a table needs if the Source has keys of leases. It keeps to
// one subscription wherever commands have keys, since that holds what was saved during a snapshot's load.
func (r *Replica[V]) updates(yield func(tidewater.Update, error) bool) {
	var subscription *subscribe.Subscription
	ctx := subscribe.OnOpened(r.life, func(s *subscribe.Subscription) { subscription = s })
	hasLeases := slices.ContainsFunc(r.keys, selectsLeases)
	var from subscribe.Position
	var keyless bool
	for update, err := range r.reader(r.config.From).Keys(r.keys...).SubscribeUpdates(ctx, r.config.From) {
		if err == nil && hasLeases {
			from, keyless = subscription.Keyless()
		}
		if keyless || !yield(update, err) {
			break
		}
	}
	if keyless {
		r.keylessUpdates(tidewater.Position(from), yield)
	}
}

// keylessUpdates reads every command until they have keys, and then only those that the replica selects.
func (r *Replica[V]) keylessUpdates(from tidewater.Position, yield func(tidewater.Update, error) bool) {
	unwanted := func(c tidewater.Command) bool { return mayHaveKey(c) && !r.keys.Select(c.Key) }
	for update, err := range r.reader(from).Keys().SubscribeUpdates(subscribe.Applying(r.life, r.keys), from) {
		reachedKeys := slices.ContainsFunc(update.Commands, mayHaveKey)
		update.Commands = slices.DeleteFunc(slices.Clone(update.Commands), unwanted)
		if !yield(update, err) || err != nil {
			return
		}
		if reachedKeys {
			from = update.Next
			break
		}
	}
	r.reader(from).Keys(r.keys...).SubscribeUpdates(r.life, from)(yield)
}
