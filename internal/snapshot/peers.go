package snapshot

// This file is what cores ask of each other. It goes over HTTP, so a transfer of
// gigabytes shares no queue with agreement.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
)

const (
	peerPath = "/cores/snapshot"
	// maxMessageBytes bounds a request, and any answer but a snapshot's bytes.
	maxMessageBytes = 1 << 10
	// stalledAfter is the silence after which a transfer is given up.
	stalledAfter = 15 * stream.Promise
)

// step is what a request asks for. The first three are answered with the core's committed snapshot.
type step uint8

const (
	ask      step = iota // Nothing more.
	hold                 // Fetch the snapshot, and store it.
	commit               // Hold it, and commit it.
	read                 // Send its bytes, from a chunk on.
	accepted             // Tell the highest slot of agreement that the core has accepted.
)

// request is encoded as: epoch | step | commit | place | the asker's address.
type request struct {
	epoch    stream.Epoch
	step     step
	snapshot store.Commit
	place    int
	from     string
}

func (r request) encode() []byte {
	return codec.AppendBytes(codec.AppendUint(r.snapshot.Append(codec.AppendUint(r.epoch.Append(nil), r.step)), r.place), r.from)
}

func decodeRequest(body io.Reader) (request, error) {
	data, err := io.ReadAll(io.LimitReader(body, maxMessageBytes))
	in := codec.NewReader(data)
	r := request{epoch: stream.ReadEpoch(in), step: step(in.Int(int(accepted))), snapshot: store.ReadCommit(in)}
	r.place, r.from = in.Int(r.snapshot.Chunks()-1), string(in.Bytes())
	return r, errors.Join(err, in.Close())
}

func (k *Keeper) servePeer(w http.ResponseWriter, asked *http.Request) {
	r, err := decodeRequest(asked.Body)
	switch epoch := k.Log.Epoch(); {
	case err != nil:
	case epoch.Number == 0 || r.epoch != epoch:
		err = errors.New("the core is of another epoch, or of none yet")
	case r.step == hold:
		err = k.hold(asked.Context(), r.snapshot.Snapshot, r.from)
	case r.step == commit:
		err = k.commit(asked.Context(), r.snapshot, r.from)
	case r.step == accepted:
		var slot uint64
		if slot, err = k.lastAccepted(); err == nil {
			_, _ = w.Write(codec.AppendUint(nil, slot)) // the asker may be gone
			return
		}
	case r.step == read:
		for place := r.place; place < r.snapshot.Chunks(); place++ {
			chunk, err := k.readChunk(r.snapshot.Snapshot, place)
			if err != nil {
				return // the asker turns to another core for the rest
			}
			if _, err := w.Write(chunk); err != nil {
				return
			}
		}
		return
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	_, _ = w.Write(k.Log.Snapshot().Append(nil)) // the asker may be gone
}

// send returns the body of a peer's answer.
func (k *Keeper) send(ctx context.Context, peer string, r request) (io.ReadCloser, error) {
	r.epoch, r.from = k.Log.Epoch(), k.Self
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+peer+peerPath, bytes.NewReader(r.encode()))
	if err != nil {
		return nil, err
	}
	answer, err := k.http.Do(post)
	if err != nil {
		return nil, fmt.Errorf("%s: %s", peer, errors.Unwrap(err).Error())
	}
	if answer.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(answer.Body, maxMessageBytes))
		return nil, errors.Join(fmt.Errorf("%s: %s", peer, bytes.TrimSpace(text)), answer.Body.Close())
	}
	return answer.Body, nil
}

// call returns a peer's short answer, as decode reads it.
func call[T any](ctx context.Context, k *Keeper, peer string, r request, decode func(*codec.Reader) T) (answer T, err error) {
	body, err := k.send(ctx, peer, r)
	if err != nil {
		return answer, err
	}
	data, err := io.ReadAll(io.LimitReader(body, maxMessageBytes))
	in := codec.NewReader(data)
	answer = decode(in)
	return answer, errors.Join(err, body.Close(), in.Close())
}

// tellMajority has all peers take a step that this core has taken, for as long as life
// lasts, and notes which snapshot each then has.
func (k *Keeper) tellMajority(ctx, life context.Context, step step, s store.Commit) error {
	return k.fromMajority(ctx, func(peer string) error {
		committed, err := call(life, k, peer, request{step: step, snapshot: s}, store.ReadCommit)
		if err != nil {
			return err
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		k.told[peer] = committed
		k.announce()
		return nil
	})
}

// fromMajority runs a task for each peer. It waits for as many as make a majority with this
// core, and then briefly for the rest, so that in a healthy cluster the caller finds every core alike.
func (k *Keeper) fromMajority(ctx context.Context, task func(peer string) error) error {
	results := make(chan error, len(k.Peers))
	for _, peer := range k.Peers {
		go func() { results <- task(peer) }()
	}
	var failures []error
	var enough <-chan time.Time
	missing := (len(k.Peers) + 1) / 2
	for range k.Peers {
		select {
		case err := <-results:
			if err != nil {
				failures = append(failures, err)
			} else if missing--; missing == 0 {
				enough = time.After(stream.Promise / 4)
			}
		case <-enough:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if missing > 0 {
		return fmt.Errorf("no majority of the cores has taken the snapshot: %w", errors.Join(failures...))
	}
	return nil
}

// hold gets a good copy of a snapshot onto this core's disk. It tries a given peer first.
func (k *Keeper) hold(ctx context.Context, s stream.Snapshot, first string) error {
	if k.use(s) {
		return nil
	}
	select {
	case k.fetching <- struct{}{}:
		defer func() { <-k.fetching }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if k.use(s) {
		return nil
	}
	next := slices.Index(k.Peers, first)
	if next < 0 {
		next = rand.IntN(len(k.Peers) + 1)
	}
	f := &fetch{keeper: k, ctx: ctx, want: s, next: next}
	defer f.hangUp()
	_, err := k.write(s.Index, f)
	return err
}

// fetch reads a snapshot from one peer after another. Each goes on at the chunk
// where the last one failed, so no peer needs to have a whole copy.
type fetch struct {
	keeper *Keeper
	ctx    context.Context
	want   stream.Snapshot
	next   int // among the peers
	place  int
	buffer []byte
	unread []byte

	body    io.ReadCloser // nil between peers
	stalled *time.Timer   // ends the call
	cancel  context.CancelFunc
}

func (f *fetch) Read(p []byte) (int, error) {
	failure := errors.New("there is no other core")
	for tries := 0; len(f.unread) == 0; {
		if int64(f.place)*stream.ChunkBytes >= f.want.Size {
			return 0, io.EOF
		}
		if tries++; tries > len(f.keeper.Peers) {
			return 0, fmt.Errorf("no core has sent chunk %d: %s", f.place, failure.Error())
		}
		if failure = f.receive(); failure != nil {
			f.hangUp()
			f.next++
		}
	}
	n := copy(p, f.unread)
	f.unread = f.unread[n:]
	return n, nil
}

// receive reads the next chunk from the current peer.
func (f *fetch) receive() (err error) {
	if f.body == nil {
		var ctx context.Context
		ctx, f.cancel = context.WithCancel(f.ctx)
		f.stalled = time.AfterFunc(stalledAfter, f.cancel)
		peers := f.keeper.Peers
		if f.body, err = f.keeper.send(ctx, peers[f.next%len(peers)], request{step: read, snapshot: store.Commit{Snapshot: f.want}, place: f.place}); err != nil {
			return err
		}
	}
	f.stalled.Reset(stalledAfter)
	size := f.want.ChunkSize(f.place)
	f.buffer = slices.Grow(f.buffer[:0], size)[:size]
	if _, err := io.ReadFull(f.body, f.buffer); err != nil {
		return err
	}
	f.unread, f.place = f.buffer, f.place+1
	return nil
}

func (f *fetch) hangUp() {
	if f.cancel != nil {
		f.stalled.Stop()
		f.cancel()
	}
	if f.body != nil {
		_ = f.body.Close() // it was cancelled, so it can only say that
		f.body = nil
	}
}

func (f *fetch) accept(got stream.Snapshot) error {
	if got != f.want {
		return errors.New("the bytes that the other cores sent fail the snapshot's hash")
	}
	return nil
}
