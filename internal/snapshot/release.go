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
	state := k.state()
	if floor, _ := state.Floor(r.Reach); min(r.Before, floor) > max(state.ReleasedBefore, 1) && k.awaitInheritance(ctx) == nil {
		_ = k.decide(ctx, r) // The facts tell what came of it.
	}
}

// serveRelease answers with the first index that a retention must keep, of a log that begins at oldest.
func (k *Keeper) serveRelease(ctx context.Context, w io.Writer, r facts.Release, oldest uint64) error {
	if why := k.Away(); why != "" {
		return errors.New(why)
	}
	floor, _ := k.floorIn(ctx, k.state(), oldest, r.Reach)
	k.release(ctx, facts.Release{Before: min(r.Before, floor), Reach: r.Reach})
	state := k.state()
	floorNow, _ := state.FloorIn(oldest, r.Reach)
	return json.NewEncoder(w).Encode(min(floor, floorNow, state.ReleasedBefore))
}

// askRelease returns the answer of the first peer that has one, or 0. It begins with any.
func (k *Keeper) askRelease(ctx context.Context, r facts.Release) (floor uint64) {
	ctx, cancel := context.WithTimeout(ctx, stream.Promise)
	defer cancel()
	peers := k.otherMembers()
	for _, i := range rand.Perm(len(peers)) {
		if answer, err := k.send(ctx, peers[i], request{Step: release, Release: r, Oldest: k.Log.Oldest().FirstIndex}); err == nil {
			err = json.NewDecoder(io.LimitReader(answer, maxMessageBytes)).Decode(&floor)
			if errors.Join(err, answer.Close()) == nil {
				return floor
			}
		}
	}
	return 0
}
