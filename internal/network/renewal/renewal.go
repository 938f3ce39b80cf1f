// Package renewal brings renewed certificates from the authority to their holders.
//
// An operator hands them to the cores, which keep all, and fetch from each other what they missed. A node tells
// another its own on any framed connection. Other holders ask any node, even after their certificate has
// expired, and a receiver passes the question on towards the cores.
//
// A renewal is public, checked by its holder, and can be signed again at will. So nothing here needs agreement,
// and a lost or damaged file costs only a question.
package renewal

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/quota"
	"tidewater.example/tidewater/internal/network/transport"
)

// Keeper is a node's part. It is safe for concurrent use.
type Keeper struct {
	endpoint    *transport.Endpoint
	credentials *identity.Credentials
	connections *quota.Connections
	dataDir     string
	log         *slog.Logger
	onCore      bool
	shown       shownCertificates

	// loaded is closed once all of the file has been read.
	loaded chan struct{}
	// differs is raised when another core has other renewals, and behind is set until they have been fetched.
	unsaved, differs wake.Signal
	behind           atomic.Bool
	// compared is set once any core has told its digest.
	compared atomic.Bool
	// stocked is set once the file, an operator or another core has given the core all renewals of some time.
	stocked atomic.Bool
	saving  sync.Mutex // orders writes of the file

	mu       sync.Mutex                        // guards the fields below
	renewals map[string][]identity.Certificate // by name, the latest of each key, the oldest key first
	digest   [sha256.Size]byte                 // of renewals, in any order
	holders  map[string]*identity.Credentials  // those in this process, by name
	sources  []string
	saveErr  error
}

// Open puts the node's own renewal in force, if dataDir has one. Without a dataDir nothing is saved.
func Open(e *transport.Endpoint, connections *quota.Connections, dataDir string, log *slog.Logger) *Keeper {
	self := e.Credentials.Self()
	k := &Keeper{
		endpoint: e, credentials: e.Credentials, connections: connections, dataDir: dataDir, log: log,
		onCore: self.Role == identity.Core, shown: shownCertificates{byKey: map[keyID]sighting{}},
		loaded: make(chan struct{}), unsaved: wake.New(), differs: wake.New(),
		renewals: map[string][]identity.Certificate{}, holders: map[string]*identity.Credentials{self.Name: e.Credentials},
	}
	k.load(self.Name)
	_, err := os.Stat(filepath.Join(dataDir, File))
	k.stocked.Store(dataDir != "" && err == nil)
	return k
}

// Run reads the other holders' renewals, whose signatures would have delayed a core's start, and works until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	k.load("")
	close(k.loaded)
	k.greetAll()
	var tasks sync.WaitGroup
	tasks.Go(func() { k.keepSaved(ctx) })
	if k.onCore {
		k.followCores(ctx)
	} else {
		k.askWhileDue(ctx)
	}
	tasks.Wait()
}

func (k *Keeper) isLoaded() bool {
	select {
	case <-k.loaded:
		return true
	default:
		return false
	}
}

// SetSources gives the addresses of the cores, or of receivers on the way to them.
func (k *Keeper) SetSources(addresses []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.sources = addresses
}

// Tend has further credentials in the node's process renewed like its own.
func (k *Keeper) Tend(credentials *identity.Credentials) {
	name := credentials.Self().Name
	k.mu.Lock()
	k.holders[name] = credentials
	k.mu.Unlock()
	k.renewHolder(credentials)
}

// add keeps those of some checked certificates that are news, and brings them to their holders.
func (k *Keeper) add(certificates []identity.Certificate) (news bool) {
	k.mu.Lock()
	for _, c := range certificates {
		news = k.merge(c) || news
	}
	k.mu.Unlock()
	if !news {
		return false
	}
	for _, holder := range k.allHolders() {
		k.renewHolder(holder)
	}
	k.greetAll()
	return true
}

// merge needs the mutex. A name's earlier key stays in use until the later one is installed. So its renewal goes
// only once it had ended when a later key's was signed, on which all cores agree whatever their clocks say.
func (k *Keeper) merge(c identity.Certificate) (news bool) {
	outdates := func(a, b identity.Certificate) bool {
		if a.Issued.Equal(b.Issued) {
			return !b.Renews(a.Peer)
		}
		return a.Issued.After(b.Issued) && a.Signed.After(b.Expiry)
	}
	held := k.renewals[c.Name]
	if slices.ContainsFunc(held, func(old identity.Certificate) bool { return outdates(old, c) }) {
		return false
	}
	kept := []identity.Certificate{c}
	k.toggle(c)
	for _, old := range held {
		if outdates(c, old) {
			k.toggle(old)
		} else {
			kept = append(kept, old)
		}
	}
	slices.SortFunc(kept, func(a, b identity.Certificate) int { return a.Issued.Compare(b.Issued) })
	k.renewals[c.Name] = kept
	return true
}

// keep is add for those that do not come from the file. It does not wait for the disk.
func (k *Keeper) keep(certificates ...identity.Certificate) {
	news := k.add(certificates)
	if news {
		k.unsaved.Raise()
	}
}

// KeepOwn saves the node's certificate if a dial has renewed it.
func (k *Keeper) KeepOwn() {
	if own := k.credentials.Certificate(); own.IsRenewal() {
		k.keep(own)
	}
}

// toggle adds a certificate to the digest, or takes it out again. It needs the mutex.
func (k *Keeper) toggle(c identity.Certificate) {
	sum := sha256.Sum256(c.DER)
	subtle.XORBytes(k.digest[:], k.digest[:], sum[:])
}

func (k *Keeper) renewHolder(holder *identity.Credentials) {
	was := holder.Self()
	err := holder.TakeRenewal(k.renewalOf(was.Name, was.Issued))
	if err != nil {
		k.log.Error("cannot use a renewed certificate", "cause", err)
	} else if is := holder.Self(); is.Renews(was) {
		k.log.Info("took a renewed certificate", "holder", is.Name, "until", is.Expiry)
	}
}

// renewalOf returns the zero certificate if the key that a name was issued at some time has no renewal here.
func (k *Keeper) renewalOf(name string, issued time.Time) identity.Certificate {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, c := range k.renewals[name] {
		if c.Issued.Equal(issued) {
			return c
		}
	}
	return identity.Certificate{}
}

// hasLaterKey reports whether a holder's name has a renewal of a later key here.
func (k *Keeper) hasLaterKey(holder identity.Peer) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	held := k.renewals[holder.Name]
	return len(held) > 0 && held[len(held)-1].Issued.After(holder.Issued)
}

func (k *Keeper) all() []identity.Certificate {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Concat(slices.Collect(maps.Values(k.renewals))...)
}

func (k *Keeper) allHolders() []*identity.Credentials {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Collect(maps.Values(k.holders))
}

func (k *Keeper) currentDigest() [sha256.Size]byte {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.digest
}
