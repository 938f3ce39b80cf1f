package retention

import (
	"cmp"
	"sync/atomic"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/storage/store"
)

// Follower has a log delete what the cluster has given up. It is safe for concurrent use.
type Follower struct {
	log *store.Log
	// ownBefore is where the log ended when it was opened.
	ownBefore uint64
	// trimmedBefore is the last operator's trim that the log has made.
	trimmedBefore atomic.Uint64
}

// NewFollower is for a log that has just been opened.
func NewFollower(log *store.Log) *Follower {
	return &Follower{log: log, ownBefore: log.End().NextIndex()}
}

// Follow takes metadata that the log holds.
func (f *Follower) Follow(state metadata.State) error {
	// An operator may trim to be rid of damage. Looking for that is too much reading for each step of a retention.
	var err error
	if state.TrimmedBefore > f.trimmedBefore.Load() {
		err = f.log.Trim(state.TrimmedBefore)
	}
	if err == nil {
		f.trimmedBefore.Store(state.TrimmedBefore)
	}
	return cmp.Or(err, f.log.Expire(state.ExpiredBefore), f.log.DropAside(state.DeletedBefore()))
}

// Anticipate takes what the statuses tell, and makes an overdue trim. It also has a log that is being refilled begin at the
// trim point, if no trim will see to that: the commands between that and the refill's checkpoint are no leftover.
func (f *Follower) Anticipate(s Survey) error {
	if s.TrimPoint == s.DeletedBefore || f.log.Oldest().FirstIndex < f.ownBefore {
		return f.log.Expire(s.Overdue)
	}
	return f.log.Expire(s.TrimPoint)
}
