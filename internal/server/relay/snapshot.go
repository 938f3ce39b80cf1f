package relay

// Ticks list the snapshots that the cluster keeps, and their chunks travel as
// blocks do.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

// offerStands is how long the word of one core outweighs that of others with an older catalog.
const offerStands = 5 * tickInterval

// goneAfter is how long a reader waits for a chunk of a snapshot that is no longer listed.
const goneAfter = 3 * stream.DeliveryDeadline

// offer is the newest catalog that a node knows of. The relay's mutex guards it.
type offer struct {
	stream.Catalog
	// epoch is that of the last tick to name it, which came at heardAt. A core sets neither.
	epoch   stream.Epoch
	heardAt time.Duration
	// Ticks have come with no long gap since firstAt. The first may be any node's last, however old. So the
	// catalog is vouched for only by a later one, or by a core's word that it is in touch.
	firstAt time.Duration
	vouched bool
	// outdated says that this core has yet to check it, or to fetch what it lists.
	outdated bool
}

// hear takes a tick's word, on a receiver.
func (o *offer) hear(now time.Duration, t stream.Tick) {
	if !t.CatalogPending && (t.Epoch != o.epoch || t.Catalog.Version >= o.Version || now-o.heardAt > offerStands) {
		if t.Epoch != o.epoch || now-o.heardAt > stream.DeliveryDeadline {
			*o = offer{epoch: t.Epoch, firstAt: now}
		}
		o.Catalog, o.heardAt, o.vouched = t.Catalog, now, o.vouched || now-o.firstAt >= tickInterval/2
	}
}

// hearCore takes a core's Status, which follows its tick.
func (o *offer) hearCore(s *gossip.Status) {
	o.vouched = o.vouched || isInTouch(s)
}

// OfferCatalog tells the fleet of a core's snapshots. While the catalog is outdated, the
// core's own readers wait for the next, and receivers ignore it. It never blocks.
func (r *Relay) OfferCatalog(catalog stream.Catalog, outdated bool) {
	now := r.lock()
	defer r.unlock()
	if r.offer = (offer{Catalog: catalog, outdated: outdated}); r.source.wasLive && !r.closed {
		r.source.tick(now)
	}
}

// SetCatalogVersion tells a core's relay the latest that is decided. The catalog follows only once the core's disk has it.
func (r *Relay) SetCatalogVersion(version uint64) { r.source.catalogVersion.Store(version) }

func (r *Relay) offerLags() bool {
	return r.source != nil && r.offer.Version < r.source.catalogVersion.Load()
}

func (r *Relay) offerIsStale(now time.Duration) bool {
	unvouched := r.source == nil && (!r.offer.vouched || now-r.offer.heardAt > stream.DeliveryDeadline)
	return r.outOfTouch(now) || unvouched || r.offerLags() || now < r.dazedUntil
}

// notePause goes by the relay's timer. A node that resumes first hears its own ticks, or those that lay in its sockets.
func (r *Relay) notePause(now time.Duration) {
	if now-r.timerDue > stream.DeliveryDeadline {
		r.dazedUntil = now + stream.DeliveryDeadline
	}
}

// Line waits until the node knows an application's snapshots, and returns them, newest first.
func (r *Relay) Line(ctx context.Context, application string) (_ []subscribe.Snapshot, stale bool, _ error) {
	for {
		now := r.lock()
		offer, epoch, closed := r.offer, r.epoch, r.closed
		stale = r.offerIsStale(now)
		r.unlock()
		if closed {
			return nil, false, subscribe.ErrClosed
		}
		if epoch.Number > 0 && !offer.outdated && (r.source != nil || offer.epoch == epoch) {
			var line []subscribe.Snapshot
			for _, o := range offer.Offers() {
				if o.Application == application {
					line = append(line, subscribe.Snapshot{Snapshot: o.Snapshot, Epoch: max(epoch.Number, o.Branch)})
				}
			}
			return line, stale, nil
		}
		if wake.After(ctx, stream.DeliveryDeadline/100) != nil {
			return nil, false, ctx.Err()
		}
	}
}

// OpenChunks returns a cursor over a snapshot's chunks.
func (r *Relay) OpenChunks() (subscribe.Cursor, error) {
	if r.source != nil {
		return &storedChunks{source: r.source}, nil
	}
	return &gossipedChunks{cursor: r.openCursor()}, nil
}

// gossipedChunks reads chunks from neighbors. They do not say that no core has a
// snapshot any more, so it gives up one that is replaced and has stopped coming.
type gossipedChunks struct {
	*cursor
	// waitingSince is zero unless the last call has ended without a chunk.
	waitingSince time.Time
	// inTouchSince is from when the node has heard the cores during that wait.
	inTouchSince time.Time
}

func (p *gossipedChunks) Block(ctx context.Context, at subscribe.Position) (*stream.Signed, error) {
	first, last := stream.ChunkRun(at.Index)
	if p.until == 0 {
		p.until = last + 1
	}
	if p.waitingSince.IsZero() {
		p.waitingSince, p.inTouchSince = time.Now(), time.Now()
	}
	for at.Index < p.until {
		wait, cancel := context.WithTimeout(ctx, tickInterval)
		block, err := p.cursor.Block(wait, at)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			p.waitingSince = time.Time{}
			return block, err
		}
		if time.Since(p.waitingSince) > goneAfter && !p.relay.offers(first) {
			break
		}
		if p.isHopeless() {
			return nil, fmt.Errorf("a part of the snapshot: %w", subscribe.ErrStalled)
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return nil, &subscribe.TrimmedError{Index: at.Index}
}

// isHopeless reports whether a chunk has taken longer than on the thinnest line, while the node heard the cores.
func (p *gossipedChunks) isHopeless() bool {
	now := p.relay.lock()
	defer p.relay.unlock()
	if p.relay.outOfTouch(now) {
		p.inTouchSince = time.Now()
	}
	return time.Since(p.inTouchSince) >= stallPatience(stream.MaxBodyBytes)
}

// offers reports whether a listed snapshot's chunks begin at a number.
func (r *Relay) offers(first uint64) bool {
	r.lock()
	defer r.unlock()
	return slices.ContainsFunc(r.offer.Offers(), func(o stream.Offer) bool { return o.ChunkHeader(0).Number == first })
}

// storedChunks reads chunks from a core's own disk.
type storedChunks struct {
	source *source
	// waitingSince is zero unless the last wait was in vain.
	waitingSince time.Time
}

// diskPatience is how long a reader of a snapshot waits for the disk, before it is sent to another node.
const diskPatience = 2 * stream.DeliveryDeadline

var errDiskHangs = errors.New("this core's disk does not answer")

func (p *storedChunks) Block(ctx context.Context, at subscribe.Position) (*stream.Signed, error) {
	if p.waitingSince.IsZero() {
		p.waitingSince = time.Now()
	}
	epoch := p.source.history.Epoch()
	block, err := p.source.fetch(ctx, epoch, at.Index, func() (*stream.Signed, error) {
		block, _, err := p.source.loadInPlace(epoch, at.Index, nil)
		return block, err
	})
	if block == nil && err == nil {
		if time.Since(p.waitingSince) > diskPatience {
			return nil, errDiskHangs
		}
		return nil, ctx.Err()
	}
	if p.waitingSince = (time.Time{}); err == nil {
		p.source.relay.config.Pacer.Wait(ctx.Done(), len(block.Body))
		p.source.relay.snapshotBytes.Add(uint64(len(block.Body)))
	}
	return block, err
}

func (*storedChunks) Close() {}
