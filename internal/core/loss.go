package core

// A block that is damaged here is repaired from another core. If all of them say
// that they lack it too, its readers are told, or they would wait for ever.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"

	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/rpc"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/wake"
)

// blockPath is followed by an epoch's number and a block's. It answers 410 Gone if the core lacks
// that block, with the store.Gap around it as JSON.
const blockPath = "/cores/block/"

const maxGapBytes = 1 << 10

// mountLoss readies the core for losses: those that peers ask about, and those that a base has passed.
func (c *Core) mountLoss() {
	c.machine.AwaitPatches(c.log.Base(), c.history.filled.Load)
	c.history.wayPast = c.wayPast
	c.node.Mount("GET "+blockPath+"{epoch}/{number}", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		number, err := strconv.ParseUint(r.PathValue("number"), 10, 64)
		if err != nil || r.PathValue("epoch") != strconv.FormatUint(c.log.Epoch().Number, 10) {
			return
		}
		// A core that has yet to get the block can only get it from one that has it.
		if gap, lacks := c.log.GapAt(number); lacks {
			if number > c.log.Common() { // This core must outlive the loss too.
				_, err := c.history.ReadBlock(number)
				c.noteWanted(err)
			}
			w.WriteHeader(http.StatusGone)
			_ = json.NewEncoder(w).Encode(gap) // The asker takes a broken answer for none.
		}
	}), rpc.Access{Roles: []identity.Role{identity.Core}})
}

// noteWanted takes the error that a reader has met. It never blocks.
func (c *Core) noteWanted(err error) {
	if damage, ok := errors.AsType[*store.DamageError](err); ok {
		select {
		case c.wanted <- damage.Block:
		default:
		}
	}
}

// watchLosses asks the other cores about each damaged block that a reader wants.
func (c *Core) watchLosses(ctx context.Context) {
	client := transport.HTTPClient(c.node.Credentials(), c.node.Network(), identity.Core)
	defer client.CloseIdleConnections()
	for logged := uint64(0); ; _ = wake.After(ctx, houseEvery) {
		select {
		case <-ctx.Done():
			return
		case number := <-c.wanted:
			lost, stored, ok := c.allLack(ctx, client, number)
			if !ok {
				continue
			}
			if last := lost.NextBlock - 1; stored && last > c.log.Common() {
				if err := c.outlive(ctx, last); err != nil && ctx.Err() == nil {
					c.node.Logger().Warn("do not restart this core: it would give up the commands after those that no core has", "error", err)
				}
			}
			// The damage here may go on, and a search for any later index in it names its first block.
			_, _ = c.history.ReadBlock(lost.NextBlock)
			if c.relay.Lose(lost.Indexes); number != logged {
				c.node.Logger().Error("no core has a good copy of some commands; trim past them, or restore a backup", "from", lost.First, "before", lost.Next)
			}
			logged = number
		}
	}
}

// outlive stores a checkpoint, so that a start needs no block up to a lost one.
func (c *Core) outlive(ctx context.Context, lost uint64) error {
	if err := c.storeCheckpoint(ctx); err != nil {
		return err
	}
	return c.log.Outlive(lost)
}

func (c *Core) storeCheckpoint(ctx context.Context) error {
	c.mu.Lock()
	c.seq.Hurry()
	c.mu.Unlock()
	return c.storeBarrier(ctx)
}

// wayPast returns a checkpoint for Feed.Leap, if another core's log ends before a block
// that is damaged here, and no core can be expected to have that block.
func (c *Core) wayPast(ctx context.Context, to record.Core, lost uint64) (record.Rebase, bool) {
	c.mu.Lock()
	v, lacks := c.machine.View(), c.history.lacks.Load()
	stuck, firstIndex := v.MustLeap(to, lost) && lacks.holdsFor(v) && lacks.after(lost) > 0, v.Peers[to].NextIndex
	c.mu.Unlock()
	if !stuck {
		return record.Rebase{}, false
	}
	checkpoint, err := c.log.CheckpointPast(lost)
	if err != nil {
		return checkpoint, false
	}
	if checkpoint.Header.Number < lost {
		_ = c.storeCheckpoint(ctx) // The core's next request finds it, or tries again.
		return checkpoint, false
	}
	// The checkpoint's own branch may be too far on to tell whether it has replaced that log.
	gap, damaged := c.log.GapAt(lost)
	branch, err := c.log.BranchOf(gap.Next)
	if err != nil {
		branch = checkpoint.Header.Branch
	}
	checkpoint.Oldest = stream.Header{Number: lost, FirstIndex: firstIndex}
	c.mu.Lock()
	defer c.mu.Unlock()
	return checkpoint, damaged && c.machine.View().LeadsTo(to, branch)
}

// allLack returns what every core lacks around a block that is damaged here, if all lack that one.
// stored says that all of them once had it.
func (c *Core) allLack(ctx context.Context, client *http.Client, number uint64) (lost store.Gap, stored, ok bool) {
	seated := c.links.others.Where(func(p record.Core) bool { return c.links.address(p) != "" })
	if lost, stored, ok = c.othersLack(ctx, client, seated, number); !ok {
		return lost, false, false
	}
	own, lacks := c.log.GapAt(number)
	return lost.Within(own), stored, lacks && own.First > 0 // A gap from 0 was trimmed meanwhile.
}

// othersLack is allLack for some of the other cores.
func (c *Core) othersLack(ctx context.Context, client *http.Client, cores paxos.Set, number uint64) (lost store.Gap, stored, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*stream.Promise)
	defer cancel()
	lost.Next, lost.NextBlock, stored = math.MaxUint64, math.MaxUint64, true
	for p := range cores.All() {
		ask, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("https://%s%s%d/%d", c.links.address(p), blockPath, c.log.Epoch().Number, number), nil)
		if err != nil {
			return lost, false, false
		}
		answer, err := client.Do(ask)
		if err != nil {
			return lost, false, false
		}
		var theirs store.Gap
		err = json.NewDecoder(io.LimitReader(answer.Body, maxGapBytes)).Decode(&theirs)
		if errors.Join(err, answer.Body.Close()) != nil || answer.StatusCode != http.StatusGone {
			return lost, false, false
		}
		lost, stored = lost.Within(theirs), stored && theirs.NextBlock < math.MaxUint64
	}
	return lost, stored, true
}
