package snapshot

// This file is what cores ask of each other. It goes over HTTP, so a transfer of
// gigabytes shares no queue with agreement.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/wake"
)

const (
	peerPath = "/cores/snapshot"
	// maxMessageBytes bounds a request, and any answer but a snapshot's bytes.
	maxMessageBytes = 4 << 10
	// stalledAfter is the silence after which a transfer is given up.
	stalledAfter = 15 * stream.Promise
	// stragglersFor is how long a core waits for peers that it does not need.
	stragglersFor = stream.Promise / 4
)

// step is what a request asks for.
type step string

const (
	hold      step = "hold"      // Fetch the snapshot and store it, and then follow.
	read      step = "read"      // Send its bytes, from an offset on.
	follow    step = "follow"    // Answer once it has acted on so many motions.
	inherited step = "inherited" // Answer once it has no snapshot of format 2 to inherit.
)

// request travels as JSON.
type request struct {
	Epoch    stream.Epoch   `json:"epoch"`
	From     string         `json:"from"`
	Step     step           `json:"step"`
	Snapshot facts.Snapshot `json:"snapshot"`
	Offset   int64          `json:"offset"`
	Motions  uint64         `json:"motions"`
}

func (k *Keeper) servePeer(w http.ResponseWriter, asked *http.Request) {
	var r request
	body, err := io.ReadAll(io.LimitReader(asked.Body, maxMessageBytes))
	switch err = errors.Join(err, json.Unmarshal(body, &r)); {
	case err != nil:
	case r.Epoch.Number == 0 || r.Epoch != k.Log.Epoch():
		err = errors.New("the core is of another epoch, or of none yet")
	case r.Step == hold:
		if err = k.hold(asked.Context(), r.Snapshot.Snapshot, r.From); err == nil {
			err = k.awaitMotions(asked.Context(), r.Motions)
		}
	case r.Step == follow:
		err = k.awaitMotions(asked.Context(), r.Motions)
	case r.Step == inherited:
		err = k.awaitOwnInheritance(asked.Context())
	case r.Step == read:
		k.sendBytes(asked.Context(), w, r.Snapshot.Snapshot, r.Offset)
	default:
		err = fmt.Errorf("unknown step %q", r.Step)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	}
}

func (k *Keeper) motions() uint64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.docket.Count
}

// awaitMotions waits until the core's disk has the block of the motion with a number.
func (k *Keeper) awaitMotions(ctx context.Context, count uint64) error {
	return await(ctx, func() bool { return k.motions() >= count })
}

// await waits for a condition.
func await(ctx context.Context, holds func() bool) (err error) {
	for err == nil && !holds() {
		err = wake.After(ctx, pollEvery/4)
	}
	return err
}

// send returns the body of a peer's answer.
func (k *Keeper) send(ctx context.Context, peer string, r request) (io.ReadCloser, error) {
	r.Epoch, r.From = k.Log.Epoch(), k.Self()
	body, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+peer+peerPath, bytes.NewReader(body))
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

// awaitPeers waits briefly for the other cores to act on all that this one has.
func (k *Keeper) awaitPeers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stragglersFor)
	defer cancel()
	_ = k.askMajority(ctx, ctx, request{Step: follow, Motions: k.motions()}) // they will anyway
}

// askMajority has each peer take a step, for as long as life lasts. It waits for as many as make a majority
// with this core, and then briefly for the rest, so that in a healthy cluster the caller finds every core alike.
func (k *Keeper) askMajority(ctx, life context.Context, r request) error {
	peers := k.Peers()
	results := make(chan error, len(peers))
	for _, peer := range peers {
		go func() {
			answer, err := k.send(life, peer, r)
			if err == nil {
				err = answer.Close()
			}
			results <- err
		}()
	}
	var failures []error
	var enough <-chan time.Time
	missing := (len(peers) + 1) / 2
	for range peers {
		select {
		case err := <-results:
			if err != nil {
				failures = append(failures, err)
			} else if missing--; missing == 0 {
				enough = time.After(stragglersFor)
			}
		case <-enough:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if missing > 0 {
		return fmt.Errorf("no majority of the cores has agreed: %w", errors.Join(failures...))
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
	peers := k.Peers()
	rand.Shuffle(len(peers), reflect.Swapper(peers))
	if i := slices.Index(peers, first); i > 0 {
		peers[0], peers[i] = peers[i], peers[0]
	}
	f := newFetch(ctx, s, len(peers), func(ctx context.Context, peer int, offset int64) (io.ReadCloser, error) {
		return k.send(ctx, peers[peer], request{Step: read, Snapshot: facts.Snapshot{Snapshot: s}, Offset: offset})
	})
	defer f.hangUp()
	_, err := k.write(s.Application, s.Index, f)
	return err
}

// sendBytes answers a read. After any failure the asker turns to another core for the rest.
func (k *Keeper) sendBytes(ctx context.Context, w io.Writer, s stream.Snapshot, offset int64) {
	for offset >= 0 && offset < s.Size {
		chunk, err := k.readChunk(s, int(offset/stream.ChunkBytes))
		if err != nil {
			return
		}
		k.Pacer.Wait(ctx.Done(), len(chunk))
		n, err := w.Write(chunk[offset%stream.ChunkBytes:])
		if offset += int64(n); err != nil {
			return
		}
	}
}
