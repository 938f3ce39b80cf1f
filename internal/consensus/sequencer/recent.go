package sequencer

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"math/bits"

	"tidewater.example/tidewater/internal/base/codec"
)

// keyHash stands for a key, or for none if it is 0. With a weak hash, a client could
// make conditions fail on keys that it may not write.
type keyHash uint64

// hashOfKey returns the first 8 bytes of the key's SHA-256, and at least 1. The empty key has 0, which matches nothing.
func hashOfKey(key []byte) keyHash {
	if len(key) == 0 {
		return 0
	}
	sum := sha256.Sum256(key)
	return keyHash(max(binary.LittleEndian.Uint64(sum[:]), 1))
}

const pageIndexes = 1024

// page holds the keys of consecutive indexes. Each is written once, so a checkpoint shares them instead of copying them.
type page struct {
	keys [pageIndexes]keyHash
	// older is the next index in the same chain.
	older  [pageIndexes]uint64
	latest pageBits
}

// pageBits marks the commands that are the latest of their keys.
type pageBits [pageIndexes / 64]uint64

// recent is the memory of keys: the latest index of each key among the commands from floor up to next.
// It follows from those commands alone, and a restore keeps it. The floor is the first index of format 7, or the
// window before next if that is later.
//
// It is a hash table whose chains lead from newer commands to older ones, and end at the floor.
// So a command that leaves the window need not be looked up.
type recent struct {
	window, floor, next uint64
	// count is the number of keys.
	count int
	// pages begins with that of floor. One without keys is nil.
	pages []*page
	// chains has the newest index of each. The seed only keeps clients from filling one chain.
	chains []uint64
	seed   maphash.Seed
}

func newRecent(window int, next uint64) recent {
	return recent{window: uint64(window), floor: next, next: next}
}

func (m *recent) place(index uint64) (p *page, at uint64) {
	return m.pages[index/pageIndexes-m.floor/pageIndexes], index % pageIndexes
}

// add takes the next command.
func (m *recent) add(key keyHash) {
	if m.next%pageIndexes == 0 || len(m.pages) == 0 {
		m.pages = append(m.pages, nil)
	}
	if key != 0 {
		m.put(key)
	}
	if m.next++; m.next-m.floor > m.window {
		m.forget(m.place(m.floor))
		if m.floor++; m.floor%pageIndexes == 0 {
			m.pages[0], m.pages = nil, m.pages[1:]
		}
	}
}

func (m *recent) put(key keyHash) {
	if m.chains == nil {
		m.chains, m.seed = make([]uint64, 1<<bits.Len64(m.window)), maphash.MakeSeed()
	}
	if last := &m.pages[len(m.pages)-1]; *last == nil {
		*last = new(page)
	}
	chain := m.chain(key)
	if link := m.find(chain, key, m.floor); link != nil {
		p, at := m.place(*link)
		*link = p.older[at]
		m.forget(p, at)
	}
	p, at := m.place(m.next)
	p.keys[at], p.older[at], *chain = key, *chain, m.next
	p.latest[at/64] |= 1 << (at % 64)
	m.count++
}

func (m *recent) forget(p *page, at uint64) {
	if p != nil && p.latest[at/64]&(1<<(at%64)) != 0 {
		p.latest[at/64] &^= 1 << (at % 64)
		m.count--
	}
}

func (m *recent) chain(key keyHash) *uint64 {
	return &m.chains[maphash.Comparable(m.seed, key)&uint64(len(m.chains)-1)]
}

// find returns the link of a chain that leads to the key, or nil if that has no command from an index on.
func (m *recent) find(link *uint64, key keyHash, from uint64) *uint64 {
	for *link >= from {
		p, at := m.place(*link)
		if p.keys[at] == key {
			return link
		}
		link = &p.older[at]
	}
	return nil
}

// changedAt returns the key's latest index if that is known and not below from, and else 0.
func (m *recent) changedAt(key keyHash, from uint64) uint64 {
	if key == 0 || m.count == 0 {
		return 0
	}
	if link := m.find(m.chain(key), key, max(from, m.floor)); link != nil {
		return *link
	}
	return 0
}

// snapshot returns a function that encodes the memory as it is now, and may run beside later calls:
//
//	floor | for each key: its index less the one before or the floor, and its hash (8)
func (m *recent) snapshot() func() []byte {
	type frozen struct {
		keys   *[pageIndexes]keyHash
		latest pageBits
	}
	floor, count, pages := m.floor, m.count, make([]frozen, len(m.pages))
	for i, p := range m.pages {
		if p != nil {
			pages[i] = frozen{&p.keys, p.latest}
		}
	}
	return func() []byte {
		b, before := codec.AppendUint(make([]byte, 0, 9*count+4*len(pages)+10), floor), floor
		for i, p := range pages {
			first := (floor/pageIndexes + uint64(i)) * pageIndexes
			for word, set := range p.latest {
				for ; set != 0; set &= set - 1 {
					at := uint64(64*word + bits.TrailingZeros64(set))
					b, before = codec.AppendFixed(codec.AppendUint(b, first+at-before), uint64(p.keys[at])), first+at
				}
			}
		}
		return b
	}
}

// decodeRecent reads what snapshot wrote before the command with the index next.
func decodeRecent(window int, next uint64, encoded []byte) (recent, error) {
	r := codec.NewReader(encoded)
	floor := r.UpTo(next)
	if floor == 0 || next-floor > uint64(window) {
		return recent{}, codec.ErrMalformed
	}
	m := newRecent(window, floor)
	skipTo := func(index uint64) {
		for m.next < index {
			m.add(0)
		}
	}
	for index := floor; r.Len() > 0; {
		if index += r.UpTo(next - index); index < m.next || index == next {
			return recent{}, codec.ErrMalformed
		}
		skipTo(index)
		m.add(keyHash(r.Fixed()))
	}
	skipTo(next)
	return m, r.Close()
}
