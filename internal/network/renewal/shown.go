package renewal

// A client has no status of its own, so the nodes that it calls warn of the end of its certificate.

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/quota"
)

const (
	// inUseFor is how long a certificate counts as in use after its last connection. It covers a daily job.
	inUseFor = 25 * time.Hour
	// maxWarnings keeps a receiver's report small.
	maxWarnings = 8
)

// keyID is the same for a certificate and all its renewals.
type keyID struct {
	name       string
	issuedNano int64
}

func keyOf(p identity.Peer) keyID { return keyID{p.Name, p.Issued.UnixNano()} }

type sighting struct {
	identity.Peer
	at time.Time
}

type shownCertificates struct {
	mu    sync.Mutex // guards byKey
	byKey map[keyID]sighting
}

func (s *shownCertificates) forget(key keyID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.byKey, key)
}

// NoteShown takes the certificate with which a program has connected.
func (k *Keeper) NoteShown(p identity.Peer) {
	k.shown.mu.Lock()
	defer k.shown.mu.Unlock()
	k.shown.byKey[keyOf(p)] = sighting{p, time.Now()}
}

// Ending returns the certificates in use here that are due for renewal, and those with which holders have
// come after their end. One is no longer in use once its name has come with a later one, and it has no connection.
func (k *Keeper) Ending() (ending []identity.Peer) {
	links := sync.OnceValue(func() map[string][]quota.Link {
		byName := map[string][]quota.Link{}
		for _, l := range k.connections.All() {
			byName[l.Peer.Name] = append(byName[l.Peer.Name], l)
		}
		return byName
	})
	now := time.Now()
	k.shown.mu.Lock()
	defer k.shown.mu.Unlock()
	replacedAt := map[string]time.Time{}
	for _, s := range k.shown.byKey {
		if !s.RenewalDue(now) && s.at.After(replacedAt[s.Name]) {
			replacedAt[s.Name] = s.at
		}
	}
	for key, s := range k.shown.byKey {
		if !s.RenewalDue(now) {
			continue
		}
		own := links()[s.Name]
		connected := slices.ContainsFunc(own, func(l quota.Link) bool {
			return keyOf(l.Peer) == key && (l.Conn == nil || !s.Role.IsNode()) // A node warns of itself.
		})
		replaced := len(own) > 0 || replacedAt[s.Name].After(s.at)
		renewed := s.Expired() && k.renewalOf(s.Name, s.Issued).Renews(s.Peer) && s.Role.IsNode()
		switch {
		case renewed || k.credentials.CheckRevoked(s.Peer) != nil:
			delete(k.shown.byKey, key)
		case connected:
			k.shown.byKey[key], ending = sighting{s.Peer, now}, append(ending, s.Peer)
		case replaced || now.Sub(s.at) > s.patience():
			delete(k.shown.byKey, key)
		default:
			ending = append(ending, s.Peer)
		}
	}
	return ending
}

// patience is short for an expired node, which keeps dialing for as long as it needs help.
func (s sighting) patience() time.Duration {
	if s.Role.IsNode() && s.Expired() {
		return time.Minute
	}
	return inUseFor
}

// Warnings returns those for the node's status.
func (k *Keeper) Warnings() (warnings []string) {
	ending := k.Ending()
	slices.SortFunc(ending, func(a, b identity.Peer) int {
		return cmp.Or(a.Expiry.Compare(b.Expiry), cmp.Compare(a.Name, b.Name))
	})
	for _, p := range ending[:min(len(ending), maxWarnings)] {
		ends := "ends"
		if p.Expired() {
			ends = "expired"
		}
		remedy := "run tidewater renew " + p.Name + ", and tidewater credentials fetch for a program without the Go package"
		if k.hasLaterKey(p) {
			remedy = "issue --renew has replaced that key, so no renewal extends it; install its later file"
		}
		warnings = append(warnings, fmt.Sprintf("%s uses a certificate that %s on %s: %s",
			p, ends, p.Expiry.Format(time.DateOnly), remedy))
	}
	if len(ending) > maxWarnings {
		warnings = append(warnings, "further certificates in use end no sooner: run tidewater renew")
	}
	if k.onCore && k.behind.Load() && !k.stocked.Load() {
		warnings = append(warnings, "it is still fetching the renewals; replace no other core yet")
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.saveErr != nil {
		warnings = append(warnings, fmt.Sprintf("renewals are not saved: %v; repair the data folder", k.saveErr))
	}
	return warnings
}
