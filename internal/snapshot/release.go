package snapshot

// A core that is being refilled has old facts and cannot propose. Its disk may not
// hold the whole log, so a peer has the cores release what its retention would delete.

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"

	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/stream"
)

// release has the cores release as much as the lines can spare, if that is more than they have.
func (k *Keeper) release(ctx context.Context, r facts.Release) {
	if floor, _ := k.floorOfLost(); r.Reach != facts.PastSnapshots {
		r.Before = min(r.Before, floor)
	}
	state := k.state()
	if floor, _ := state.Floor(r.Reach); min(r.Before, floor) > max(state.ReleasedBefore, 1) && k.awaitInheritance(ctx) == nil {
		_ = k.decide(ctx, r) // The facts tell what came of it.
	}
}

// serveRelease answers with the first index that a retention must keep.
func (k *Keeper) serveRelease(ctx context.Context, w io.Writer, r facts.Release) error {
	if why := k.Away(); why != "" {
		return errors.New(why)
	}
	k.release(ctx, r)
	state := k.state()
	floor, _ := state.Floor(r.Reach)
	return json.NewEncoder(w).Encode(min(floor, state.ReleasedBefore))
}

// askRelease returns the answer of the first peer that has one, or 0. It begins with any.
func (k *Keeper) askRelease(ctx context.Context, r facts.Release) (floor uint64) {
	ctx, cancel := context.WithTimeout(ctx, stream.Promise)
	defer cancel()
	peers := k.otherMembers()
	for _, i := range rand.Perm(len(peers)) {
		if answer, err := k.send(ctx, peers[i], request{Step: release, Release: r}); err == nil {
			err = json.NewDecoder(io.LimitReader(answer, maxMessageBytes)).Decode(&floor)
			if errors.Join(err, answer.Close()) == nil {
				return floor
			}
		}
	}
	return 0
}
