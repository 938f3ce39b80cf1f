package renewal

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/retry"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/quota"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

// The kinds of PEM block that make a notice:
//
//	RENEWAL   the addressee's renewed certificate
//	RENEWALS  between cores, the XOR of the SHA-256 of all renewals
const (
	renewalBlock = "TIDEWATER RENEWAL"
	digestBlock  = "TIDEWATER RENEWALS"
)

// maxHops ends a question among receivers that are each other's seeds.
const maxHops = 2

// Greet tells the node on a connection its renewal, and a core the digest of this core's. A notice that
// finds no room is made up for by the next connection, or by the holder's own question.
func (k *Keeper) Greet(conn *transport.Conn) {
	peer := conn.Peer()
	if c := k.renewalOf(peer.Name, peer.Issued); c.Renews(peer) && peer.Role.IsNode() {
		conn.SendNotice(pem.EncodeToMemory(&pem.Block{Type: renewalBlock, Bytes: c.DER}))
	}
	if k.onCore && peer.Role == identity.Core && k.isLoaded() {
		digest := k.currentDigest()
		conn.SendNotice(pem.EncodeToMemory(&pem.Block{Type: digestBlock, Bytes: digest[:]}))
	}
}

func (k *Keeper) greetAll() {
	for _, l := range k.connections.All() {
		if l.Conn != nil {
			k.Greet(l.Conn)
		}
	}
}

// Learn takes a notice, if it is one of Greet's.
func (k *Keeper) Learn(from identity.Peer, notice []byte) {
	block, _ := pem.Decode(notice)
	switch {
	case block == nil:
	case block.Type == renewalBlock:
		c, err := k.credentials.CheckCertificate(block.Bytes)
		if err == nil && c.Renews(k.credentials.Self()) {
			k.keep(c)
		}
	case block.Type == digestBlock && from.Role == identity.Core:
		own, none := k.currentDigest(), [sha256.Size]byte{}
		if !bytes.Equal(block.Bytes, own[:]) && !bytes.Equal(block.Bytes, none[:]) {
			k.behind.Store(true)
			k.differs.Raise()
		}
		k.compared.Store(true)
	}
}

// followCores fetches what other cores have. Unless it has nothing, it waits first, since an operator hands the same to all
// at about one time.
func (k *Keeper) followCores(ctx context.Context) {
	var again <-chan time.Time
	backoff := retry.New(stream.DeliveryDeadline, time.Hour)
	for {
		select {
		case <-ctx.Done():
		case <-again:
		case <-k.differs:
			backoff.Reset()
		}
		if ctx.Err() != nil || k.stocked.Load() && wake.After(ctx, stream.DeliveryDeadline) != nil {
			return
		}
		again = nil
		pause := backoff.Next()
		for _, address := range k.shuffledSources() {
			digest := k.currentDigest()
			theirs, err := k.endpoint.CallRenewals(ctx, address, transport.RenewalCall{ListUnless: digest[:]})
			if err != nil {
				again = time.After(pause)
			}
			k.keep(theirs...)
		}
		k.stocked.Store(true)
		k.behind.Store(len(k.differs) > 0)
	}
}

// askWhileDue serves a receiver that has no connection with a core, and the other holders in its process.
func (k *Keeper) askWhileDue(ctx context.Context) {
	for {
		every := transport.AskEvery(k.credentials.Self())
		if wake.After(ctx, every/2+rand.N(every/2)) != nil {
			return
		}
		for _, holder := range k.allHolders() {
			if self := holder.Self(); self.RenewalDue(time.Now()) {
				_, _ = k.find(ctx, transport.RenewalQuery{Name: self.Name, Issued: self.Issued}) // status warns meanwhile
			}
		}
	}
}

// find returns the renewal of some credentials, or none. It fails if it has none that works, and no core could say.
func (k *Keeper) find(ctx context.Context, q transport.RenewalQuery) (_ []identity.Certificate, err error) {
	c := k.renewalOf(q.Name, q.Issued)
	fresh := c.Issued.Equal(q.Issued) && !c.RenewalDue(time.Now())
	if !k.onCore && !fresh {
		err = k.passOn(ctx, q)
		c = k.renewalOf(q.Name, q.Issued)
	}
	if c.Issued.Equal(q.Issued) && !c.Expired() {
		return []identity.Certificate{c}, nil
	}
	if k.onCore && !k.level() {
		return nil, errors.New("this core has yet to hear what the others have")
	}
	return nil, err
}

// level reports whether a core can say that there is no renewal, which makes a holder give up.
func (k *Keeper) level() bool {
	inTouch := slices.ContainsFunc(k.connections.All(), func(l quota.Link) bool { return l.Peer.Role == identity.Core })
	return len(k.shuffledSources()) == 0 || (inTouch && k.compared.Load() && !k.behind.Load())
}

// passOn asks the sources in turn, and keeps the first answer.
func (k *Keeper) passOn(ctx context.Context, q transport.RenewalQuery) error {
	err := errors.New("no core is within reach")
	if q.Hops >= maxHops {
		return err
	}
	q.Hops++
	for _, address := range k.shuffledSources() {
		var found []identity.Certificate
		asking, cancel := context.WithTimeout(ctx, 2*stream.DeliveryDeadline)
		found, err = k.endpoint.CallRenewals(asking, address, transport.RenewalCall{Find: &q})
		cancel()
		if err == nil {
			k.keep(found...)
			return nil
		}
	}
	return fmt.Errorf("cannot ask the cores: %w", err)
}

func (k *Keeper) shuffledSources() []string {
	k.mu.Lock()
	defer k.mu.Unlock()
	all := slices.Clone(k.sources)
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}
