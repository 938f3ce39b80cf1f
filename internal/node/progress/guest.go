package progress

// A later process under an id ends the earlier at a standby too, since their own node may be down. But the workers
// of two depots may have one id, so it does only if both say that they have the same home.

import (
	"context"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
)

// visit is a worker of another node.
type visit struct{ home, holder, name, id string }

func (who Subscriber) visit() visit {
	return visit{who.Home, identity.FoldName(who.Holder), who.Name, who.Worker}
}

// admitGuest takes a process that the board does not have. It fails with ErrReplaced.
func (b *Board) admitGuest(now time.Duration, r *Reader) error {
	if !r.who.Guest || r.who.Name == "" || r.who.Home == "" || r.who.Age == 0 {
		return nil
	}
	if r.who.Worker == "" {
		r.follows, b.guests[r.who.visit()] = b.guests[r.who.visit()], r
		return nil
	}
	if other := b.guests[r.who.visit()]; other != nil {
		if other.isLater(now, r) {
			return ErrReplaced
		}
		other.replace()
		if stray := other.worker; stray != nil { // Its successor is missed in its place, here or at their own node.
			stray.release(now)
		}
		b.drop(other)
	}
	r.replaced, r.replace = context.WithCancel(context.Background())
	b.guests[r.who.visit()] = r
	return nil
}

// succeed releases the stray of a process without an id that had ended when this one came, if this one reads all
// of its keys. Their own node would take them for one worker too. It is called once this one is served.
func (r *Reader) succeed(now time.Duration) {
	earlier := r.follows
	r.follows = nil
	if earlier == nil || earlier.worker == nil || earlier.worker.Shared() || earlier.runs(now) || earlier.heardAt > r.cameAt {
		return
	}
	if metadata.PostsOf("", earlier.keys).FilledBy(r.keys) {
		earlier.worker.release(now)
	}
}

// Guests returns up to MaxWorkers of a name that run, as NODE/NAME or NODE/NAME/ID.
func (b *Board) Guests(name string) (keys []string) {
	now := b.lock()
	defer b.mu.Unlock()
	for _, r := range b.readers {
		// A stray is missed here, whatever becomes of its own node.
		if who := r.who; who.Guest && who.Name == name && r.worker == nil && identity.CheckName(who.OwnNode) == nil && r.showsLife(now) {
			keys = append(keys, strings.TrimSuffix(identity.FoldName(who.OwnNode)+"/"+name+"/"+who.Worker, "/"))
		}
	}
	slices.Sort(keys)
	return keys[:min(len(keys), MaxWorkers)]
}
