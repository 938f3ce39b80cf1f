package replica

import (
	"cmp"
	"context"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/stream"
)

// Sync waits until the replica has applied every command that was acknowledged, to anybody, before the call, and
// has seen as much lease time pass as anybody had. A [Replica.Read] after it is linearizable.
// It commits nothing and needs no Client: see [tidewater.Reader.ReadPresent].
// Sync fails if ctx or the replica ends first, so it never succeeds without a majority of the cores.
func (r *Replica[V]) Sync(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.life, cancel)()
	reader := r.config.Source.FromSnapshot(r.restore)
	for {
		var before uint64
		if err := r.Read(ctx, func(p Progress) { before = p.Next.Index }); err != nil {
			return cmp.Or(r.Err(), err)
		}
		present, err := reader.ReadPresent(ctx)
		if err != nil {
			return cmp.Or(r.Err(), err)
		}
		want := present.Next
		if before > want.Index { // The cores have lost commands that the state has. Its subscription will tell.
			_ = wake.After(ctx, stream.DeliveryDeadline/16)
			continue
		}
		// A state of an earlier epoch may be further on in a history that was undone. Its subscription will tell.
		var later bool
		err = r.Await(ctx, func(p Progress) bool {
			if max(want.Index, p.Next.Index) == 1 {
				return true
			}
			epoch := present.EpochAt(p.Next.Index)
			later = p.Next.Epoch > epoch
			return later || (p.Next.Epoch == epoch && p.Next.Index >= want.Index && p.hasTimeOf(present))
		})
		if err != nil || !later {
			return cmp.Or(r.Err(), err)
		}
		_ = wake.After(ctx, stream.DeliveryDeadline/16) // The epoch has changed since the read, so read again.
	}
}

// hasTimeOf reports whether every lease that has ended by u has by p. A restore ends them all.
func (p Progress) hasTimeOf(u tidewater.Present) bool {
	return cmp.Or(cmp.Compare(p.Restores, u.Restores), p.LeaseTime.Compare(u.LeaseTime)) >= 0
}
