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

	"tidewater.example/tidewater/internal/base/task"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/quorum"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

const (
	peerPath = "/cores/snapshot"
	// unreadHeader says that the bytes which an answer lacks may be intact.
	unreadHeader = "Tidewater-Unread"
	// maxMessageBytes bounds a request, and any answer but a snapshot's bytes.
	maxMessageBytes = 4 << 10
	// stalledAfter is the silence after which a transfer is given up.
	stalledAfter = 15 * stream.DeliveryDeadline
	// stragglersFor is how long a core waits for peers that it does not need.
	stragglersFor = stream.DeliveryDeadline / 4
)

var errBehind = errors.New("the core has not caught up with the others in time")

// The steps that are no part of a publication.
const (
	has       Step = "has"       // Fail unless it has the snapshot.
	read      Step = "read"      // Send its bytes, from an offset on.
	inherited Step = "inherited" // Answer once it has nothing of format 2 to inherit.
)

// request travels as JSON.
type request struct {
	// Epoch is encoded as in the log, since JSON would drop part of it.
	Epoch []byte `json:"epoch"`
	// To is whom the asker takes the address for. A wrong one must not make a core count twice.
	To          seatHolder        `json:"to"`
	Step        Step              `json:"step"`
	Snapshot    metadata.Snapshot `json:"snapshot"`
	Offset      int64             `json:"offset"`
	MetaChanges uint64            `json:"motions"`
}

// seatHolder tells a core from all others, past and present.
type seatHolder struct {
	Place  record.Core `json:"place"`
	Ticket uint64      `json:"ticket"`
}

func holderOf(p identity.Peer) seatHolder { return seatHolder{p.Core, p.Ticket} }

// member is another core of those that a majority is taken from.
type member struct {
	seatHolder
	address string
}

func (k *Keeper) otherMembers() (others []member) {
	self := k.Self.Core
	for place, seat := range k.Cores().Seats {
		if p := record.Core(place); p != self && seat.Role != "" && seat.Role != metadata.Learner {
			others = append(others, member{seatHolder{p, seat.Ticket}, seat.Address})
		}
	}
	return others
}

// ServePeer answers another core's Keeper.
func (k *Keeper) ServePeer(w http.ResponseWriter, asked *http.Request) {
	var r request
	body, err := io.ReadAll(io.LimitReader(asked.Body, maxMessageBytes))
	self, epoch := k.Self, k.Log.Epoch()
	switch err = errors.Join(err, json.Unmarshal(body, &r)); {
	case err != nil:
	case r.To != holderOf(self):
		err = fmt.Errorf("%s answers there, so the address is wrong", self.Name)
	case epoch.Number == 0 || !bytes.Equal(r.Epoch, epoch.Append(nil)):
		err = errors.New("the core is of another epoch, or of none yet")
	case r.Step == Hold:
		if err = k.hold(asked.Context(), r.Snapshot.Snapshot, holderOf(rpc.Caller(asked.Context()))); err == nil {
			err = k.awaitMetaChanges(asked.Context(), r.MetaChanges)
		}
	case r.Step == Keep:
		if err = k.awaitMetaChanges(asked.Context(), r.MetaChanges); err == nil {
			err = k.fetchKept(asked.Context(), r.Snapshot)
		}
	case r.Step == has:
		if !k.has(r.Snapshot.Snapshot) {
			err = errors.New("it lacks the snapshot")
		}
	case r.Step == Follow:
		err = k.awaitMetaChanges(asked.Context(), r.MetaChanges)
	case r.Step == inherited:
		err = k.awaitOwnInheritance(asked.Context())
	case r.Step == read:
		if k.failsToRead(r.Snapshot.Snapshot) {
			w.Header().Set(unreadHeader, "1")
		}
		k.sendBytes(asked.Context(), w, r.Snapshot.Snapshot, r.Offset)
	default:
		err = fmt.Errorf("unknown step %q", r.Step)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	}
}

// awaitMetaChanges waits until the core's disk has the block of the metadata change with a number. It gives up once its log
// stands still, since a core that has been removed never gets there, and need not know that it was.
func (k *Keeper) awaitMetaChanges(ctx context.Context, count uint64) error {
	for {
		before := k.Log.Last().Number
		waiting, cancel := k.Tasks.WithTimeout(ctx, patience, nil)
		err := k.await(waiting, func() bool { return k.metaTable().Count >= count })
		cancel()
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil || k.Log.Last().Number <= before:
			return errBehind
		}
	}
}

// await waits for a condition.
func (k *Keeper) await(ctx context.Context, holds func() bool) (err error) {
	for err == nil && !holds() {
		err = k.Tasks.Sleep(ctx, pollEvery/4)
	}
	return err
}

// waitAtMost reports whether it has received from a channel in time.
func (k *Keeper) waitAtMost(ctx context.Context, d time.Duration, ready <-chan struct{}) bool {
	ctx, cancel := k.Tasks.WithTimeout(ctx, d, nil)
	defer cancel()
	return task.Wait(ctx, k.Tasks, ready) == nil
}

// send returns a peer's answer.
func (k *Keeper) send(ctx context.Context, to member, r request) (*http.Response, error) {
	peer := to.address
	r.Epoch, r.To = k.Log.Epoch().Append(nil), to.seatHolder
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
	return answer, nil
}

// awaitPeers waits briefly for the other cores to act on all that this one has.
func (k *Keeper) awaitPeers(ctx context.Context) {
	ctx, cancel := k.Tasks.WithTimeout(ctx, stragglersFor, nil)
	defer cancel()
	_ = k.askMajority(ctx, ctx, request{Step: Follow, MetaChanges: k.metaTable().Count}, stragglersFor) // they will anyway
}

// majorityOf returns how many cores make a majority of some peers and this core.
func majorityOf(peers []member) int { return quorum.Majority(len(peers) + 1) }

// askMajority is ask, for as many as make a majority with this core.
func (k *Keeper) askMajority(ctx, life context.Context, r request, restFor time.Duration) error {
	peers := k.otherMembers()
	return k.ask(ctx, life, peers, majorityOf(peers)-1, r, restFor)
}

// ask has each peer take a step, for as long as life lasts. It waits for as many as are missing,
// and then so long for the rest, so that in a healthy cluster the caller finds every core alike.
func (k *Keeper) ask(ctx, life context.Context, peers []member, missing int, r request, restFor time.Duration) error {
	results, arrived := make(chan error, len(peers)), make(chan struct{}, len(peers))
	for _, peer := range peers {
		k.Tasks.Go(func() {
			answer, err := k.send(life, peer, r)
			if err == nil {
				err = answer.Body.Close()
			}
			results <- err
			arrived <- struct{}{}
		})
	}
	var failures []error
	var enough <-chan struct{}
	for range peers {
		if answered, err := k.awaitAnswer(ctx, peers, arrived, enough); !answered {
			return err
		}
		err := <-results
		if err != nil {
			failures = append(failures, err)
			continue
		}
		missing--
		if missing == 0 {
			rest, cancel := k.Tasks.WithTimeout(ctx, restFor, nil)
			defer cancel()
			enough = rest.Done()
		}
	}
	if missing > 0 {
		return fmt.Errorf("no majority of the cores has agreed: %w", errors.Join(failures...))
	}
	return nil
}

// awaitAnswer waits for one of some peers, unless it has waited enough. It gives up once one of them is no member
// any more, since a core that has been removed may never be done, and those that have taken its place were not asked.
func (k *Keeper) awaitAnswer(ctx context.Context, peers []member, arrived, enough <-chan struct{}) (answered bool, _ error) {
	for {
		waiting, cancel := k.Tasks.WithTimeout(ctx, patience, nil)
		ready := k.Tasks.Select(arrived, enough, waiting.Done())
		cancel()
		switch {
		case ready < 2:
			return ready == 0, nil
		case ctx.Err() != nil:
			return false, ctx.Err()
		}
		members := k.otherMembers()
		if slices.ContainsFunc(peers, func(peer member) bool { return !slices.Contains(members, peer) }) {
			return false, errors.New("no majority of the cores has agreed: the cores have changed meanwhile")
		}
	}
}

// hold gets a good copy of a snapshot onto this core's disk. It tries the given peers first.
func (k *Keeper) hold(ctx context.Context, s stream.Snapshot, first ...seatHolder) error {
	if k.use(s) {
		return nil
	}
	if err := task.Wait(ctx, k.Tasks, k.mayFetch); err != nil {
		return err
	}
	defer k.mayFetch.Raise()
	if k.use(s) {
		return nil
	}
	peers, silent := k.otherMembers(), k.Survey().Silent
	rand.New(k.Tasks).Shuffle(len(peers), reflect.Swapper(peers))
	if i := slices.IndexFunc(peers, func(m member) bool { return slices.Contains(first, m.seatHolder) }); i > 0 {
		peers[0], peers[i] = peers[i], peers[0]
	}
	var unread paxos.Set
	// The last to be asked is this core's own damaged copy, which may have the one chunk that all others lack.
	f := newFetch(ctx, k.Tasks, s, len(peers)+1, func(ctx context.Context, peer int, offset int64) (io.ReadCloser, error) {
		if peer == len(peers) {
			return io.NopCloser(&storedBytes{k, s, offset, nil}), nil
		}
		if silent.Has(peers[peer].Place) {
			return nil, outOfReachError{silent}
		}
		answer, err := k.send(ctx, peers[peer], request{Step: read, Snapshot: metadata.Snapshot{Snapshot: s}, Offset: offset})
		if err != nil {
			return nil, err
		}
		if answer.Header.Get(unreadHeader) != "" {
			unread |= paxos.Only(peers[peer].Place)
		}
		return answer.Body, nil
	})
	defer f.hangUp()
	_, err := k.write(s.Application, s.Index, f)
	if isFutile(err) && unread != 0 {
		err = fmt.Errorf("%w: %w", err, unreadError{unread})
	}
	return err
}

// sendBytes answers a read. After any failure the asker turns to another core for the rest.
// An answer that merely ends says that this core has no more.
func (k *Keeper) sendBytes(ctx context.Context, w io.Writer, s stream.Snapshot, offset int64) {
	for stored := (storedBytes{k, s, offset, nil}); ; {
		chunk, err := stored.next()
		if errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			panic(http.ErrAbortHandler)
		}
		k.Pacer.Wait(ctx.Done(), len(chunk))
		if _, err := w.Write(chunk); err != nil {
			return
		}
	}
}

// storedBytes reads the core's copy of a snapshot from an offset, and ends where that is missing or damaged.
type storedBytes struct {
	keeper   *Keeper
	snapshot stream.Snapshot
	offset   int64
	unread   []byte
}

// next returns the rest of a chunk.
func (b *storedBytes) next() ([]byte, error) {
	if b.offset < 0 || b.offset >= b.snapshot.Size {
		return nil, io.EOF
	}
	chunk, err := b.keeper.readChunk(b.snapshot, int(b.offset/stream.ChunkBytes))
	if b.keeper.provesLoss(b.snapshot, err) {
		return nil, io.EOF
	} else if err != nil {
		return nil, err
	}
	chunk = chunk[b.offset%stream.ChunkBytes:]
	b.offset += int64(len(chunk))
	return chunk, nil
}

// provesLoss reports whether a read's error lets the core say that it lacks the bytes. Others give a snapshot up on that word.
func (k *Keeper) provesLoss(s stream.Snapshot, err error) bool {
	if !vfs.IsFault(err) {
		return errors.Is(err, store.ErrDamaged)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return !k.inventory.shelf.MayReturn(s, k.now())
}

func (k *Keeper) failsToRead(s stream.Snapshot) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	f := k.inventory.shelf.files[bytesOf(s)]
	return f != nil && f.doubtedUntil != 0
}

func (b *storedBytes) Read(p []byte) (n int, err error) {
	if len(b.unread) == 0 {
		b.unread, err = b.next()
	}
	n = copy(p, b.unread)
	b.unread = b.unread[n:]
	return n, err
}
