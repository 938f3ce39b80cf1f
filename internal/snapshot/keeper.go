// Package snapshot is how cores take, commit and keep snapshots.
//
// A snapshot speaks of commands that are committed already, so it needs no place
// in the order: the one with the highest index wins. The core that takes it first
// has a majority store its bytes. Only then does it have a majority commit its hash,
// and answer. Readers and trimming see only a committed snapshot, and a core that
// learns of one that it lacks fetches it.
package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/subscribe"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/wake"
)

const (
	// A snapshot that is not the newest stays this long after its last use, so that
	// its readers can finish. At most maxLingering do.
	lingerFor    = time.Minute
	maxLingering = 3
	// maxUploads bounds the snapshots that a core takes from clients at one time.
	maxUploads = 4
	// pollEvery is how often a short wait looks again.
	pollEvery = stream.Promise / 100
)

// Config describes a Keeper.
type Config struct {
	Node *node.Node
	Log  *store.Log
	// Self is this core's address as the others know it, and Peers are theirs.
	Self  string
	Peers []string
	// ReserveBytes is how much of the disk snapshots leave to the log.
	ReserveBytes int64
	// Away says why the core cannot tell how far the log reaches, and is empty if it can.
	Away func() string
	// Progress says how far agreement has got on this core.
	Progress func() paxos.Progress
	// Announce is told of the core's newest snapshot, and whether the core has just started
	// and is fetching a newer one. It must not block.
	Announce func(own store.Commit, fetching bool)
}

// Keeper looks after one core's snapshots. It is safe for concurrent use.
type Keeper struct {
	Config
	http *http.Client
	// life ends with Run, and bounds the calls that outlast a publisher's.
	life context.Context
	end  context.CancelFunc
	// fetching has room for the one fetch at a time, and uploads for maxUploads.
	fetching, uploads chan struct{}
	// writing is shared by all who write to the log's folder, and taken for good when Run ends.
	writing sync.RWMutex

	mu    sync.Mutex       // guards all below
	files map[uint64]*file // by the number of the first chunk
	// told has the snapshot that each peer last said it had committed.
	told map[string]store.Commit
	// announced is what Announce was last told.
	announced announcement
	// settled says that the core has once caught up with a majority, or tried to.
	settled bool
	// problem is why the last attempt to catch up failed.
	problem error
}

type announcement struct {
	own      store.Commit
	fetching bool
}

// file is a snapshot on this core's disk. Its branch is set once it is committed.
type file struct {
	store.Commit
	committed, damaged bool
	usedAt             time.Time
}

func keyOf(s stream.Snapshot) uint64 { return s.ChunkHeader(0).Number }

// New returns a Keeper, which does nothing before Mount and Run.
func New(config Config) *Keeper {
	k := &Keeper{
		Config: config, http: transport.HTTPClient(config.Node.Credentials(), config.Node.Network(), identity.Core),
		fetching: make(chan struct{}, 1), uploads: make(chan struct{}, maxUploads),
		files: map[uint64]*file{}, told: map[string]store.Commit{},
	}
	k.life, k.end = context.WithCancel(context.Background())
	if s := k.Log.Snapshot(); s.Index > 0 {
		k.files[keyOf(s.Snapshot)] = &file{Commit: s, committed: true}
	}
	return k
}

// Run keeps up with the other cores and frees old snapshots, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	defer k.http.CloseIdleConnections()
	defer k.writing.Lock()
	defer k.end()
	for pause := pollEvery; ctx.Err() == nil; _ = wake.After(ctx, pause) {
		if k.Log.Epoch().Number == 0 {
			continue
		}
		if pause = min(2*pause, stream.Promise/8); k.CatchUp(ctx) {
			pause = stream.Promise
		}
		k.sweep()
	}
}

// CatchUp asks the other cores for their snapshots, and fetches the newest if this
// core lacks it or has a damaged copy. It reports whether a majority has answered.
func (k *Keeper) CatchUp(ctx context.Context) bool {
	asking, cancel := context.WithTimeout(ctx, stream.Promise)
	defer cancel()
	heard := k.tellMajority(asking, asking, ask, store.Commit{}) == nil
	k.mu.Lock()
	newest, from := k.newest()
	k.mu.Unlock()
	var err error
	if newest.Index > 0 {
		err = k.commit(ctx, newest, from)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if err != nil && k.problem == nil && ctx.Err() == nil {
		k.Node.Logger().Warn("cannot get a good copy of the newest snapshot; still trying", "index", newest.Index, "error", err)
	}
	k.problem, k.settled = err, k.settled || heard && !errors.Is(err, errLogBehind)
	k.announce()
	return heard
}

// newest returns the newest snapshot that any core is known to have committed, and
// a peer that has it, if this core has not. The caller holds mu.
func (k *Keeper) newest() (newest store.Commit, from string) {
	newest = k.Log.Snapshot()
	for peer, s := range k.told {
		if s.Newer(newest.Snapshot) {
			newest, from = s, peer
		}
	}
	return newest, from
}

// write stores a snapshot, and has it linger.
func (k *Keeper) write(index uint64, from source) (stream.Snapshot, error) {
	if !k.writing.TryRLock() {
		return stream.Snapshot{}, subscribe.ErrClosed
	}
	defer k.writing.RUnlock()
	s, err := k.Log.WriteSnapshot(index, from, k.ReserveBytes, func(s stream.Snapshot) error {
		k.mu.Lock()
		defer k.mu.Unlock()
		if f := k.files[keyOf(s)]; f != nil && f.Snapshot != s {
			return fmt.Errorf("by a chance of one in a billion, its chunks' numbers are those of the snapshot at index %d; publish a later one", f.Index)
		} else if f != nil {
			f.usedAt = time.Now() // so that no sweep takes the new file for the old one of its name
		}
		return from.accept(s)
	})
	if err != nil {
		return s, err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	f := cmp.Or(k.files[keyOf(s)], &file{Commit: store.Commit{Snapshot: s}})
	k.files[keyOf(s)], f.damaged, f.usedAt = f, false, time.Now()
	return s, nil
}

// use has a snapshot linger on, and reports whether the core has a good copy.
func (k *Keeper) use(s stream.Snapshot) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	f := k.files[keyOf(s)]
	if f == nil || f.Snapshot != s {
		return false
	}
	f.usedAt = time.Now()
	return !f.damaged
}

var errLogBehind = errors.New("the core's log has yet to reach the snapshot")

// commit takes up a snapshot that a majority has stored. The log must reach it
// first, or a backup could hold a state that includes commands which it lacks.
func (k *Keeper) commit(ctx context.Context, s store.Commit, from string) error {
	own := k.Log.Snapshot()
	if own.Newer(s.Snapshot) {
		return nil
	}
	if err := k.hold(ctx, s.Snapshot, from); err != nil {
		return err
	}
	if !k.awaitLog(ctx, s.Index) {
		return errLogBehind
	}
	if s != own { // it may be of commands that were undone, when old copies of the disks were put back
		if _, err := k.branchFor(s.Index, k.epochOf(s), true); err != nil {
			return err
		}
	}
	if !k.writing.TryRLock() {
		return subscribe.ErrClosed
	}
	defer k.writing.RUnlock()
	if err := k.Log.CommitSnapshot(s); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if f := k.files[keyOf(s.Snapshot)]; f != nil && !f.committed {
		f.Commit, f.committed = s, true
		k.announce()
	}
	return nil
}

// epochOf returns what readers know as the epoch of a snapshot.
func (k *Keeper) epochOf(s store.Commit) uint64 {
	return k.Log.Epoch().NumberBefore(s.Branch, s.Index+1)
}

// announce tells of any change. The caller holds mu.
func (k *Keeper) announce() {
	own := k.Log.Snapshot()
	newest, _ := k.newest()
	if now := (announcement{own, !k.settled && newest.Newer(own.Snapshot)}); now != k.announced {
		k.announced = now
		k.Announce(now.own, now.fetching)
	}
}

// awaitLog waits a while for the log to hold an index.
func (k *Keeper) awaitLog(ctx context.Context, index uint64) bool {
	return await(ctx, func() bool { return k.Log.Last().NextIndex() > index })
}

// await waits a while for a condition, and reports whether it holds.
func await(ctx context.Context, holds func() bool) bool {
	for began := time.Now(); !holds(); {
		if time.Since(began) > stream.Promise || wake.After(ctx, pollEvery) != nil {
			return false
		}
	}
	return true
}

// sweep removes the snapshots that have lingered enough. Those that may yet be
// committed do not count against maxLingering.
func (k *Keeper) sweep() {
	k.mu.Lock()
	defer k.mu.Unlock()
	newest, older := k.Log.Snapshot().Snapshot, 0
	for _, f := range slices.SortedFunc(maps.Values(k.files), func(a, b *file) int { return b.usedAt.Compare(a.usedAt) }) {
		if newest.Newer(f.Snapshot) {
			older++
		}
		if f.Snapshot != newest && (time.Since(f.usedAt) > lingerFor || newest.Newer(f.Snapshot) && older > maxLingering) {
			delete(k.files, keyOf(f.Snapshot))
			if err := k.Log.RemoveSnapshot(f.Snapshot); err != nil {
				k.Node.Logger().Warn("could not remove an old snapshot", "error", err)
			}
		}
	}
}

// ReadBlock returns the chunk with a number, of a committed snapshot. Its error is a
// *subscribe.TrimmedError if the core has no such snapshot.
func (k *Keeper) ReadBlock(number uint64) (stream.Block, error) {
	first, last := stream.ChunkRun(number)
	k.mu.Lock()
	f := k.files[first]
	readable := f != nil && f.committed && number <= last
	k.mu.Unlock()
	if !readable {
		return stream.Block{}, &subscribe.TrimmedError{Index: number}
	}
	place := int(number - first)
	block := stream.Block{Header: f.ChunkHeader(place)}
	var err error
	block.Branch = f.Branch
	block.Body, err = k.readChunk(f.Snapshot, place)
	return block, err
}

func (k *Keeper) readChunk(s stream.Snapshot, place int) ([]byte, error) {
	k.use(s)
	chunk, err := k.Log.ReadChunk(s, place)
	k.noteDamage(s, err)
	return chunk, err
}

// noteDamage has a damaged snapshot fetched again.
func (k *Keeper) noteDamage(s stream.Snapshot, err error) {
	if !errors.Is(err, store.ErrDamaged) {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if f := k.files[keyOf(s)]; f != nil && !f.damaged {
		f.damaged = true
		k.Node.Logger().Warn("fetching a damaged snapshot from the other cores", "error", err)
	}
}

// Scrub checks the newest snapshot. After each chunk it calls rest, whose error ends it.
func (k *Keeper) Scrub(rest func() error) {
	if s := k.Log.Snapshot().Snapshot; s.Index > 0 {
		k.noteDamage(s, k.Log.CheckSnapshot(s, rest))
	}
}

// Floor returns the first index that the log must keep for the readers of the newest
// snapshot, or 0 if the cluster has none. It is 1 until the core knows which that is.
func (k *Keeper) Floor() uint64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	newest, _ := k.newest()
	switch index := cmp.Or(k.Log.Snapshot().Index, newest.Index); {
	case index > 0:
		return index + 1
	case k.settled:
		return 0
	default:
		return 1
	}
}

// Describe fills in the snapshots' part of a core's status. A core that has just
// started is not ready without the newest one, since an operator takes "ready" as
// leave to replace the next disk.
func (k *Keeper) Describe(status *v1.NodeStatus) {
	k.mu.Lock()
	defer k.mu.Unlock()
	own := k.Log.Snapshot()
	status.SnapshotIndex, status.SnapshotBytes = own.Index, uint64(own.Size)
	switch newest, _ := k.newest(); {
	case !k.settled && newest != own:
		status.WaitingFor = cmp.Or(status.WaitingFor, fmt.Sprintf("fetching the snapshot at index %d from the other cores", newest.Index))
	case !k.settled:
		status.WaitingFor = cmp.Or(status.WaitingFor, "asking the other cores for the newest snapshot")
	case k.problem != nil:
		status.Warnings = append(status.Warnings, fmt.Sprintf(
			"there is no good copy here of the snapshot at index %d (%v); check the disk, or publish a new one", newest.Index, k.problem))
	}
}
