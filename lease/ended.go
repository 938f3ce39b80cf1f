package lease

// An attempt that its caller has ended is not granted again. A call that still waits, or a request that was held up
// at another replica, may repeat one. Stored logs rest on each bound in this file.

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// keptWithdrawals is how many of the latest withdrawals are remembered whatever their age.
	keptWithdrawals = 4096
	// From format 6 on, those before are remembered for keptFor, up to maxKept, and so are releases.
	keptFor = 24 * time.Hour
	maxKept = 1 << 18
	// ownIDPrefix starts an id that no other Client knows. Its requests keep their order, so none repeats it late.
	ownIDPrefix = "tidewater/"
)

var errAttemptEnded = fmt.Errorf("%w: the attempt with this id was withdrawn, or its lease released", ErrEnded)

func ownID() string { return ownIDPrefix + rand.Text() }

func hasFormat6(command tidewater.Command) bool { return command.Format >= int(stream.Format6) }

// ended has digests of attempts, the oldest first.
type ended struct {
	Withdrawn       []uint64 `json:"withdrawn,omitempty"`
	WithdrawnBefore attempts `json:"withdrawn_earlier,omitzero"`
	Released        attempts `json:"released,omitzero"`
}

func digestOf(name, id string) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %s%s", len(name), name, id))
	return binary.LittleEndian.Uint64(sum[:])
}

func (e *ended) has(r request) bool {
	digest := digestOf(r.Name, r.ID)
	return slices.Contains(e.Withdrawn, digest) || e.WithdrawnBefore.count()[digest] > 0 || e.Released.count()[digest] > 0
}

func (e *ended) noteWithdrawal(r request, command tidewater.Command) {
	digest := digestOf(r.Name, r.ID)
	if slices.Contains(e.Withdrawn, digest) {
		return
	}
	if e.Withdrawn = append(e.Withdrawn, digest); len(e.Withdrawn) > keptWithdrawals {
		if hasFormat6(command) {
			e.WithdrawnBefore.add(e.Withdrawn[0], command.LeaseTime)
		}
		e.Withdrawn = e.Withdrawn[1:]
	}
}

func (e *ended) noteRelease(of *entry, command tidewater.Command) {
	if hasFormat6(command) && of.ID != "" && !strings.HasPrefix(of.ID, ownIDPrefix) {
		e.Released.add(digestOf(of.Name, of.ID), command.LeaseTime)
	}
}

func (e *ended) clone() ended {
	return ended{slices.Clone(e.Withdrawn), e.WithdrawnBefore.clone(), e.Released.clone()}
}

// attempts are each remembered for keptFor, up to maxKept.
type attempts struct {
	List []attempt `json:"attempts"`

	counts map[uint64]int // of each digest in List; nil until it is needed
}

type attempt struct {
	Digest uint64 `json:"id"`
	// Second is the lease time at which it was added.
	Second int64 `json:"at"`
}

// IsZero is for the JSON encoder.
func (a attempts) IsZero() bool { return len(a.List) == 0 }

func (a *attempts) clone() attempts { return attempts{List: slices.Clone(a.List)} }

func (a *attempts) count() map[uint64]int {
	if a.counts == nil {
		a.counts = map[uint64]int{}
		for _, one := range a.List {
			a.counts[one.Digest]++
		}
	}
	return a.counts
}

func (a *attempts) add(digest uint64, at time.Time) {
	a.count()[digest]++
	a.List = append(a.List, attempt{digest, at.Unix()})
	for oldest := at.Add(-keptFor).Unix(); len(a.List) > maxKept || a.List[0].Second < oldest; a.List = a.List[1:] {
		forgotten := a.List[0].Digest
		if a.counts[forgotten]--; a.counts[forgotten] == 0 {
			delete(a.counts, forgotten)
		}
	}
}
