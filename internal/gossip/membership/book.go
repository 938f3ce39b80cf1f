// Package membership keeps a node's partial view of the fleet: a small book of
// addresses, and the choice of which links to open, keep and close. It is pure,
// and knows nothing of regions or of the stream.
package membership

import (
	"math/rand/v2"
	"slices"
	"time"
	"unicode/utf8"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// MaxAddressBytes bounds an address: a DNS name and a port.
	MaxAddressBytes = 262
	// MaxContacts bounds a list of contacts on the wire.
	MaxContacts = 32

	bookSize = 128
	// maxSources bounds the entries that are never evicted on a neighbor's word
	// that they are sources.
	maxSources = 16
	// forgetAfter is the number of failed dials after which an ordinary entry goes.
	forgetAfter = 2
	// Unknown is the distance of a contact that nobody has measured.
	Unknown = stream.DeliveryDeadline
)

// Zone is the hash of the name that an operator has given a zone, or 0.
type Zone uint32

// Apart reports that two zones have names, and different ones.
func (z Zone) Apart(other Zone) bool { return z != other && z != 0 && other != 0 }

// Contact is a node that one could dial.
type Contact struct {
	Address string
	Source  bool
	Zone    Zone
	// Distance estimates the round trip to it.
	Distance time.Duration
}

// AppendContacts appends the encoding of a list.
func AppendContacts(b []byte, contacts []Contact) []byte {
	b = codec.AppendUint(b, len(contacts))
	for _, c := range contacts {
		b = codec.AppendUint(codec.AppendBool(codec.AppendBytes(b, c.Address), c.Source), c.Distance)
		b = codec.AppendUint(b, uint64(c.Zone))
	}
	return b
}

// ReadContacts reads what AppendContacts wrote.
func ReadContacts(r *codec.Reader) []Contact {
	contacts := make([]Contact, r.Int(MaxContacts))
	for i := range contacts {
		contacts[i] = Contact{Address: ReadAddress(r), Source: r.Bool(), Distance: time.Duration(r.Int(int(Unknown))), Zone: Zone(r.Uint())}
	}
	return contacts
}

// ReadAddress reads an address that codec.AppendBytes wrote.
func ReadAddress(r *codec.Reader) string {
	address := string(r.Take(r.Int(MaxAddressBytes)))
	if address == "" || !utf8.ValidString(address) {
		r.Fail()
	}
	return address
}

type entry struct {
	Contact
	seed bool
	// measured says that Distance and Source are this node's own findings.
	measured bool
	// answered says that a call of this node's own has got through.
	answered bool
	// promising says that it is about as far from some distant node as this one is.
	promising bool
	failures  int
	// retryAt and shunnedUntil hold back dials; the second also turns calls away.
	retryAt, shunnedUntil time.Duration
	// spurnedUntil holds back those that would only fill the view.
	spurnedUntil time.Duration
	// shunnedSource says that it was a source that earned the shun. Anybody may
	// have claimed a source's address.
	shunnedSource bool
	// shunnedHolder is the one whose calls are turned away.
	shunnedHolder string
}

func (e *entry) pinned() bool { return e.seed || e.Source }

// book is the passive view: the seeds and up to bookSize other entries.
type book struct {
	entries []*entry
	index   map[string]*entry
	seeds   int
	random  *rand.Rand
}

// add returns the entry for an address. A new one replaces another at random.
func (b *book) add(now time.Duration, address string) *entry {
	if e := b.index[address]; e != nil {
		return e
	}
	if len(b.entries) >= bookSize+b.seeds {
		victim := b.pick(func(e *entry) bool { return !e.pinned() && e.shunnedUntil <= now })
		if victim == nil {
			victim = b.pick(func(e *entry) bool { return !e.seed })
		}
		b.remove(victim)
	}
	e := &entry{Contact: Contact{Address: address, Distance: Unknown}}
	b.entries, b.index[address] = append(b.entries, e), e
	return e
}

func (b *book) remove(e *entry) {
	i := slices.Index(b.entries, e)
	b.entries = slices.Delete(b.entries, i, i+1)
	delete(b.index, e.Address)
}

func (b *book) removeAll(match func(*entry) bool) {
	b.entries = slices.DeleteFunc(b.entries, func(e *entry) bool {
		if match(e) {
			delete(b.index, e.Address)
		}
		return match(e)
	})
}

// pick returns a random entry that fits, or nil.
func (b *book) pick(fits func(*entry) bool) *entry {
	n := len(b.entries)
	if n == 0 {
		return nil
	}
	start := b.random.IntN(n)
	for i := range n {
		if e := b.entries[(start+i)%n]; fits(e) {
			return e
		}
	}
	return nil
}

func (b *book) sources() int {
	count := 0
	for _, e := range b.entries {
		if e.Source {
			count++
		}
	}
	return count
}
