package intake

import "time"

// The limits that tests reach.
const (
	HolderAnswers = holderAnswers
	MaxListeners  = maxListeners
)

// SetClaimBytes replaces claimBytes, before any call.
func (in *Intake) SetClaimBytes(limit int) { in.queue.memory.limit = limit }

// SetUploadPatience replaces uploadPatience, before any call.
func (in *Intake) SetUploadPatience(d time.Duration) { in.uploadPatience = d }

// Claims returns the bytes that are claimed, and how many claims wait.
func (in *Intake) Claims() (bytes, waiting int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, h := range in.holders {
		waiting += len(h.claims)
	}
	return in.queue.memory.claimed, waiting
}

// Lent returns what the reserves have lent.
func (in *Intake) Lent() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.queue.memory.reserves[0].lent + in.queue.memory.reserves[1].lent
}
