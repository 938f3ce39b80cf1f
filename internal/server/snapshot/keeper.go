// Package snapshot is how cores take, keep and serve snapshots, and trim the log around them.
//
// Which snapshots count, and how far the log may be trimmed, is decided in the log: see package
// metadata. The core that takes a snapshot has a majority store its bytes, and then proposes it.
// A core that lacks the bytes of a snapshot that counts fetches them.
//
// The reasons are in journal/decisions: 0121 and 0123.
package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/base/task"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/server/retention"
	"tidewater.example/tidewater/internal/storage/repair"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// LingerFor is how long a replaced snapshot should stay after its last use, so that its readers can
	// finish. At most maxLingering do. Bytes wait as long for their publisher.
	LingerFor    = time.Minute
	maxLingering = 3
	// maxUploads bounds the snapshots that a core takes from clients at one time.
	maxUploads = 4
	// pollEvery is how often a short wait looks again, and choresEvery how often the disk is looked after.
	pollEvery, choresEvery = stream.DeliveryDeadline / 100, stream.DeliveryDeadline / 8
	// patience is how long a caller waits for a verdict here, before it had better ask another core.
	patience = 4 * stream.DeliveryDeadline
)

var errUndecided = errors.New("no majority of the cores has decided in time")

// Host is what a Keeper needs of the process around it.
type Host struct {
	Self identity.Peer
	// Client returns one that reaches the other cores' ServePeer, until life ends.
	Client func(life context.Context) *http.Client
	// Pacer holds back the bytes that peers fetch.
	Pacer *transport.Pacer
	// Cores returns the list of cores, with their addresses.
	Cores func() metadata.Cores
	// Announce is told of the snapshots, and whether that is not for readers yet: the core has
	// just started, and has yet to check or fetch them. It must not block.
	Announce func(catalog stream.Catalog, pending bool)
	// ReserveBytes is how much of the disk snapshots leave to the log.
	ReserveBytes int64
	// LingerFor returns the constant of that name. No promise rests on it, so the simulator varies it.
	LingerFor func() time.Duration
	// Tight is as in retention.Survey, and Hold asks the fleet. Both are nil where there is none.
	Tight func() bool
	Hold  func(context.Context, metadata.State) retention.Hold
}

// Config describes a Keeper.
type Config struct {
	Host
	Tasks  task.Scheduler
	Logger *slog.Logger
	Log    *store.Log
	// MetaTable is the metadata that Log held when it was opened, and Recovering says that Log may have forgotten some.
	MetaTable  metadata.Table
	Recovering bool
	// Stored returns the core's metadata once Log holds them, and a channel that is closed when they may have changed.
	Stored func(context.Context) (metadata.Table, <-chan struct{}, error)
	// Decide has a metadata change judged, and returns when the core's metadata show it.
	Decide func(context.Context, metadata.Change) error
	// Away says why the core cannot tell how far the log reaches, and is empty if it can.
	Away func() string
	// Survey returns what the core has heard of the cores' retentions and logs.
	Survey func() retention.Survey
}

// Keeper looks after one core's snapshots. It is safe for concurrent use.
type Keeper struct {
	Config
	http  *http.Client
	start time.Time
	// life ends with Run, and bounds the calls that outlast a publisher's.
	life context.Context
	end  context.CancelFunc
	// mayFetch is raised while no fetch is under way.
	mayFetch wake.Signal
	// uploads has room for maxUploads.
	uploads chan struct{}
	// news is raised when there may be bytes to fetch.
	news wake.Signal
	// writing is shared by all who write to the log's folder, and taken for good when Run ends.
	writing sync.RWMutex
	// naming is shared by the writes that give a file its name, and taken to remove files: a new one must
	// not be taken for the old one of its name. It is not mu, so that a disk that hangs holds up no status.
	naming sync.RWMutex
	// inherited says that the log has all that the core had of format 2.
	inherited atomic.Bool
	follower  *retention.Follower
	// askAt is when the fleet may next be asked for its Hold. It belongs to the chores.
	askAt time.Duration

	mu        sync.Mutex // guards all below
	inventory *Inventory
	// announced is what Announce was last told.
	announced announcement
	// warned says that the log has been told why the last fetches failed.
	warned bool
	trimming
	restocking
}

type announcement struct {
	catalog stream.Catalog
	pending bool
}

// New returns a Keeper, which does nothing before Mount and Run.
func New(config Config) *Keeper {
	k := &Keeper{
		Config: config, start: config.Tasks.Now(),
		mayFetch: wake.New(), uploads: make(chan struct{}, maxUploads), news: wake.New(),
	}
	k.mayFetch.Raise()
	k.skippedUntil = map[stream.Snapshot]time.Duration{}
	k.follower = retention.NewFollower(k.Log)
	k.life, k.end = context.WithCancel(context.Background())
	k.http = k.Client(k.life)
	k.inventory = NewInventory(k.Log, k.MetaTable, k.Recovering, k.lingerUntil())
	return k
}

// Inventory returns the Keeper's own. Most of its methods are safe only while all tasks wait.
func (k *Keeper) Inventory() *Inventory { return k.inventory }

// Run follows the metadata, and looks after the disk, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	task.All(ctx, k.Tasks, k.follow, k.fetchAll, k.doChores)
	k.end()
	k.writing.Lock()
}

func (k *Keeper) doChores(ctx context.Context) {
	k.inheritSnapshot(ctx)
	k.inherited.Store(ctx.Err() == nil)
	for ; ctx.Err() == nil; _ = k.Tasks.Sleep(ctx, choresEvery) {
		k.sweep(ctx)
		k.restock(ctx)
		k.retain(ctx)
		k.tendInquiry(ctx)
	}
}

func (k *Keeper) follow(ctx context.Context) {
	for {
		changed, err := k.refresh(ctx)
		if err != nil {
			return
		}
		k.Tasks.Select(changed, ctx.Done(), nil)
	}
}

// refresh acts on all that the core knows to be decided.
func (k *Keeper) refresh(ctx context.Context) (changed <-chan struct{}, _ error) {
	metaTable, changed, err := k.Stored(ctx)
	if err != nil {
		return nil, err
	}
	k.mu.Lock()
	if metaTable.Count > k.inventory.MetaTable().Count {
		news := k.inventory.Take(metaTable)
		if news {
			k.news.Raise()
		}
		k.announce()
	}
	k.mu.Unlock()
	k.noteTrimming(k.applyTrim())
	return changed, nil
}

// decide has a metadata change judged, and acts on the metadata that follow.
func (k *Keeper) decide(ctx context.Context, m metadata.Change) error {
	ctx, cancel := k.Tasks.WithTimeout(ctx, patience, errUndecided)
	defer cancel()
	verdict := k.Decide(ctx, m)
	if _, err := k.refresh(ctx); err != nil {
		return cmp.Or(verdict, context.Cause(ctx), err)
	}
	return verdict
}

// decideNow calls decide for a caller who may turn to another core. In a healthy cluster every core
// has acted on a granted metadata change when it returns.
func (k *Keeper) decideNow(ctx context.Context, decide func() error) error {
	if why := k.Away(); why != "" {
		return errors.New(why)
	}
	err := decide()
	if err == nil {
		k.awaitPeers(ctx)
	}
	return err
}

func (k *Keeper) metaTable() metadata.Table {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.inventory.MetaTable()
}

func (k *Keeper) state() metadata.State { return k.metaTable().State }

// announce tells of any change. The caller holds mu.
func (k *Keeper) announce() {
	catalog, pending := k.inventory.Catalog()
	if now := (announcement{catalog, pending}); now != k.announced {
		k.announced = now
		k.Announce(catalog, pending)
	}
}

func (k *Keeper) now() time.Duration { return k.Tasks.Now().Sub(k.start) }

func (k *Keeper) lingerUntil() time.Duration { return k.now() + k.LingerFor() }

// use keeps a snapshot's bytes for a publisher, and reports whether the core has a good copy.
func (k *Keeper) use(s stream.Snapshot) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.inventory.Hold(s, k.lingerUntil())
}

// write stores a snapshot's bytes.
func (k *Keeper) write(application string, index uint64, from source) (stream.Snapshot, error) {
	if !k.writing.TryRLock() {
		return stream.Snapshot{}, subscribe.ErrClosed
	}
	defer k.writing.RUnlock()
	var accepted bool
	s, err := k.Log.WriteSnapshot(index, from, k.spare, func(s stream.Snapshot) error {
		s.Application = application
		if err := from.accept(s); err != nil {
			return err
		}
		k.naming.RLock()
		accepted = true
		return nil
	})
	if s.Application = application; accepted {
		defer k.naming.RUnlock()
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if err == nil {
		k.inventory.Written(s, k.lingerUntil())
		k.announce()
	}
	return s, err
}

// Headroom returns how much of the disk the next snapshot may be expected to take. Commands
// must leave that free, or no snapshot could be published to let the log be trimmed.
func (k *Keeper) Headroom() (bytes int64) {
	for _, line := range k.state().Lines {
		bytes = max(bytes, line.Newest().Size*5/4)
	}
	return bytes
}

// spare returns how much of the free disk a new snapshot leaves. On a full disk it may dip into the reserve.
func (k *Keeper) spare(free int64) int64 {
	if rest := free - k.Headroom(); rest <= k.ReserveBytes {
		return max(rest/2, min(free/2, k.ReserveBytes/8))
	}
	return k.ReserveBytes
}

// sweep removes the bytes that nobody needs.
func (k *Keeper) sweep(ctx context.Context) {
	k.mu.Lock()
	unwanted := k.inventory.Unwanted(k.now())
	k.mu.Unlock()
	unwanted.spare(k.keptForArchives())
	if len(unwanted) == 0 || k.decide(ctx, unwanted.MetaChange()) != nil {
		return
	}
	if !k.naming.TryLock() {
		return
	}
	defer k.naming.Unlock()
	k.mu.Lock()
	gone := k.inventory.Sweep(k.now(), unwanted)
	k.mu.Unlock()
	for _, s := range gone {
		if err := k.Log.RemoveSnapshot(s); err != nil {
			k.Logger.Warn("could not remove an old snapshot", "error", err)
		}
	}
}

// ReadBlock returns the chunk with a number. Its error is a *subscribe.TrimmedError if the
// cluster keeps no such snapshot.
func (k *Keeper) ReadBlock(number uint64) (stream.Block, error) {
	first, last := stream.ChunkRun(number)
	k.mu.Lock()
	s, kept := k.inventory.Serve(first, k.lingerUntil())
	k.mu.Unlock()
	if !kept || number > last {
		return stream.Block{}, &subscribe.TrimmedError{Index: number}
	}
	place := int(number - first)
	block := stream.Block{Header: s.ChunkHeader(place)}
	var err error
	block.Branch = s.Branch
	s.AddProof(&block.Header, s.Proof)
	block.Body, err = k.readChunk(s.Snapshot, place)
	return block, err
}

func (k *Keeper) has(s stream.Snapshot) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.inventory.Has(s)
}

func (k *Keeper) readChunk(s stream.Snapshot, place int) ([]byte, error) {
	had := k.has(s)
	chunk, err := k.Log.ReadChunk(s, place)
	if had {
		k.noteDamage(s, err)
	}
	return chunk, err
}

// noteDamage has a damaged snapshot fetched again.
func (k *Keeper) noteDamage(s stream.Snapshot, err error) {
	k.mu.Lock()
	damaged := k.inventory.Checked(s, err)
	k.mu.Unlock()
	if damaged {
		k.news.Raise()
		k.Logger.Warn("fetching a damaged snapshot from the other cores", "error", err)
	}
}

// Scrub checks the snapshots, and fails if it has learned nothing about one. After each chunk it calls rest, whose error ends it.
func (k *Keeper) Scrub(rest func() error) (unread error) {
	for _, s := range k.state().Snapshots() {
		err := k.Log.CheckSnapshot(s.Snapshot, rest)
		k.noteDamage(s.Snapshot, err)
		if err != nil && !errors.Is(err, store.ErrDamaged) {
			unread = fmt.Errorf("the snapshot at index %d is %w: %w", s.Index, repair.ErrUnread, err)
		}
	}
	return unread
}

// readers returns a snapshot as readers know it.
func (k *Keeper) readers(s metadata.Snapshot) subscribe.Snapshot {
	return subscribe.Snapshot{Snapshot: s.Snapshot, Epoch: k.Log.Epoch().NumberBefore(s.Branch, s.Index+1)}
}
