package lease

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// keptWithdrawals is how many withdrawn attempts a Table remembers.
const keptWithdrawals = 4096

var errWithdrawn = fmt.Errorf("%w: the attempt was withdrawn", ErrEnded)

// withdrawals has a digest of each of the latest withdrawn attempts, the oldest first. A call that
// still waits, or a request that was held up at another replica, may repeat such an attempt.
type withdrawals []uint64

func digestOf(r request) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %s%s", len(r.Name), r.Name, r.ID))
	return binary.LittleEndian.Uint64(sum[:])
}

func (w withdrawals) has(r request) bool { return len(w) > 0 && slices.Contains(w, digestOf(r)) }

func (w *withdrawals) add(r request) {
	if !w.has(r) {
		*w = append((*w)[max(len(*w)+1-keptWithdrawals, 0):], digestOf(r))
	}
}
