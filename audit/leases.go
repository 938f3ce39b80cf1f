package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

// leaseTable tells the workload how far it is, so that no trim overtakes it.
type leaseTable struct {
	lease.Table
	applied *atomic.Uint64
}

func (t *leaseTable) Apply(c tidewater.Command) error {
	t.applied.Store(c.Index)
	return t.Table.Apply(c)
}

// logOnly keeps a replica from the cluster's snapshots, which are of another state.
type logOnly struct{ tidewater.Reader }

func (s logOnly) FromSnapshot(tidewater.RestoreFunc) tidewater.Reader { return s.Reader }

// recordedReplica makes an Attempt of each submit. One goroutine uses it.
type recordedReplica struct {
	*replica.Replica[error]
	load *workload
	site string
	// command numbers the latest submit.
	command uint64
}

func (r *recordedReplica) SubmitKeyed(ctx context.Context, key string, data []byte) (replica.Result[error], error) {
	r.command = r.load.commands.Add(1)
	data = fmt.Appendf(nil, `{"number":%d,%s`, r.command, data[1:]) // the record knows it by its bytes
	a := begin(r.site, r.command, data)
	result, err := r.Replica.SubmitKeyed(ctx, key, data)
	switch a.Index = result.Index; {
	case a.Index > 0:
		a.Outcome = history.Committed
	case errors.Is(err, tidewater.ErrRefused):
		a.Outcome = history.Refused
	default:
		a.Outcome = history.Unknown
	}
	r.load.end(a)
	return result, err
}

// holdLeases acquires, renews and releases leases, or lets them run out.
func (w *workload) holdLeases(random *rand.Rand, site string, applied *atomic.Uint64) {
	from, err := w.subscribe(site, shuffled(random, w.receivers))
	if err != nil {
		w.trouble("the lease holder at %s: %v", site, err)
		return
	}
	defer func() { _ = from.Close() }()
	client := w.dial(site)
	if client == nil {
		return
	}
	defer client.Close()
	table := &leaseTable{applied: applied}
	running, err := replica.Start(table, replica.Config{Source: logOnly{from.Reader}, Client: client, From: tidewater.From(w.kept + 1)})
	if err != nil {
		w.trouble("the lease holder at %s: %v", site, err)
		return
	}
	defer running.Close()
	recorded := &recordedReplica{Replica: running, load: w, site: site}
	leases, held := lease.NewClient(recorded, &table.Table), map[string]lease.Lease{}
	for w.pace(upTo(random, 40*time.Millisecond)) && running.Err() == nil {
		op := history.LeaseOp{Kind: history.Acquire, Name: pick(random, []string{"north", "south"}), Holder: site, Call: now()}
		op.TTL = pick(random, []time.Duration{20 * time.Millisecond, 200 * time.Millisecond, time.Second})
		mine, known := held[op.Name]
		if known {
			op.Kind, op.Index = pick(random, []history.LeaseCall{history.Acquire, history.Renew, history.Renew, history.Release}), mine.Index
		}
		ctx, cancel := context.WithTimeout(w.ctx, pick(random, []time.Duration{10 * time.Millisecond, patience, patience, patience}))
		got, err := callLease(ctx, leases, op, mine)
		cancel()
		if errors.Is(err, tidewater.ErrRefused) {
			continue
		}
		op.Command, op.Return, op.OK, op.Answered = recorded.command, now(), err == nil, !errors.Is(err, tidewater.ErrUnknown)
		if taken, ok := errors.AsType[*lease.HeldError](err); ok {
			got = taken.Lease
		} else if op.OK && op.Kind != history.Release {
			held[op.Name] = got
		} else if got = (lease.Lease{}); random.IntN(4) > 0 { // or else it goes on with a stale token
			delete(held, op.Name)
		}
		op.Told, op.Fence = history.Grant{Holder: got.Holder, Index: got.Index, Deadline: stampOf(got.Deadline)}, got.Token
		w.write(func(h *history.History) { h.Leases = append(h.Leases, op) })
	}
	// A client that is closed with commands unanswered would leave them to be committed at any time.
	if err := errors.Join(client.Flush(w.ctx), running.Err()); err != nil && w.ctx.Err() == nil {
		w.trouble("the lease holder at %s: %v", site, err)
	}
}

func callLease(ctx context.Context, leases *lease.Client, op history.LeaseOp, mine lease.Lease) (lease.Lease, error) {
	if op.Kind == history.Acquire {
		return leases.Acquire(ctx, op.Name, op.Holder, op.TTL)
	}
	if op.Kind == history.Renew {
		return leases.Renew(ctx, mine, op.TTL)
	}
	return lease.Lease{}, leases.Release(ctx, mine)
}
