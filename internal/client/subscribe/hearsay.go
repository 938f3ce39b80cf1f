package subscribe

import (
	"errors"
	"math"
	"syscall"
	"time"

	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

// hearsayPatience is how long a node that is out of touch, or slow to answer, is waited for, as it may yet serve.
const hearsayPatience = 30 * stream.DeliveryDeadline

// hearsay is what receivers have said to end a subscription. It may be old, and it makes an
// application skip commands or undo them. So it counts only once no other node has served in its place.
// The same goes for a core's word that it has trimmed what another keeps.
type hearsay struct {
	// safest is nil until a node has said so of index, which was at since.
	safest error
	index  uint64
	since  time.Time
	// asked counts the nodes in a row that have said so or failed, and agreed the former.
	asked, agreed int
	// unsure says that one of them may yet serve: it was not plainly down, or closed to this reader.
	unsure bool
	// kept says that one of them knows of a core that has the index. Any that has failed may be that one.
	kept bool
}

// unconfirmed is the error of one receiver, while another may yet serve. It ends no
// subscription, but it is reason enough to load a snapshot, which is signed, or to stop looking for a proof.
type unconfirmed struct{ error }

func (u unconfirmed) Unwrap() error { return u.error }

// weigh notes that a call for an index has failed with err, which is final unless that is nil.
// served says that its node was well before. It returns the error to end with, once all nodes were asked.
func (h *hearsay) weigh(index uint64, err, final error, served bool, nodes int) error {
	if h.index != index {
		*h = hearsay{index: index}
	}
	switch {
	case final == nil && (served || h.safest == nil):
		*h = hearsay{}
		return nil
	case final == nil:
		refuses := errors.Is(err, syscall.ECONNREFUSED) || AboutCredentials(err) || errors.Is(err, errUnproved)
		h.unsure = h.unsure || !refuses
	case h.safest == nil:
		h.safest, h.since, h.agreed = final, time.Now(), 1
	default:
		if h.agreed++; goesOnAt(final) < goesOnAt(h.safest) {
			h.safest = final
		}
	}
	h.kept = h.kept || saysKeptElsewhere(err)
	if h.asked++; h.asked < nodes {
		return nil
	}
	round := *h
	h.asked, h.agreed, h.unsure, h.kept = 0, 0, false, false
	switch {
	case round.agreed == 0, round.kept && round.agreed < nodes && time.Since(h.since) < hearsayPatience:
		return nil
	case round.agreed == 1 && round.unsure && time.Since(h.since) < hearsayPatience:
		return unconfirmed{history.Final(round.safest)}
	}
	*h = hearsay{}
	return round.safest
}

// goesOnAt returns the index from which an error has its reader go on. The lowest misses nothing.
func goesOnAt(final error) uint64 {
	if proven, refused := history.ProvenBefore(final); refused {
		return proven
	}
	if e, ok := errors.AsType[*TrimmedError](final); ok {
		return e.Oldest
	}
	if e, ok := errors.AsType[*LostError](final); ok {
		return e.Next
	}
	return math.MaxUint64
}
