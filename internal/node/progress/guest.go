package progress

// A later process under an id ends the earlier at a standby too, since their own node may be down. But the workers
// of two depots may have one id, so it does only if both say that they have the same home.

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
)

// visit is a worker of another node.
type visit struct{ home, holder, name, id string }

func (who Subscriber) visit() visit {
	return visit{who.Home, identity.FoldName(who.Holder), who.Name, who.Worker}
}

// admitGuest takes a process that the board does not have. It fails with ErrReplaced.
func (b *Board) admitGuest(now time.Duration, r *Reader) error {
	if !r.who.Guest || r.who.Worker == "" || r.who.Home == "" || r.who.Age == 0 {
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
