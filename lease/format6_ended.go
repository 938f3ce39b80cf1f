package lease

// How formats 5 and 6 remember the attempts that have ended. Stored logs rest on each bound in this file.

import (
	"slices"
	"strconv"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// keptWithdrawals is how many of the latest withdrawals are remembered whatever their age.
	keptWithdrawals = 4096
	// From format 6 on, those before are remembered for keptFor, up to maxKept, and so are releases and expiries.
	maxKept = 1 << 18
)

func hasFormat6(command tidewater.Command) bool { return command.Format >= int(stream.Format6) }

// ended6 has digests of attempts, the oldest first. From format 7 on it is only read.
type ended6 struct {
	Withdrawn       []uint64 `json:"withdrawn,omitempty"`
	WithdrawnBefore attempts `json:"withdrawn_earlier,omitzero"`
	Released        attempts `json:"released,omitzero"`
	// Expired have not ended, but a late release of their leases ends them.
	Expired attempts `json:"expired,omitzero"`
}

func (e *ended6) has(r request) bool {
	digest := digestOf(r.Name, r.ID)
	return slices.Contains(e.Withdrawn, digest) || e.WithdrawnBefore.count()[digest] > 0 || e.Released.count()[digest] > 0
}

func (e *ended6) noteWithdrawal(r request, command tidewater.Command) {
	digest := digestOf(r.Name, r.ID)
	if slices.Contains(e.Withdrawn, digest) {
		return
	}
	if e.Withdrawn = append(e.Withdrawn, digest); len(e.Withdrawn) > keptWithdrawals {
		if hasFormat6(command) {
			e.WithdrawnBefore.add(attempt{Digest: e.Withdrawn[0]}, command.LeaseTime)
		}
		e.Withdrawn = e.Withdrawn[1:]
	}
}

func grantOf(name string, token uint64) uint64 { return digestOf(name, strconv.FormatUint(token, 10)) }

func (e *ended6) noteExpiry(of *entry) {
	if of.Format6 && mayBeRepeated(of.ID) {
		e.Expired.add(attempt{Digest: digestOf(of.Name, of.ID), Grant: grantOf(of.Name, of.Token)}, of.end())
	}
}

// noteRelease takes a release, and its name's entry, which may be nil.
func (e *ended6) noteRelease(r request, of *entry, command tidewater.Command) {
	switch {
	case !hasFormat6(command):
	case of == nil || !of.hasToken(r.Token):
		grant := grantOf(r.Name, r.Token)
		if i := slices.IndexFunc(e.Expired.List, func(a attempt) bool { return a.Grant == grant }); i >= 0 {
			e.Released.add(attempt{Digest: e.Expired.List[i].Digest}, command.LeaseTime)
		}
	case mayBeRepeated(of.ID):
		e.Released.add(attempt{Digest: digestOf(of.Name, of.ID)}, command.LeaseTime)
	}
}

func (e *ended6) clone() ended6 {
	return ended6{slices.Clone(e.Withdrawn), e.WithdrawnBefore.clone(), e.Released.clone(), e.Expired.clone()}
}

// attempts are each remembered for keptFor, up to maxKept.
type attempts struct {
	List []attempt `json:"attempts"`

	counts map[uint64]int // of each digest in List; nil until it is needed
}

type attempt struct {
	Digest uint64 `json:"id"`
	// Grant is the digest of an expired lease's name and token.
	Grant uint64 `json:"grant,omitempty"`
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

func (a *attempts) add(one attempt, at time.Time) {
	one.Second = at.Unix()
	a.count()[one.Digest]++
	a.List = append(a.List, one)
	for oldest := at.Add(-keptFor).Unix(); len(a.List) > maxKept || a.List[0].Second < oldest; a.List = a.List[1:] {
		forgotten := a.List[0].Digest
		if a.counts[forgotten]--; a.counts[forgotten] == 0 {
			delete(a.counts, forgotten)
		}
	}
}
