package lease

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

const (
	// keptWithdrawals is how many withdrawn attempts a Table rejects. Stored logs rest on it.
	keptWithdrawals = 4096
	// Those before are remembered for olderKeptFor, up to maxOlder.
	olderKeptFor = 24 * time.Hour
	maxOlder     = 1 << 18
)

var errWithdrawn = fmt.Errorf("%w: the attempt was withdrawn", ErrEnded)

// withdrawals has a digest of each of the latest withdrawn attempts, the oldest first. A call that
// still waits, or a request that was held up at another replica, may repeat such an attempt.
type withdrawals []uint64

func digestOf(r request) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %s%s", len(r.Name), r.Name, r.ID))
	return binary.LittleEndian.Uint64(sum[:])
}

func (w withdrawals) has(r request) bool { return len(w) > 0 && slices.Contains(w, digestOf(r)) }

// noteWithdrawal takes one at a lease time.
func (t *Table) noteWithdrawal(r request, at time.Time) {
	if t.withdrawn.has(r) {
		return
	}
	if t.withdrawn = append(t.withdrawn, digestOf(r)); len(t.withdrawn) > keptWithdrawals {
		t.older.add(t.withdrawn[0], at)
		t.withdrawn = t.withdrawn[1:]
	}
}

// olderWithdrawals are those that later ones have displaced. They alter no verdict, so that tables with and
// without them agree. A Client that is granted one of these attempts gives the lease back.
type olderWithdrawals struct {
	list   []olderWithdrawal // the oldest first
	counts map[uint64]int    // of each digest in list; nil until it is needed
}

type olderWithdrawal struct {
	Digest uint64 `json:"id"`
	// Second is the lease time at which it was displaced.
	Second int64 `json:"at"`
}

func (o *olderWithdrawals) count() map[uint64]int {
	if o.counts == nil {
		o.counts = map[uint64]int{}
		for _, w := range o.list {
			o.counts[w.Digest]++
		}
	}
	return o.counts
}

func (o *olderWithdrawals) has(r request) bool { return len(o.list) > 0 && o.count()[digestOf(r)] > 0 }

func (o *olderWithdrawals) add(digest uint64, at time.Time) {
	o.count()[digest]++
	o.list = append(o.list, olderWithdrawal{digest, at.Unix()})
	for oldest := at.Add(-olderKeptFor).Unix(); len(o.list) > maxOlder || o.list[0].Second < oldest; o.list = o.list[1:] {
		forgotten := o.list[0].Digest
		if o.counts[forgotten]--; o.counts[forgotten] == 0 {
			delete(o.counts, forgotten)
		}
	}
}
