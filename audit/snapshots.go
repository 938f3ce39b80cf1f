package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	rpc "tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/audit/history"
)

// publishSnapshots publishes random bytes as the state at a recent index. Some go through the
// Go client, some are put to one core, and some of those are flawed.
func (w *workload) publishSnapshots(random *rand.Rand) {
	client := w.dial(pick(random, sites))
	if client == nil {
		return
	}
	defer client.Close()
	for w.pace(upTo(random, 1500*time.Millisecond)) {
		state := make([]byte, 8+random.IntN(1<<(10+random.IntN(12))))
		for i := range state {
			state[i] = byte(random.Uint32())
		}
		index, epoch := w.epochs.upTo(w.highest.Load())
		p := history.Publication{Index: index, Content: history.ContentOf(state), Call: now(), Outcome: history.Unknown}
		if p.Index == 0 {
			continue
		}
		ctx, cancel := context.WithTimeout(w.ctx, pick(random, []time.Duration{30 * time.Millisecond, 3 * time.Second, 3 * time.Second}))
		if random.IntN(2) == 0 {
			p.Core = pick(random, w.cores)
			w.putSnapshot(ctx, random, &p, epoch, state)
		} else if _, err := client.PublishSnapshot(ctx, tidewater.Position{Index: p.Index + 1, Epoch: epoch}, bytes.NewReader(state)); err == nil {
			p.Outcome = history.Committed
		} else if errors.As(err, new(*tidewater.EpochError)) || errors.As(err, new(*tidewater.UnknownHistoryError)) {
			w.mustBeRenamed("a snapshot", index, epoch)
		} else if errors.Is(err, tidewater.ErrSnapshotAhead) {
			w.trouble("a snapshot at the acknowledged index %d was refused: %v", p.Index, err)
		}
		cancel()
		p.Return = now()
		w.write(func(h *history.History) { h.Publications = append(h.Publications, p) })
	}
}

// putSnapshot does as docs/snapshots.md tells curl to.
func (w *workload) putSnapshot(ctx context.Context, random *rand.Rand, p *history.Publication, epoch uint64, state []byte) {
	index, sum, flaw := p.Index, sha256.Sum256(state), random.IntN(9)
	switch flaw {
	case 0:
		state = state[:random.IntN(len(state))]
	case 1:
		index += 1 << 30
	case 2:
		epoch++
	}
	url := fmt.Sprintf("%s/snapshot?index=%d&epoch=%d&sha256=%x", w.api.url(p.Core), index, epoch, sum)
	put, err := http.NewRequestWithContext(ctx, http.MethodPut, url, bytes.NewReader(state))
	if err != nil {
		panic(err) // the request is this program's own
	}
	if flaw <= 2 {
		p.Index, p.Content, p.Outcome = index, history.ContentOf(state), history.Refused
	}
	answer, err := w.streams.client.Do(put)
	if err != nil {
		return
	}
	defer func() { _ = answer.Body.Close() }()
	var failure struct{ Code string }
	switch _ = json.NewDecoder(answer.Body).Decode(&failure); {
	case answer.StatusCode == http.StatusOK && flaw <= 2:
		w.trouble("%s took a snapshot with flaw %d", p.Core, flaw)
	case answer.StatusCode == http.StatusOK:
		p.Outcome = history.Committed
	case slices.Contains([]string{"invalid_argument", "out_of_range", "failed_precondition", "already_exists"}, failure.Code):
		p.Outcome = history.Refused
	}
}

// loadSnapshots starts readers from the newest snapshot, at any node and in any way.
func (w *workload) loadSnapshots(random *rand.Rand) {
	ways := []func(context.Context, string) uint64{w.loadInGo, w.loadOverGRPC, w.loadInJSON}
	for sleep(w.offering, 300*time.Millisecond) {
		ctx, cancel := context.WithTimeout(w.offering, 2*time.Second)
		pick(random, ways)(ctx, pick(random, w.nodes()))
		cancel()
	}
}

// loaded records a snapshot, and returns the Reading for the commands after it. A node
// that is cut off may still serve one of the epoch before a restore.
func (w *workload) loaded(reader string, index, epoch uint64, state []byte) history.Reading {
	if epoch >= w.epoch.Load() {
		w.noteEpoch(index, epoch)
		l := history.Loading{Reader: reader, Index: index, Content: history.ContentOf(state), At: now()}
		w.write(func(h *history.History) { h.Loadings = append(h.Loadings, l) })
	}
	return history.Reading{Reader: reader, From: index + 1}
}

// loadInGo returns the index of the snapshot that it has loaded, or 0. So do the other ways.
func (w *workload) loadInGo(ctx context.Context, node string) (index uint64) {
	subscriber, err := w.subscribe(outside, []string{node})
	if err != nil {
		w.trouble("%v", err)
		return 0
	}
	defer func() { _ = subscriber.Close() }()
	r := history.Reading{Reader: "a new depot at " + node, From: 1}
	from := subscriber.FromSnapshot(func(s tidewater.Snapshot, from io.Reader) error {
		state, err := io.ReadAll(from)
		if err == nil {
			r, index = w.loaded(r.Reader, s.Index, s.Epoch, state), s.Index
		}
		return err
	})
	for c, err := range from.Subscribe(ctx, tidewater.Position{}) {
		if _, removed := w.removed.Load(node); removed && err != nil && strings.Contains(err.Error(), node+" is revoked") {
			break
		}
		if _, trimmed := errors.AsType[*tidewater.TrimmedError](err); err != nil && !trimmed && ctx.Err() == nil {
			w.trouble("%s: %v", r.Reader, err)
		} else if err == nil && c.Epoch >= w.epoch.Load() {
			r.Deliveries = append(r.Deliveries, deliveryOf(c))
			w.keep(r)
		}
		break
	}
	return index
}

func (w *workload) loadOverGRPC(ctx context.Context, node string) (index uint64) {
	ctx, cancel := context.WithCancel(ctx)
	client := rpc.NewSubscribeServiceClient(w.streams.client, w.streams.url(node), connect.WithGRPC())
	stream, err := client.Subscribe(ctx, connect.NewRequest(&v1.SubscribeRequest{Snapshot: v1.SnapshotUse_SNAPSHOT_USE_NEWEST}))
	if err != nil {
		cancel()
		return 0
	}
	defer func() { cancel(); _ = stream.Close() }()
	r := history.Reading{Reader: "a gRPC depot at " + node, From: 1}
	var state []byte
	for stream.Receive() && len(stream.Msg().Commands) == 0 {
		if chunk := stream.Msg().SnapshotChunk; chunk != nil {
			if chunk.Offset == 0 {
				state = nil
			}
			if state = append(state, chunk.Data...); uint64(len(state)) >= chunk.Snapshot.Size {
				r, index = w.loaded(r.Reader, chunk.Snapshot.Index, chunk.Snapshot.Epoch, state), chunk.Snapshot.Index
			}
		}
	}
	if stream.Err() == nil && stream.Msg().Epoch >= w.epoch.Load() {
		for _, c := range stream.Msg().Commands {
			r.Deliveries = append(r.Deliveries, deliveryOf(commandOf(c, stream.Msg())))
		}
		w.keep(r)
	}
	return index
}

func (w *workload) loadInJSON(ctx context.Context, node string) (index uint64) {
	var state []byte
	method, request := "Read", map[string]any{"snapshot": "SNAPSHOT_USE_NEWEST"}
	for {
		var page struct {
			SnapshotChunk struct {
				Snapshot json.RawMessage
				Data     []byte
			}
		}
		var s struct {
			Index, Epoch, Size uint64 `json:",string"`
		}
		if w.api.call(ctx, patience, node, "SubscribeService/"+method, request, &page) != "" || json.Unmarshal(page.SnapshotChunk.Snapshot, &s) != nil {
			return 0
		}
		if state = append(state, page.SnapshotChunk.Data...); uint64(len(state)) >= s.Size {
			w.loaded("a JSON depot at "+node, s.Index, s.Epoch, state)
			return s.Index
		}
		method, request = "ReadSnapshot", map[string]any{"snapshot": page.SnapshotChunk.Snapshot, "offset": len(state)}
	}
}

// countSnapshots notes the cores' newest snapshot whenever all of them are ready.
func (w *workload) countSnapshots(*rand.Rand) {
	for sleep(w.offering, 200*time.Millisecond) {
		w.takeCensus()
	}
}

func (w *workload) takeCensus() {
	census := history.Census{Call: now()}
	for _, core := range w.cores {
		status := w.api.status(w.ctx, core)
		if status.WaitingFor != "" {
			return
		}
		census.Newest = max(census.Newest, status.newestSnapshot(""))
	}
	w.write(func(h *history.History) { h.Censuses = append(h.Censuses, census) })
}

// mustServeSnapshot waits until a node serves the newest snapshot that was acknowledged, or a later one.
func (w *workload) mustServeSnapshot(node string) {
	var owed uint64
	w.write(func(h *history.History) { owed = h.Published(now()) })
	w.eventually("the load of the last snapshot", func() error {
		if got := w.loadInJSON(w.ctx, node); got < owed {
			return fmt.Errorf("%s serves the snapshot at index %d, and %d was acknowledged", node, got, owed)
		}
		return nil
	})
}
